// How presses and keys reach the switcher, so that one meant for something else never cuts.

import { byId, make, setText } from "./dom.js";

/** The keys that work a link or a button, or open a menu. */
const BUTTON_KEYS = /^( |Enter)$/;
/** Those that would change a menu that is shut. */
const MENU_KEYS = /^(.|Arrow.*|Page.*|Home|End)$/u;

/** The usual time of a double click. */
export const DOUBLE_CLICK_MS = 500;
/** A press that comes this soon after something moved was aimed at what was there before. */
export const REACTION_MS = 1000;

/** Tells whether the rows of a list have just moved under the operator's pointer. */
export class RowOrder {
  /** @type {string[]} */
  #keys = [];
  #movedAt = -Infinity;

  /** Rows that are added at the end move none. @param {string[]} keys One for each row, from the top. */
  follow(keys) {
    if (this.#keys.some((key, place) => key !== keys[place])) this.#movedAt = performance.now();
    this.#keys = keys;
  }

  get hasShifted() {
    return performance.now() - this.#movedAt < REACTION_MS;
  }
}

/** @type {MouseEvent | undefined} */
let dialogClick;
addEventListener(
  "click",
  (event) => {
    if (event.target instanceof Element && event.target.closest("dialog")) dialogClick = event;
  },
  { capture: true },
);

/** The second half of a double click on a dialog's button lands on whatever was under it. @param {MouseEvent} event */
function doublesDialogClick({ timeStamp, clientX, clientY }) {
  const FINGER_PX = 48;
  return (
    dialogClick !== undefined &&
    timeStamp - dialogClick.timeStamp <= DOUBLE_CLICK_MS &&
    Math.hypot(clientX - dialogClick.clientX, clientY - dialogClick.clientY) <= FINGER_PX
  );
}

/** @type {(what: string, reason: string) => void} */
let tellDropped = () => {};

/** A press that does nothing says why. @param {typeof tellDropped} tell */
export function onDroppedPress(tell) {
  tellDropped = tell;
}

let isMouse = false;
addEventListener("pointerdown", (event) => (isMouse = event.pointerType === "mouse"), { capture: true });

/** Whether the last thing to go down, anywhere on the page, was a mouse's button. */
export const isByMouse = () => isMouse;

/** @type {WeakSet<Element>} */
const switches = new WeakSet();

/** Whether a mouse works it by going down, and not by a click. @param {Element} element */
export const isSwitch = (element) => switches.has(element);

/**
 * A switcher acts when the button goes down. A finger that goes down may be starting a scroll, so it must tap.
 * @param {HTMLElement} element
 * @param {(event: MouseEvent) => unknown} action
 */
export function onPress(element, action) {
  const press = (/** @type {MouseEvent} */ event) =>
    doublesDialogClick(event)
      ? tellDropped(element.ariaLabel ?? element.id, "it came as a dialog closed, like a double click")
      : action(event);
  switches.add(element);
  element.onpointerdown = (event) => {
    // On a Mac, a click with Control asks for the context menu.
    if (isMouse && event.button === 0 && !event.ctrlKey) press(event);
  };
  element.onclick = (event) => void ((isMouse && event.detail > 0) || press(event));
}

/**
 * A press on it is not also one on its row. A double click counts once, since by the second click another
 * button may have moved into its place.
 * @param {string} text
 * @param {(event: MouseEvent) => unknown} action
 * @param {Partial<HTMLButtonElement>} properties
 */
export function button(text, action, properties = {}) {
  const element = make("button", { type: "button", ...properties }, text);
  element.onpointerdown = (event) => event.stopPropagation();
  element.onclick = (event) => {
    event.stopPropagation();
    if (event.detail < 2) action(event);
  };
  return element;
}

/**
 * For a button whose press must be refused, since a take may follow it. One that is `disabled` gets no click,
 * and loses the focus.
 * @param {boolean} isGreyed
 */
export const greyed = (isGreyed) => ({ ariaDisabled: String(isGreyed) });

/**
 * A button that is greyed while there is an objection. A press then does nothing but tell it.
 * @param {string} objection
 * @param {string} text
 * @param {(event: MouseEvent) => unknown} action
 * @param {Partial<HTMLButtonElement>} properties
 */
export function buttonUnless(objection, text, action, properties = {}) {
  const refuse = () => tellDropped(properties.ariaLabel ?? text, objection);
  return button(text, objection ? refuse : action, { ...properties, ...greyed(Boolean(objection)) });
}

/** Not the browser's own `confirm`, which would stop the page, and so its pictures and its socket. @param {string} question @returns {Promise<boolean>} */
export function ask(question) {
  const dialog = byId("question", HTMLDialogElement);
  setText("question-text", question);
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue === "yes")));
}

/**
 * For a choice that closes its dialog, so that Space takes next. A key must first have had time to bounce.
 * @param {MouseEvent} choice
 */
export function returnKeysAfter({ detail }) {
  setTimeout(
    () => document.querySelector("dialog[open]") || leaveControl(),
    detail > 0 ? 0 : DOUBLE_CLICK_MS,
  );
}

let isAtControl = false;
/** @param {boolean} isAt */
const setAtControl = (isAt) => byId("take").classList.toggle("keyless", (isAtControl = isAt));

function leaveControl() {
  if (document.activeElement instanceof HTMLElement) document.activeElement.blur();
  setAtControl(false);
}

/**
 * Space and Enter belong to the last control that had the focus, until the operator is back at the switcher.
 * Where the focus is now does not tell: a control loses it when it is removed, or when its dialog closes.
 * @param {(event: KeyboardEvent) => (() => unknown) | undefined} actionFor
 */
export function onSwitcherKey(actionFor) {
  addEventListener("focusin", ({ target }) => setAtControl(target !== byId("take")));
  // A button that is clicked does not get the focus, so Space still takes after it.
  byId("gallery").onmousedown = (event) => {
    if (event.target instanceof HTMLInputElement) return;
    event.preventDefault();
    leaveControl();
  };
  addEventListener("keydown", (event) => {
    const { key, target } = event;
    const isAway = byId("gallery").hidden || document.querySelector("dialog[open]");
    if (isAway || event.ctrlKey || event.altKey || event.metaKey) return;
    // A dialog that has closed keeps the focus for a moment.
    const control = target instanceof Element && !target.closest("dialog") ? target : document.body;
    if (isAtControl && BUTTON_KEYS.test(key)) {
      if (control === document.body && !event.repeat)
        tellDropped(
          "take",
          "the keys were with a dialog or button; press Take, or click on the gallery first",
        );
      return;
    }
    // A menu keeps the focus once it has been used. While it is open, its keys do not come here.
    if (control instanceof HTMLSelectElement && MENU_KEYS.test(key)) event.preventDefault();
    const action = control instanceof HTMLInputElement ? undefined : actionFor(event);
    if (!action) return;
    event.preventDefault();
    leaveControl();
    // A key that is held down would otherwise cut back and forth.
    if (!event.repeat || key.startsWith("Arrow")) action();
  });
}
