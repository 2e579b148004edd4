/** @import {Desk} from "./desk.js" */
/** @import {Cut} from "./types.js" */
import { describeCut } from "./names.js";

/** @param {Cut} cut */
const commandOf = ({ sender, sequence }) => `${sequence} ${sender}`;

/** The operator's bookings that are still to come, so that one which vanishes is noticed. They outlast a reload. */
export class OwnBookings {
  /** By command. `dueMs` is in show time. @type {Map<string, {production: string, dueMs: number, what: string}>} */
  #known = new Map(JSON.parse(sessionStorage.getItem("bookings") ?? "[]"));
  /** Those that this tab has asked to cancel. @type {Set<string>} */
  #cancelled = new Set();

  /** @param {Cut} booking @param {boolean} isExpected */
  expectEnd(booking, isExpected) {
    if (isExpected) this.#cancelled.add(commandOf(booking));
    else this.#cancelled.delete(commandOf(booking));
  }

  /** Gives those that have gone before their time since the last call, in words. @param {Desk} desk */
  follow(desk) {
    const { grant, show, outputs, periodMs, frame } = desk;
    if (!grant || !show || !Number.isFinite(frame)) return [];
    const before = JSON.stringify([...this.#known]);
    const standing = new Set();
    for (const { name, production, live, cuts } of outputs.values()) {
      for (const cut of live ? cuts : []) {
        if (!cut.exact || cut.operator !== grant.operator) continue;
        const command = commandOf(cut);
        standing.add(command);
        if (cut.frame <= frame || this.#known.has(command)) continue;
        const what = `${describeCut(name, { ...cut, cameras: cut.changes ?? cut.cameras })} at ${desk.timeOf(cut)}`;
        this.#known.set(command, { production, dueMs: cut.frame * periodMs, what });
      }
    }
    /** @param {string} production */
    const isHeard = (production) =>
      show.productions
        .find(({ name }) => name === production)
        ?.outputs.every(({ name }) => outputs.get(name)?.live);
    const gone = [];
    for (const [command, { production, dueMs, what }] of this.#known) {
      // Once its time has passed, a later cut may have taken its place.
      const isPast = dueMs <= frame * periodMs;
      if (!isPast && (standing.has(command) || !isHeard(production))) continue;
      this.#known.delete(command);
      if (!this.#cancelled.delete(command) && !isPast) gone.push(what);
    }
    const after = JSON.stringify([...this.#known]);
    if (after !== before) sessionStorage.setItem("bookings", after);
    return gone;
  }
}
