// The chosen output's sound levels: what each carries, its meter, and the dialog that cuts one.

/** @import {Desk} from "./desk.js" */
/** @import {Sound} from "./sound.js" */
/** @import {Switcher} from "./switcher.js" */
import { button, returnKeysAfter } from "./controls.js";
import { byId, make, refill, setText } from "./dom.js";
import { Meter } from "./meter.js";
import { isBrokenAway, oneLine } from "./names.js";

export class Levels {
  /** @type {{cut: HTMLElement, meter: Meter}[]} */
  #items = [];
  #desk;
  #switcher;
  #sound;

  /** @param {Desk} desk @param {Switcher} switcher @param {Sound} sound */
  constructor(desk, switcher, sound) {
    this.#desk = desk;
    this.#switcher = switcher;
    this.#sound = sound;
  }

  update() {
    nameChooser(this.#desk);
    const { output, mayCut } = this.#switcher;
    const { name = "", sound = [], heard = [] } = output ?? {};
    // The buttons outlast what they say, which changes with every cut, so that they keep a click.
    refill(byId("levels"), [name, heard.length, mayCut], () => {
      this.#items = heard.map((_, level) => ({
        cut: button("", () => chooseSound(this.#desk, this.#switcher, name, level), {
          className: "level",
          disabled: !mayCut,
          ariaLabel: `Sound ${level + 1}`,
        }),
        meter: new Meter(this.#sound, name, level + 1),
      }));
      return this.#items.flatMap(({ cut, meter }) => [meter.element, cut]);
    });
    this.#items.forEach(({ cut }, level) => {
      const isAway = isBrokenAway(sound[level]);
      cut.classList.toggle("breakaway", isAway);
      refill(cut, [heard[level], isAway], () => [
        make("b", {}, `Sound ${level + 1} ${isAway ? "BREAKAWAY" : "follows"}`),
        oneLine(heard[level] ?? "silence"),
      ]);
    });
  }

  draw() {
    for (const { meter } of this.#items) meter.draw();
  }
}

/** @param {{format: string, least_channels?: number}} level @param {string} format A sound's. */
function fits(level, format) {
  if (!level.least_channels) return format === level.format;
  const [encoding, , channels] = format.split("/");
  return (
    (encoding === "L16" || level.format.startsWith(encoding)) && Number(channels) >= level.least_channels
  );
}

/** Its output may be renamed while it is open. @param {Desk} desk */
function nameChooser({ identities }) {
  const { level, output } = byId("sound-title").dataset;
  if (output) setText("sound-title", `Cut sound ${level} of ${identities.toWords(output)} to`);
}

/** @param {Desk} desk @param {Switcher} switcher @param {string} output @param {number} level */
function chooseSound(desk, switcher, output, level) {
  const { production } = switcher;
  const levels = production?.outputs.find(({ name }) => name === output)?.sound ?? [];
  const fitting = (desk.show?.sounds ?? []).filter(
    ({ venue, format }) => levels[level] && fits(levels[level], format) && production?.venues.includes(venue),
  );
  const present = switcher.output?.sound?.[level];
  Object.assign(byId("sound-title").dataset, { level: level + 1, output: desk.identities.toIds(output) });
  nameChooser(desk);
  byId("sounds").replaceChildren(
    ...["follow", ...[...(levels[level]?.shuffles ?? []), ...fitting].map(({ name }) => name)].map((value) =>
      make(
        "button",
        { value, ariaPressed: String(value === present), onclick: returnKeysAfter },
        value === "follow" ? "Follow" : value,
      ),
    ),
  );
  const dialog = byId("sound-chooser", HTMLDialogElement);
  // The dialog has the names of when it opened.
  const { identities } = desk;
  dialog.onsubmit = ({ submitter, timeStamp }) => {
    const { value } = /** @type {HTMLButtonElement} */ (submitter);
    const sounds = levels.map((_, at) => (at === level ? value : null));
    const meant = desk.identities.toNames(identities.toIds({ output, sounds }));
    if (value) switcher.cutSound(meant.output, meant.sounds, timeStamp);
  };
  dialog.showModal();
}
