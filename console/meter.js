/** @import {Sound} from "./sound.js" */
import { button } from "./controls.js";
import { contextOf, make, refill } from "./dom.js";
import { channelsOf, isCoded } from "./names.js";

/** Each colour, from the level in dBFS at which it starts. -18 is line-up, and -9 the most that is permitted. */
const ZONES = /** @type {const} */ ([
  [-60, "#25c767"],
  [-17, "#ffb02e"],
  [-8, "#f5333f"],
]);
const [[FLOOR_DB]] = ZONES;
/** More channels than this stand upright, side by side. */
const MOST_LYING = 4;

/** A peak meter of one sound level of an output. Pressing it listens to that level. */
export class Meter {
  #canvas = make("canvas", { width: 120, height: 24 });
  #word = make("span");
  #drawn = "";
  #sound;
  #output;
  #level;

  /** @param {Sound} sound @param {string} output @param {number} level From 1. */
  constructor(sound, output, level) {
    this.#sound = sound;
    this.#output = output;
    this.#level = level;
    this.element = button(String(level), () => sound.toggleListening(output, level), {
      className: "meter",
      ariaLabel: `Listen to level ${level} of ${output}`,
      title: `Listen to sound ${level}`,
    });
    this.element.append(this.#canvas, this.#word);
  }

  draw() {
    const level = this.#sound.levelsOf(this.#output)[this.#level - 1];
    if (!level) return;
    const { peaks = [], isSilent } = this.#sound.readingOf(this.#output, this.#level) ?? {};
    const word = isCoded(level) ? "CODED" : isSilent ? "SILENT" : peaks.length === 0 ? "NO DATA" : "";
    const isListening = this.#sound.isListeningTo(this.#output, this.#level);
    const facts = String([word, isListening, peaks]);
    if (facts === this.#drawn) return;
    this.#drawn = facts;
    Object.assign(this.element, { disabled: isCoded(level), ariaPressed: String(isListening) });
    Object.assign(this.element.dataset, { word, peaks: peaks.join() });
    refill(this.#word, word, () => [word]);
    this.#drawBars(peaks, channelsOf(level));
  }

  /** @param {number[]} peaks @param {number} channels */
  #drawBars(peaks, channels) {
    const context = contextOf(this.#canvas);
    const { width, height } = this.#canvas;
    context.reset();
    // From here on, x is the level from 0 to 1, and y the channel.
    if (channels > MOST_LYING) context.setTransform(0, -height, width / channels, 0, 0, height);
    else context.scale(width, height / channels);
    const place = (/** @type {number} */ db) => 1 - db / FLOOR_DB;
    peaks.forEach((peak, channel) => {
      for (const [from, colour] of ZONES) {
        context.fillStyle = colour;
        if (peak >= from)
          context.fillRect(place(from - 1), channel + 0.1, place(peak) - place(from - 1), 0.8);
      }
    });
  }
}
