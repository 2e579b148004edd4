/** @import {Incident, LoggedCut} from "./types.js" */
import { make, styled } from "./dom.js";

const MOST_LANES = 8;
/** Cuts that fall in one slot of the width share a mark. */
const SLOTS = 400;
const TICKS_S = [5, 10, 30, 60, 120, 300, 600, 1800, 3600, 4 * 3600, 86_400, 5 * 86_400];
const MOST_TICKS = 7;

/**
 * @typedef {object} Timeline
 * @property {number} from The first frame.
 * @property {number} to
 * @property {(frame: number) => number} timeOf In ms since 1970, UTC.
 * @property {Incident[]} incidents The worst first.
 * @property {Incident} [chosen]
 * @property {{from: number, to: number, cuts: LoggedCut[]}} log The frames whose cuts are known, and those cuts.
 * @property {(incident: Incident) => void} choose
 */

/** @param {string} className @param {number} left @param {number} right In shares of the width. */
function bar(className, left, right, title = "") {
  const element = make("i", { className, title });
  const start = Math.max(left, 0);
  Object.assign(element.style, { left: `${100 * start}%`, width: `${100 * (Math.min(right, 1) - start)}%` });
  return element;
}

/** @param {string} name @param {HTMLElement[]} marks */
const lane = (name, marks) =>
  make("div", { className: "lane" }, make("span", { title: name }, name), make("div", {}, ...marks));

/** @param {number} fromMs @param {number} toMs */
function axis(fromMs, toMs) {
  const stepMs = 1000 * (TICKS_S.find((step) => (toMs - fromMs) / step / 1000 <= MOST_TICKS) ?? Infinity);
  const [first, last] = stepMs < 60_000 ? [11, 19] : stepMs < 86_400_000 ? [11, 16] : [0, 10];
  const marks = [];
  for (let at = Math.ceil(fromMs / stepMs) * stepMs; at < toMs - stepMs / 3; at += stepMs) {
    const share = (at - fromMs) / (toMs - fromMs);
    marks.push(
      Object.assign(bar("tick", share, share), {
        textContent: new Date(at).toISOString().slice(first, last),
      }),
    );
  }
  return lane(`${new Date(toMs).toISOString().slice(0, 10)}, UTC`, marks);
}

/** @param {LoggedCut[]} cuts @param {(frame: number) => number} shareOf */
function cutMarks(cuts, shareOf) {
  /** @type {Map<number, LoggedCut[]>} */
  const slots = new Map();
  for (const cut of cuts) {
    const slot = Math.floor(SLOTS * shareOf(cut.frame));
    if (slot >= 0 && slot <= SLOTS) slots.set(slot, [...(slots.get(slot) ?? []), cut]);
  }
  return [...slots].map(([slot, own]) => {
    const lines = own
      .slice(0, 8)
      .map(
        (cut) =>
          `${cut.timecode} ${cut.output}: ${cut.cameras.join(" + ")} (${cut.operator})${cut.off_air ? ", fell due off air" : ""}`,
      );
    const isFallback = own.some(({ operator }) => operator === "fallback");
    const kind = own.some((cut) => cut.off_air) ? "cut unaired" : isFallback ? "cut fallback" : "cut";
    return bar(kind, slot / SLOTS, slot / SLOTS, lines.join("\n"));
  });
}

/** A lane for each incident, and one for the cuts. @param {HTMLElement} element @param {Timeline} timeline */
export function drawTimeline(element, { from, to, timeOf, incidents, chosen, log, choose }) {
  if (element.querySelector(".cut:hover")) return; // Someone is reading it.
  /** @param {number} frame */
  const shareOf = (frame) => (frame - from) / (to - from);
  /** @param {Incident} incident */
  const barOf = (incident) => {
    const { severity, start_frame: start, end_frame: end, title, cost } = incident;
    const mark = bar(severity, shareOf(start), shareOf(end ?? to), `${title}. Cost: ${cost}`);
    mark.onpointerdown = () => choose(incident);
    return mark;
  };
  const inSight = incidents.filter(
    ({ start_frame: start, end_frame: end }) => start <= to && (end ?? to) >= from,
  );
  const others = inSight.slice(MOST_LANES);
  const unknown = [
    ...(log.from > from ? [bar("unknown", 0, shareOf(log.from), "These cuts are not drawn.")] : []),
    ...(shareOf(log.to) < 0.95 ? [bar("unknown", shareOf(log.to), 1, "These cuts are not known.")] : []),
  ];
  const cuts = log.cuts.filter(({ operator }) => operator);
  const hit = new Set(chosen?.outputs.map(({ output }) => output));
  const cutsOfHit = cutMarks(
    cuts.filter(({ output }) => hit.has(output)),
    shareOf,
  );
  element.replaceChildren(
    axis(timeOf(from), timeOf(to)),
    ...inSight.slice(0, MOST_LANES).map((incident) => lane(incident.title, [barOf(incident)])),
    ...(others.length > 0 ? [lane(`${others.length} more`, others.reverse().map(barOf))] : []),
    ...(hit.size > 0 ? [lane("Cuts on the outputs that it hit", cutsOfHit)] : []),
    lane("Cuts", [...unknown, ...cutMarks(cuts, shareOf)]),
    styled(
      "note",
      "A white mark is a cut, an amber one a fallback, and a red one a booking that fell due off air. Point at one to read it. Cuts in hatched time are not drawn.",
    ),
  );
}
