// A reload of the show file can give any name to another camera, sound or output. So whatever the page keeps
// for later, it keeps by id.

/** @import {Show} from "./types.js" */
import { isStill } from "./names.js";

/**
 * Turns names into ids and back, wherever they stand in a value. The id of something that has left the show
 * stays an id, which no command accepts. What cannot be renamed, such as a still, is its own id.
 */
export class Identities {
  #ids;
  #names;

  /** @param {Show} [show] */
  constructor(show) {
    const outputs = show?.productions.flatMap(({ outputs }) => outputs) ?? [];
    const shuffles = outputs.flatMap(({ sound }) => sound.flatMap(({ shuffles }) => shuffles ?? []));
    const stills = show?.stills.map((name) => ({ name, id: name })) ?? [];
    const all = [...(show?.cameras ?? []), ...(show?.sounds ?? []), ...shuffles, ...outputs, ...stills];
    this.#ids = new Map(all.map(({ name, id }) => [name, id]));
    this.#names = new Map(all.map(({ name, id }) => [id, name]));
  }

  /** @template T @param {T} named */
  toIds(named) {
    return replace(named, this.#ids);
  }

  /** @template T @param {T} identified */
  toNames(identified) {
    return replace(identified, this.#names);
  }

  /** As `toNames`, but for the operator to read. @template T @param {T} identified */
  toWords(identified) {
    return replace(identified, {
      get: (id) => (this.hasLeft(id) ? "(has left the show)" : this.#names.get(id)),
    });
  }

  /** @param {unknown} value */
  anyHasLeft(value) {
    return JSON.stringify(this.toWords(value)) !== JSON.stringify(this.toNames(value));
  }

  /** @param {string} id */
  hasLeft(id) {
    return (isStill(id) || /^#[0-9a-f]{8}$/.test(id)) && !this.#names.has(id);
  }
}

/** @template T @param {T} value @param {{get: (word: string) => string | undefined}} words @returns {T} */
function replace(value, words) {
  if (typeof value === "string") return /** @type {T} */ (words.get(value) ?? value);
  if (Array.isArray(value)) return /** @type {T} */ (value.map((item) => replace(item, words)));
  if (typeof value !== "object" || value === null) return value;
  return /** @type {T} */ (Object.fromEntries(replace(Object.entries(value), words)));
}
