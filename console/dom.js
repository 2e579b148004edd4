// The console builds its page only from elements and text nodes, so that names stay text.

/**
 * @template {HTMLElement} [T=HTMLElement]
 * @param {string} id
 * @param {new () => T} [type]
 * @returns {T}
 */
export function byId(id, type) {
  const found = document.getElementById(id);
  if (!(found instanceof (type ?? HTMLElement))) throw new Error(`the page has no #${id}`);
  return /** @type {T} */ (found);
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {(Node | string)[]} children
 */
export function make(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {string} className @param {string} text */
export const styled = (className, text) => make("span", { className }, text);

/**
 * Leaves the element alone unless `facts` have changed. A button that is replaced in mid-click loses it.
 * @param {HTMLElement} element
 * @param {unknown} facts
 * @param {() => (Node | string)[]} build
 */
export function refill(element, facts, build) {
  const text = JSON.stringify(facts);
  if (filledFrom.get(element) === text) return;
  filledFrom.set(element, text);
  element.replaceChildren(...build());
}

/** @type {WeakMap<HTMLElement, string>} */
const filledFrom = new WeakMap();

/** @param {string} id @param {string} text */
export const setText = (id, text) => refill(byId(id), text, () => [text]);

/** @param {HTMLSelectElement} select @param {string[]} names @param {string} chosen */
export function setOptions(select, names, chosen) {
  // A menu would otherwise show its first name as if that were chosen.
  const shown = names.includes(chosen) ? names : ["", ...names];
  refill(select, [names, chosen], () => shown.map((name) => new Option(name, name, false, name === chosen)));
}

/** Scrolls its own list to it. `scrollIntoView` would also scroll a phone's monitors away. @param {Element | null} item */
export function reveal(item) {
  if (!item?.parentElement) return;
  const [own, list] = [item.getBoundingClientRect(), item.parentElement.getBoundingClientRect()];
  item.parentElement.scrollBy(
    Math.floor(Math.min(own.left - list.left, Math.ceil(Math.max(own.right - list.right, 0)))),
    Math.floor(Math.min(own.top - list.top, Math.ceil(Math.max(own.bottom - list.bottom, 0)))),
  );
}

/** @param {HTMLCanvasElement} canvas */
export const contextOf = (canvas) => /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));

/** However often the result is called, `action` runs once, before the screen's next refresh. @param {() => void} action */
export function oncePerRefresh(action) {
  let isDue = false;
  return () => {
    if (isDue) return;
    isDue = true;
    requestAnimationFrame(() => {
      isDue = false;
      action();
    });
  };
}
