/** @import {Shot} from "./types.js" */
import { DOUBLE_CLICK_MS } from "./controls.js";

/**
 * `shot` is what a take would cut to. Unless it `isChosen`, it is only what the last take left behind.
 * @typedef {{shot: Shot, isChosen: boolean, readyAt: number}} Preview
 */

/**
 * What this tab has lined up on each output. The schedule has one preview for an output, which anyone may
 * replace at any moment, so a take never reads that one. Outputs and cameras are given by id.
 */
export class Previews {
  /** @type {Map<string, Preview>} */
  #byOutput = new Map(JSON.parse(sessionStorage.getItem("previews") ?? "[]"));

  /** @param {string} output */
  shotOf(output) {
    return this.#byOutput.get(output)?.shot;
  }

  /** Adds to the layers that have been chosen since the last take. @param {string} output @param {Shot} shot */
  choose(output, shot) {
    const old = this.#byOutput.get(output);
    const merged = old?.isChosen && old.readyAt !== Infinity ? over(shot, old.shot) : shot;
    this.#set(output, { shot: merged, isChosen: true, readyAt: 0 });
    return merged;
  }

  /**
   * Why a press may not take these outputs, or nothing. One that comes hard on the last, or before what that
   * left behind can have been seen, would cut straight back.
   * @param {string[]} outputs
   * @param {number} pressedAt
   */
  objection(outputs, pressedAt) {
    const readyAt = Math.max(...outputs.map((output) => this.#byOutput.get(output)?.readyAt ?? 0));
    if (pressedAt >= readyAt) return "";
    return readyAt === Infinity
      ? "your last take is still on its way"
      : "within half a second of your last take, it would cut straight back";
  }

  /** Holds a preview while its take is on the way. @param {string} output */
  hold(output) {
    const held = { .../** @type {Preview} */ (this.#byOutput.get(output)), readyAt: Infinity };
    this.#set(output, held);
    return held;
  }

  /**
   * Ends the hold of a take that airs, and says so, unless the operator has lined up the next shot already.
   * @param {string} output
   * @param {Preview} held
   * @param {Shot} next
   */
  spend(output, held, next) {
    if (this.#byOutput.get(output) !== held) return false;
    this.#set(output, { shot: next, isChosen: false, readyAt: performance.now() + DOUBLE_CLICK_MS });
    return true;
  }

  /**
   * Ends the hold of a take that failed. What was chosen for it still is, under anything chosen since.
   * @param {string} output
   * @param {Preview} held
   * @returns {Shot | undefined} The shot, if that has added to it.
   */
  restore(output, held) {
    const now = this.#byOutput.get(output);
    if (now === held) this.#set(output, { ...held, readyAt: performance.now() + DOUBLE_CLICK_MS });
    if (!now || now === held || !held.isChosen || !now.isChosen || now.readyAt === Infinity) return undefined;
    const shot = over(now.shot, held.shot);
    return String(shot) === String(now.shot) ? undefined : this.choose(output, shot);
  }

  /** Returns those that it has dropped. @param {(output: string, preview: Preview) => boolean} isVoid */
  drop(isVoid) {
    const dropped = [...this.#byOutput].filter(([output, preview]) => isVoid(output, preview));
    for (const [output] of dropped) this.#byOutput.delete(output);
    this.#store();
    return dropped;
  }

  /** @param {string} output @param {Preview} dropped */
  putBack(output, dropped) {
    this.#set(output, { ...dropped, readyAt: 0 });
  }

  /** @param {string} output @param {Preview} preview */
  #set(output, preview) {
    this.#byOutput.set(output, preview);
    this.#store();
  }

  /** They outlast a reload, whose clock starts afresh. */
  #store() {
    const kept = [...this.#byOutput].map(([output, preview]) => [output, { ...preview, readyAt: 0 }]);
    sessionStorage.setItem("previews", JSON.stringify(kept));
  }
}

/** @param {Shot} shot @param {Shot} under */
const over = (shot, under) => shot.map((camera, layer) => camera ?? under[layer]);
