/** An output's id, the name that it last had, and the layer that the next camera is for. @typedef {{id: string, name: string, layer: number}} Place */

/** Where a tab is working, and the salvo that it has armed. They outlast a reload of the page. */
export class Choices {
  /** `token` is the one that they were last used with. @type {{production: string, page: string, token: string, places: Record<string, Place>}} */
  #chosen = { production: "", page: "", token: "", places: {} };
  /** Ids of outputs, of any production. @type {Set<string>} */
  #armed = new Set(JSON.parse(sessionStorage.getItem("salvo") ?? "[]"));

  constructor() {
    Object.assign(this.#chosen, JSON.parse(sessionStorage.getItem("chosen") ?? "{}"));
  }

  get all() {
    return { ...this.#chosen };
  }

  /** @param {Partial<Choices["all"]>} choice */
  set(choice) {
    sessionStorage.setItem("chosen", JSON.stringify(Object.assign(this.#chosen, choice)));
  }

  /** Each production has its own, so a look at another changes nothing. @returns {Place | undefined} */
  get place() {
    const { places, production } = this.#chosen;
    return Object.hasOwn(places, production) ? places[production] : undefined;
  }

  /** @param {Place} place */
  moveTo(place) {
    this.set({ places: { ...this.#chosen.places, [this.#chosen.production]: place } });
  }

  get armed() {
    return [...this.#armed];
  }

  /** @param {string[]} ids @param {boolean} isArmed */
  arm(ids, isArmed) {
    for (const id of ids) this.#armed[isArmed ? "add" : "delete"](id);
    sessionStorage.setItem("salvo", JSON.stringify(this.armed));
  }
}
