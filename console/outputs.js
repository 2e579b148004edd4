// The list of outputs. Its rows keep their size whatever they say, so that none moves under a finger.

/** @import {Switcher} from "./switcher.js" */
/** @import {Output, Shot} from "./types.js" */
import { troubleOf } from "./air.js";
import { button, greyed, onPress, RowOrder } from "./controls.js";
import { byId, make, refill, reveal, styled } from "./dom.js";
import { isBrokenAway, nameLayers, oneLine, splitName } from "./names.js";

/** The operator's own change of production moves no row unawares. */
let listed = { production: "", order: new RowOrder() };

/** @param {Switcher} switcher @param {string} what @param {() => unknown} action */
function unlessMoved(switcher, what, action) {
  if (listed.order.hasShifted) switcher.refuseChoice(what, "the outputs have just moved");
  else action();
}

/** For a press or key that picks an output by its place in the list. @param {Switcher} switcher @param {string} [name] None is at that place. */
export function pickOutput(switcher, name) {
  unlessMoved(switcher, name ?? "another output", () => name && switcher.chooseOutput(name));
}

/** @param {Switcher} switcher */
export function listOutputs(switcher) {
  const list = byId("outputs");
  const { outputs, output: chosen, salvo, mayCut } = switcher;
  const names = outputs.map(({ name }) => name);
  const { production } = switcher.chosen;
  if (production !== listed.production) listed = { production, order: new RowOrder() };
  listed.order.follow(switcher.production?.outputs.map(({ id }) => id) ?? []);
  const { hasShifted } = listed.order;
  refill(list, names, () =>
    names.map((name) => {
      const row = make("li", { ariaLabel: name });
      onPress(row, () => pickOutput(switcher, name));
      return row;
    }),
  );
  outputs.forEach((output, place) => {
    const row = /** @type {HTMLElement} */ (list.children[place]);
    if (output === chosen && row.ariaCurrent !== "true") reveal(row);
    row.ariaCurrent = String(output === chosen);
    row.classList.toggle("on-fallback", output.lost.length > 0);
    const trouble = troubleOf(output);
    const isAway = output.sound?.some(isBrokenAway);
    row.classList.toggle("off-air", Boolean(trouble));
    const { name, program, lost, locked_by: holder } = output;
    /** @param {string} text @param {boolean} pressed @param {() => unknown} action */
    const toggle = (text, pressed, action) =>
      button(text, () => unlessMoved(switcher, `${text} ${name}`, action), {
        ariaPressed: String(pressed),
        disabled: !mayCut,
        ...greyed(hasShifted),
      });
    // The buttons are apart from the rest, which changes with every cut, so that they keep a click or the focus.
    refill(row, null, () => [make("div"), make("menu")]);
    const [text, buttons] = /** @type {HTMLElement[]} */ ([...row.children]);
    refill(buttons, [holder, salvo.has(name), mayCut, hasShifted], () => [
      toggle("Salvo", salvo.has(name), () => switcher.toggleSalvo(output)),
      toggle("Lock", Boolean(holder), () => switcher.toggleLock(output)),
    ]);
    const leader = switcher.production?.outputs.find((each) => each.name === name)?.follows;
    const leads = outputs.find((each) => each.name === leader);
    const isApart = Boolean(leads && String(chosenFor(leads)) !== String(chosenFor(output)));
    const own = switcher.previewOf(output);
    const setter = own.length > 0 ? null : output.previewed_by;
    const preview = setter ? output.preview.flatMap((camera) => camera ?? []) : own;
    refill(text, [program, lost, preview, setter, holder, trouble, isAway, leader, isApart], () => [
      make(
        "p",
        {},
        make("b", {}, oneLine(splitName(name)[1])),
        ...(leader && !holder
          ? [
              styled(
                isApart ? "warning" : "note",
                `${isApart ? "not with" : "follows"} ${splitName(leader)[1]}`,
              ),
            ]
          : []),
        ...(trouble ? [make("strong", { className: "off-air" }, trouble)] : []),
        ...(isAway ? [styled("breakaway", "BREAKAWAY")] : []),
      ),
      make("p", { className: "bad" }, ...markFallback(lost), ...nameLayers(program)),
      make(
        "p",
        { className: setter ? "note" : "good" },
        ...(holder ? [styled("warning", `locked by ${holder}`)] : []),
        ...(setter ? [styled("setter", `${setter}:`)] : []),
        ...nameLayers(preview),
      ),
    ]);
  });
}

/** Its cameras, were no fallback standing in. @param {Output} output */
const chosenFor = ({ program, lost }) => program.map((camera, layer) => lost[layer] ?? camera);

/** @param {Shot} lost */
function markFallback(lost) {
  const title = `Lost: ${lost.filter(Boolean).join(", ")}`;
  return lost.length > 0 ? [make("mark", { title }, "FALLBACK")] : [];
}
