// What viewers are getting, by the receivers' own reports. The schedule says only what they should get.

/** @import {Desk} from "./desk.js" */
/** @import {Output} from "./types.js" */
import { byId, make, refill, setText } from "./dom.js";
import { splitName } from "./names.js";

/** The worst first. */
const WORDS = { absent: "OFF AIR", frozen: "FROZEN", silent: "SILENT", unheard: "NO REPORT" };

/** With more, the strip lists only their outputs. Each output's row still names its own. */
const MOST_LOST_NAMED = 3;

const IN_PART = " IN PART";
const TROUBLES = Object.values(WORDS).flatMap((word) => [word, word + IN_PART]);

/** What viewers lack, in a word. Empty if they lack nothing, or nothing is known. @param {Output} output */
export const troubleOf = ({ air }) =>
  air && air.state !== "on_air" ? WORDS[air.state] + (air.partial ? IN_PART : "") : "";

/** Whether no viewer gets a moving picture, or nobody can say that any does. @param {Output} output */
export const isStopped = ({ air }) =>
  !air?.partial && ["frozen", "absent", "unheard"].includes(air?.state ?? "");

/** Fills the cover of an output's monitor with its trouble and the cause. @param {HTMLElement} cover @param {Output} [output] */
export function showAir(cover, output) {
  const [trouble, cause] = [output ? troubleOf(output) : "", output?.air?.cause ?? ""];
  refill(cover, [trouble, cause], () => {
    cover.classList.toggle("over-picture", Boolean(output && !isStopped(output)));
    return trouble ? [make("b", {}, trouble), cause] : [];
  });
}

/** Such as "2 of 30 outputs FROZEN, 1 SILENT". @param {Output[]} outputs */
export function countTroubles(outputs) {
  return TROUBLES.map((word) => ({
    word,
    count: outputs.filter((output) => troubleOf(output) === word).length,
  }))
    .filter(({ count }) => count > 0)
    .map(({ word, count }, at) => `${count} ${at === 0 ? `of ${outputs.length} outputs ` : ""}${word}`)
    .join(", ");
}

/** The cameras of the picture that is being repeated, if that cut is known. @param {Output} output */
export function frozenOn({ air, cuts }) {
  return cuts.findLast(({ frame }) => frame <= (air?.frozen_on ?? -1))?.cameras ?? [];
}

/** The strip over the monitors, which names each output in trouble even if its row is out of sight. */
export class Troubles {
  /** The last spell of trouble. @type {{production: string, from: string, to: string, worst: string, count: number} | null} */
  #spell = null;
  #fitted = "";
  #desk;

  /** @param {Desk} desk */
  constructor(desk) {
    this.#desk = desk;
  }

  /** @param {string} production @param {Output[]} outputs */
  update(production, outputs) {
    /** @param {(output: Output) => string} headingOf @param {string} className @param {string[]} order */
    const group = (headingOf, className, order = outputs.map(headingOf)) =>
      [...new Set(order)]
        .filter((heading) => heading && outputs.map(headingOf).includes(heading))
        .map((heading) => {
          const names = outputs.filter((output) => headingOf(output) === heading);
          return {
            className,
            title: `${heading}: ${names.map(({ name }) => splitName(name)[1]).join(", ")}`,
          };
        });
    /** @param {Output} output */
    const lostBy = ({ lost }) => lost.filter(Boolean).join(" + ");
    const isBrief = new Set(outputs.map(lostBy).filter(Boolean)).size > MOST_LOST_NAMED;
    /** @param {Output} output */
    const fallbackOf = (output) =>
      lostBy(output) &&
      (isBrief ? `FALLBACK on ${outputs.filter(lostBy).length} outputs` : `FALLBACK for ${lostBy(output)}`);
    const items = [...group(troubleOf, "off-air", TROUBLES), ...group(fallbackOf, "fallback")];
    const strip = byId("troubles");
    refill(strip, items, () => items.map((item) => make("mark", item, item.title)));
    this.#fit(strip, items);
    this.#remember(production, outputs);
  }

  /** The monitors keep their room, however much there is to say. @param {HTMLElement} strip @param {unknown} items */
  #fit(strip, items) {
    const facts = JSON.stringify([items, innerWidth, innerHeight, byId("gallery").hidden]);
    if (facts === this.#fitted) return;
    this.#fitted = facts;
    strip.classList.remove("tight");
    strip.classList.toggle("tight", strip.scrollHeight > strip.clientHeight);
  }

  /** A short outage would otherwise be gone before anyone looked up. @param {string} production @param {Output[]} outputs */
  #remember(production, outputs) {
    const { now, connected } = this.#desk;
    if (!now || !connected) return;
    if (this.#spell?.production !== production) this.#spell = null;
    const time = now.timecode.slice(0, 8);
    const count = outputs.filter(troubleOf).length;
    if (count > 0) {
      if (this.#spell?.to !== "") this.#spell = { production, from: time, to: "", worst: "", count };
      if (count >= this.#spell.count) Object.assign(this.#spell, { worst: countTroubles(outputs), count });
    } else if (this.#spell) {
      this.#spell.to ||= time;
    }
    const spell = this.#spell;
    setText("last-trouble", spell?.to ? `From ${spell.from} to ${spell.to} UTC: ${spell.worst}` : "");
  }
}
