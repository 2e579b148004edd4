/** @import {Desk} from "./desk.js" */
/** @import {Answer, Changes, Cut, Output, Production, Show} from "./types.js" */

const TILES_PER_PAGE = 24;

/** One operator's choices, and the commands that follow from them. It knows nothing of the page. */
export class Switcher {
  /** The layer that the next press of a camera is for. */
  layer = 0;
  /** Outputs that are taken together. @type {Set<string>} */
  salvo = new Set();
  /** @type {(what: string, answer: Answer, seen?: number) => void} */
  onAnswer = () => {};

  #chosen = { production: localStorage.getItem("production"), output: "", page: 0 };
  /** Previews that the desk has yet to confirm. A quick take must use them. @type {Map<string, string[]>} */
  #previewing = new Map();
  /** @type {{production?: Production, pages: string[][]}} */
  #paged = { pages: [] };
  #desk;

  /** @param {Desk} desk */
  constructor(desk) {
    this.#desk = desk;
  }

  get production() {
    const all = this.#desk.show?.productions ?? [];
    return (
      all.find(({ name }) => name === this.#chosen.production) ??
      all.find(({ name }) => this.#isGranted(name)) ??
      all.at(0)
    );
  }

  get outputs() {
    return (this.production?.outputs ?? []).flatMap(({ name }) => this.#desk.outputs.get(name) ?? []);
  }

  get output() {
    return this.outputs.find(({ name }) => name === this.#chosen.output) ?? this.outputs.at(0);
  }

  get isLive() {
    return this.#desk.connected && Boolean(this.#desk.productions.get(this.production?.name ?? "")?.live);
  }

  get mayCut() {
    return this.#isGranted(this.production?.name ?? "");
  }

  get pages() {
    const { production } = this;
    if (production !== this.#paged.production) {
      this.#paged = { production, pages: paginate(this.#desk.show?.cameras ?? [], production?.venues ?? []) };
    }
    return this.#paged.pages;
  }

  get page() {
    return Math.min(this.#chosen.page, this.pages.length - 1);
  }

  /** What a take would cut: each output of the salvo, or else the chosen one, to its preview. */
  get armed() {
    const salvo = this.outputs.filter(({ name }) => this.salvo.has(name));
    const outputs = salvo.length > 0 || !this.output ? salvo : [this.output];
    return Object.fromEntries(outputs.map((output) => [output.name, this.previewOf(output)]));
  }

  /** @param {Output} output */
  previewOf(output) {
    return this.#previewing.get(output.name) ?? output.preview;
  }

  /** @param {{production?: string, output?: string, page?: number}} choice */
  choose(choice) {
    if (choice.production) localStorage.setItem("production", choice.production);
    if (choice.page === undefined) this.layer = 0;
    Object.assign(this.#chosen, choice);
  }

  /** @param {string} camera @param {number | undefined} seen @param {boolean} direct Skips the preview. */
  press(camera, seen, direct) {
    const output = this.output;
    if (!output) return;
    const others =
      direct || this.previewOf(output).length === 0 ? programAt(output, seen) : this.previewOf(output);
    const changes = { [output.name]: others.map((other, layer) => (layer === this.layer ? camera : other)) };
    if (direct) this.#cut(changes, seen);
    else this.#preview(changes);
  }

  /** As on a vision mixer, what was on program goes to preview. @param {number | undefined} seen */
  async take(seen) {
    const armed = this.armed;
    const empty = Object.keys(armed).find((name) => armed[name].length === 0);
    if (empty) return this.onAnswer(empty, { result: "refused", reason: "it has nothing on preview" });
    const outputs = this.outputs.filter(({ name }) => name in armed);
    const leaving = Object.fromEntries(outputs.map((output) => [output.name, programAt(output, seen)]));
    const { result } = await this.#cut(armed, seen);
    // The operator may have lined up the next shot already.
    if (result === "ack" && JSON.stringify(this.armed) === JSON.stringify(armed)) this.#preview(leaving);
  }

  /** @param {Output} output */
  toggleSalvo({ name }) {
    if (!this.salvo.delete(name)) this.salvo.add(name);
  }

  /** @param {Output} output */
  async toggleLock({ name, locked_by: holder }) {
    const grant = this.#desk.grant;
    const force = Boolean(holder && holder !== grant?.operator && grant?.supervisor);
    if (force && !confirm(`Break ${holder}'s lock on ${name}?`)) return;
    const answer = await this.#desk.command("lock", { output: name, locked: !holder, force });
    this.onAnswer(`${holder ? "unlock" : "lock"} ${name}`, answer);
  }

  /** @param {Output} output @param {Cut} booking */
  async cancel({ name, production }, { sender, sequence, timecode }) {
    const answer = await this.#desk.command("cancel", { production, booking: { sender, sequence } });
    this.onAnswer(`cancel ${name} at ${timecode}`, answer);
  }

  /** @param {Changes} changes @param {number | undefined} seen The frame that was on screen. */
  async #cut(changes, seen) {
    const answer = await this.#desk.command("take", { changes, not_before: seen });
    this.onAnswer(describe(changes), answer, seen);
    return answer;
  }

  /** @param {Changes} changes */
  async #preview(changes) {
    for (const [name, cameras] of Object.entries(changes)) this.#previewing.set(name, cameras);
    const answer = await this.#desk.command("preview", { changes });
    if (answer.result !== "ack") this.onAnswer(`preview ${describe(changes)}`, answer);
    // The answer may pass the event that shows its effect.
    else await new Promise((resolve) => setTimeout(resolve, 250));
    for (const [name, cameras] of Object.entries(changes)) {
      if (this.#previewing.get(name) === cameras) this.#previewing.delete(name);
    }
  }

  /** @param {string} production */
  #isGranted(production) {
    return this.#desk.grant?.productions.some((own) => own === "*" || own === production) ?? false;
  }
}

/**
 * Cameras, a screenful at a time. A venue is split only if it fills more than one.
 * @param {Show["cameras"]} all
 * @param {string[]} venues
 */
function paginate(all, venues) {
  /** @type {string[][]} */
  const pages = [];
  for (const venue of venues) {
    const cameras = all.filter((camera) => camera.venue === venue).map(({ name }) => name);
    while (cameras.length > 0) {
      const some = cameras.splice(0, TILES_PER_PAGE);
      const last = pages.at(-1);
      if (last && last.length + some.length <= TILES_PER_PAGE) last.push(...some);
      else pages.push(some);
    }
  }
  return pages;
}

/** The cameras that an output has at a frame, or else now. @param {Output} output @param {number} [frame] */
export function programAt(output, frame = -Infinity) {
  return output.cuts.findLast((cut) => cut.frame <= frame)?.cameras ?? output.program;
}

/** @param {Changes} changes */
export function describe(changes) {
  return Object.entries(changes)
    .map(([output, cameras]) => `${output} → ${cameras.join(" + ")}`)
    .join(", ");
}
