// A change of the show can move any button: one more camera deals all the tiles out anew, and one more salvo
// lifts its whole dialog. So the page is measured, and no list need know what it pushes aside.

/** @import {Desk} from "./desk.js" */
/** @import {Identities} from "./identities.js" */
import { isByMouse, isSwitch, REACTION_MS } from "./controls.js";

const CONTROLS = "#gallery button, #outputs li, dialog[open] button";

/** `key` says what the control does, whatever that is called. @typedef {{key: string, label: string, isTile: boolean, dialog: Element | null, box: DOMRect}} Place */

/** Stops a click or tap on the spot from which a control has just been moved, and loses none in silence. */
export class Layout {
  /** Where the controls were before each move. @type {{at: number, places: (Place & {hasMoved: boolean})[]}[]} */
  #moves = [];
  /** Those of the names on the page. */
  #identities;
  #desk;

  /** @param {Desk} desk @param {(meant: Place) => void} onMiss */
  constructor(desk, onMiss) {
    this.#desk = desk;
    this.#identities = desk.identities;
    let isStopped = false;
    /** @type {{pressed: Element, control: Element, place: Place} | undefined} */
    let held;
    /** A mouse is judged as its button goes down, and a finger as it taps. @param {MouseEvent} event @param {boolean} isJudged */
    const guard = (event, isJudged) => {
      const meant = isJudged && !isStopped ? this.#missedBy(event) : undefined;
      isStopped ||= Boolean(meant);
      if (meant) onMiss(meant);
      if (!isStopped) return;
      event.stopImmediatePropagation();
      event.preventDefault();
    };
    addEventListener(
      "pointerdown",
      (event) => {
        [isStopped, held] = [false, undefined];
        guard(event, isByMouse());
      },
      true,
    );
    addEventListener("click", (event) => event.detail > 0 && guard(event, !isByMouse()), true);

    // A browser gives no click if the button is replaced or moved while the mouse is down on it. It gives
    // a finger's click to whatever is there as it lifts, and only then that finger's `mousedown` and `mouseup`.
    /** @param {MouseEvent} event */
    const hold = ({ target, button, ctrlKey }) => {
      const control = button === 0 && !ctrlKey ? buttonAt(target) : null;
      const pressed = /** @type {Element} */ (target);
      held = control && !isSwitch(control) ? { pressed, control, place: this.#placeOf(control) } : undefined;
    };
    /** @param {MouseEvent} event */
    const release = (event) => {
      const [meant, control] = [held, buttonAt(event.target)];
      held = undefined;
      if (!meant || !isOver(event, meant.place) || (control === meant.control && meant.pressed.isConnected))
        return;
      // A new button may look the same and do something else.
      if (control === meant.control && keyOf(control, this.#identities) === meant.place.key)
        control.dispatchEvent(new MouseEvent("click", event));
      else if (event.detail < 2) onMiss(meant.place);
      isStopped = true;
    };
    addEventListener("pointerdown", hold, true);
    addEventListener("mouseup", release, true);
  }

  /** @param {boolean} isUnasked Whether `update` may move something that the operator has not. @param {() => void} update */
  follow(isUnasked, update) {
    const places = isUnasked ? this.#measure() : [];
    update();
    this.#identities = this.#desk.identities;
    const now = performance.now();
    this.#moves = this.#moves.filter(({ at }) => now - at < REACTION_MS);
    if (!isUnasked) return;
    const after = new Set(this.#measure().map(whereIs));
    if (places.some((place) => !after.has(whereIs(place))))
      this.#moves.push({
        at: now,
        places: places.map((place) => ({ ...place, hasMoved: !after.has(whereIs(place)) })),
      });
  }

  #measure() {
    return [...document.querySelectorAll(CONTROLS)].map((control) => this.#placeOf(control));
  }

  /** @param {Element} control @returns {Place} */
  #placeOf(control) {
    return {
      key: keyOf(control, this.#identities),
      label: labelOf(control),
      isTile: control.matches(".tile"),
      dialog: control.closest("dialog"),
      box: control.getBoundingClientRect(),
    };
  }

  /** What a press was aimed at, if that is no longer there. @param {MouseEvent} event */
  #missedBy(event) {
    const { target, timeStamp } = event;
    const control = target instanceof Element ? target.closest(CONTROLS) : null;
    const key = control && keyOf(control, this.#identities);
    const open = document.querySelector("dialog[open]");
    for (const { at, places } of this.#moves) {
      const under = places.filter((place) => place.dialog === open && isOver(event, place));
      const meant = under.findLast(({ hasMoved }) => hasMoved);
      if (meant && timeStamp - at < REACTION_MS && !under.some((place) => place.key === key)) return meant;
    }
    return undefined;
  }
}

/** @param {EventTarget | null} target */
const buttonAt = (target) => (target instanceof Element ? target.closest("button") : null);

/** @param {MouseEvent} event @param {Place} place */
const isOver = ({ clientX: x, clientY: y }, { box }) =>
  x >= box.left && x < box.right && y >= box.top && y < box.bottom;

/** @param {Element} control */
const labelOf = (control) => control.ariaLabel ?? control.textContent ?? "";

/** @param {Element} control @param {Identities} identities */
function keyOf(control, identities) {
  const row = control.closest("li");
  return (
    control.id ||
    identities.toIds([control.closest("[id]")?.id, row && labelOf(row), labelOf(control)]).join("\n")
  );
}

/** @param {Place} place */
const whereIs = ({ key, box }) => [key, box.left, box.top, box.right, box.bottom].join();
