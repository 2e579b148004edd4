/** @import {Desk} from "./desk.js" */
/** @import {Show} from "./types.js" */
import { fromAddress, putInAddress } from "./address.js";

const RETRY_MS = 3000;
/** An edit in another tab shows within this time, or as soon as this tab gets the focus. */
const REREAD_MS = 60_000;
/** Stands for a camera that has left the show, so that the others keep their keys. No camera's name has a star. */
const GONE = "*";
const CONFLICT = 409;
const MAY_BE_OLD = "Your own pages may lack an edit, since some routers do not answer.";

/** @typedef {Record<string, (string | null)[]>} Cameras By the page's name. */

/** An operator's own pages of cameras. The routers keep them, so they are the same at every desk and browser. */
export class PersonalPages {
  /** By id. The list is replaced only when it changes. @type {{name: string, cameras: string[]}[]} */
  all = [];
  /** Those that can be brought back, the last to be deleted first. @type {{name: string, cameras: string[]}[]} */
  deleted = [];
  /** Why `all` may not be the pages as they were last saved, in words for the operator. */
  doubt = "";
  areRead = false;
  #readAt = 0;
  #requests = 0;
  /** @type {Show | null} */
  #readFor = null;
  #desk;

  /** @param {Desk} desk */
  constructor(desk) {
    this.#desk = desk;
    addEventListener("focus", () => (this.#readAt = 0));
  }

  /** A new show may have brought a camera back. */
  update() {
    const { show, connected } = this.#desk;
    if (!show || !connected || (show === this.#readFor && performance.now() < this.#readAt)) return;
    [this.#readFor, this.#readAt] = [show, performance.now() + REREAD_MS];
    this.reread()
      .then(({ version }) => this.#moveOldPages(show, version))
      .catch(() => {
        if (this.all.length === 0) this.doubt = "Your own pages cannot be read just now.";
        this.#readAt = performance.now() + RETRY_MS;
      });
  }

  /** The pages as they are now, whatever another tab has done. It throws the cause if they cannot be read. */
  reread() {
    return this.#adopt(this.#desk.get("/v1/pages"));
  }

  /**
   * Says whether they are saved, which they are not if any page has changed since `version` was read. It
   * throws the cause if that is unknown.
   * @param {Cameras} pages One with no cameras is deleted.
   * @param {string} version
   */
  async save(pages, version) {
    try {
      await this.#adopt(this.#desk.post("/v1/page-edits", { pages, version }));
      return true;
    } catch (error) {
      if (/** @type {Error} */ (error).cause === CONFLICT) return false;
      throw error;
    }
  }

  /** @param {Promise<Response>} request */
  async #adopt(request) {
    const number = ++this.#requests;
    /** @type {{ids: Cameras, deleted: {name: string, ids: Cameras[string]}[], version: string, may_be_old: boolean}} */
    const { ids, deleted, version, may_be_old: mayBeOld } = await (await request).json();
    const all = Object.entries(ids).map(([name, cameras]) => pageOf(name, cameras));
    if (number === this.#requests) this.deleted = deleted.map(({ name, ids }) => pageOf(name, ids));
    const isNews = JSON.stringify(all) !== JSON.stringify(this.all);
    if (number === this.#requests)
      [this.all, this.doubt, this.areRead] = [isNews ? all : this.all, mayBeOld ? MAY_BE_OLD : "", true];
    // The request that overtook it may have been answered first.
    else if (isNews) this.#readAt = 0;
    return { all, version };
  }

  /**
   * Earlier releases kept pages in the browser's storage and in the address. A bookmark keeps its pages for
   * ever, so it counts only for an operator who has none, or it would bring deleted ones back.
   * @param {Show} show
   * @param {string} version
   */
  async #moveOldPages(show, version) {
    const key = `pages/${this.#desk.grant?.operator}`;
    const known = new Set(show.cameras.map(({ name }) => name));
    const old = [localStorage.getItem(key), this.all.length === 0 ? fromAddress("pages") : null]
      .flatMap(parseOld)
      .filter(([name]) => !this.all.some((page) => page.name === name))
      .sort((one, other) => one[1] - other[1])
      .map(([name, , ...cameras]) => [name, cameras.filter((camera) => known.has(camera))]);
    if (old.length > 0 && !(await this.save(Object.fromEntries(old), version))) throw new Error("overtaken");
    localStorage.removeItem(key);
    putInAddress("pages", null);
  }
}

/** @param {string} name @param {Cameras[string]} ids */
const pageOf = (name, ids) => ({ name, cameras: ids.map((camera, place) => camera ?? goneAt(place)) });

/** @param {number} place */
export const goneAt = (place) => `${GONE}${place}/`;
/** @param {string} camera */
export const isGone = (camera) => camera.startsWith(GONE);

/** A link that was cut short adds no page. @param {string | null} text @returns {[name: string, savedAt: number, ...cameras: string[]][]} */
function parseOld(text) {
  try {
    return JSON.parse(text ?? "[]").filter(
      (/** @type {unknown[]} */ page) =>
        page.length >= 2 && page.every((field, at) => typeof field === (at === 1 ? "number" : "string")),
    );
  } catch {
    return [];
  }
}
