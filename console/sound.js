// What the receivers hand on of outputs' sound: levels for the meters, and one pair of channels to listen to.

/** @import {Desk} from "./desk.js" */
/** @import {SoundEvent, Tap} from "./types.js" */
import { byId, refill, setText } from "./dom.js";
import { Headphones } from "./headphones.js";
import { channelsOf, splitName } from "./names.js";
import { Socket } from "./socket.js";

/** The desk reports nothing quieter. */
export const SILENCE_DB = -80;
/** As the receivers count it. */
const SILENT_AFTER_MS = 500;
const STALE_AFTER_MS = 600;

/** @typedef {{peaks: number[], at: number, heardAt: number}} Reading */

export class Sound {
  onMeters = () => {};
  /** @type {Tap | null} */
  #tap = null;
  #tappedId = "";
  /** @type {string[]} */
  #metered = [];
  /** By level and output. @type {Map<string, Reading>} */
  #readings = new Map();
  /** @type {Socket | null} */
  #socket = null;
  #headphones = new Headphones();
  #refusal = "";
  #desk;

  /** @param {Desk} desk */
  constructor(desk) {
    this.#desk = desk;
    const pairs = byId("listened-pair", HTMLSelectElement);
    pairs.onchange = () => this.#tap && this.#listen({ ...this.#tap, channel: Number(pairs.value) });
    byId("stop-listening").onclick = () => this.#listen(null);
  }

  /** @param {string[]} metered The outputs whose meters are in sight. */
  update(metered) {
    const withSound = metered.filter((output) => this.levelsOf(output).length > 0);
    if (withSound.join() !== this.#metered.join()) {
      this.#metered = withSound;
      this.#send({ type: "meters", outputs: withSound });
    }
    const tapped = this.#desk.identities.toNames(this.#tappedId);
    if (this.#tap && this.#tap.output !== tapped) this.#listen({ ...this.#tap, output: tapped });
    if (this.#tap && !this.levelsOf(this.#tap.output)[this.#tap.level - 1]) this.#listen(null);
    this.#describeListening();
  }

  /** @param {string} output */
  levelsOf(output) {
    const production = this.#desk.show?.productions.find(({ name }) => name === splitName(output)[0]);
    return production?.outputs.find(({ name }) => name === output)?.sound ?? [];
  }

  /** Nothing, unless a receiver has just told it. @param {string} output @param {number} level From 1. */
  readingOf(output, level) {
    const reading = this.#readings.get(`${level} ${output}`);
    if (!reading || performance.now() - reading.at > STALE_AFTER_MS) return undefined;
    return { peaks: reading.peaks, isSilent: reading.at - reading.heardAt >= SILENT_AFTER_MS };
  }

  /** @param {string} output @param {number} level */
  isListeningTo(output, level) {
    return this.#tap?.output === output && this.#tap.level === level;
  }

  /** @param {string} output @param {number} level */
  toggleListening(output, level) {
    this.#listen(this.isListeningTo(output, level) ? null : { output, level, channel: 1 });
  }

  /** @param {Tap | null} tap */
  #listen(tap) {
    [this.#tap, this.#refusal] = [tap, ""];
    this.#tappedId = this.#desk.identities.toIds(tap?.output ?? "");
    this.#headphones.switch(Boolean(tap));
    this.#send({ type: "listen", id: 1, ...tap });
  }

  /** The socket is open only while something is wanted, and says all of that when it opens. @param {object} change */
  #send(change) {
    if (!this.#tap && this.#metered.length === 0) {
      this.#socket?.close();
      this.#socket = null;
      return;
    }
    this.#socket?.send(change);
    this.#socket ??= new Socket("/v1/commands", this.#desk.token, {
      open: () => {
        this.#send({ type: "meters", outputs: this.#metered });
        this.#send({ type: "listen", id: 1, ...this.#tap });
      },
      message: (data) => this.#receive(JSON.parse(String(data))),
    });
  }

  /** @param {SoundEvent} event */
  #receive(event) {
    if (event.type === "sound") {
      const isWanted = this.isListeningTo(event.output, event.level) && event.channel === this.#tap?.channel;
      if (isWanted) this.#headphones.play(event.frame, this.#desk.periodMs, event.samples);
    } else if (event.type === "meters") {
      for (const [output, levels] of Object.entries(event.outputs))
        levels.forEach((peaks, place) => peaks && this.#note(`${place + 1} ${output}`, peaks));
      this.onMeters();
    } else if (event.type === "error" && event.id) {
      this.#refusal = event.error;
    }
  }

  /** @param {string} key @param {number[]} peaks */
  #note(key, peaks) {
    const at = performance.now();
    const heardAt = Math.max(...peaks) > SILENCE_DB ? at : (this.#readings.get(key)?.heardAt ?? at);
    this.#readings.set(key, { peaks, at, heardAt });
  }

  #describeListening() {
    const tap = this.#tap;
    byId("listening").hidden = !tap;
    if (!tap) return;
    const trouble = this.#refusal || (this.#headphones.isStarved ? "Nothing comes" : "");
    byId("listened").classList.toggle("warning", Boolean(trouble));
    setText("listened", `${trouble || "Listening"}: sound ${tap.level} of ${splitName(tap.output)[1]}`);
    byId("listened").title = byId("listened").textContent;
    const channels = channelsOf(this.levelsOf(tap.output)[tap.level - 1]);
    const pairs = byId("listened-pair");
    pairs.hidden = channels <= 2;
    refill(pairs, [channels, tap], () =>
      Array.from({ length: Math.ceil(channels / 2) }, (_, pair) => {
        const first = 2 * pair + 1;
        const text = first === channels ? `${first}` : `${first}+${first + 1}`;
        return new Option(text, String(first), false, first === tap.channel);
      }),
    );
  }
}
