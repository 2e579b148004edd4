// The engineer's list of incidents, and their timeline beside the cuts.

/** @import {Desk} from "./desk.js" */
/** @import {Incident, IncidentList, LoggedCut} from "./types.js" */
import { byId, make, refill, setText, styled } from "./dom.js";
import { causeOf } from "./names.js";
import { drawTimeline } from "./timeline.js";

const MOST_INCIDENTS = 50;
const MOST_CUTS = 2000;
/** A chosen incident is shown with at least this much before and after it. */
const MARGIN_MS = 20_000;
const LEAST_SPAN_MS = 300_000;
const SEVERITIES = { on_air: "Hit air", at_risk: "At risk", notice: "Notice" };

/** Facts that come late may move an incident's start a little, or change its title. @param {Incident} one @param {Incident} other */
const isSame = (one, other) =>
  one.kind === other.kind &&
  one.subjects.some((subject) => other.subjects.includes(subject)) &&
  Math.abs(Date.parse(one.start) - Date.parse(other.start)) < 3000;

/** @param {number} ms */
function duration(ms) {
  const seconds = Math.max(1, Math.round(ms / 1000));
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export class Incidents {
  #desk;
  /** @type {IncidentList | null} */
  #list = null;
  /** @type {Incident | undefined} */
  #chosen;
  /** Every cut from the frame `from` to the frame `to`, oldest first. */
  #log = { from: Infinity, to: -Infinity, asked: Infinity, cuts: /** @type {LoggedCut[]} */ ([]) };
  #isAsking = false;
  #isAskingForCuts = false;

  /** @param {Desk} desk */
  constructor(desk) {
    this.#desk = desk;
    byId("span").onchange = () => this.#choose(undefined);
    byId("unzoom").onclick = () => this.#choose(undefined);
  }

  get #spanMs() {
    return 60_000 * Number(byId("span", HTMLSelectElement).value);
  }

  async update() {
    if (this.#isAsking) return;
    this.#isAsking = true;
    // The browser's own clock may be wrong.
    const nowMs = Date.parse(this.#list?.now ?? "");
    const since = nowMs ? `&since=${new Date(nowMs - this.#spanMs).toISOString()}` : "";
    try {
      this.#list = await (
        await this.#desk.get(`/v1/incidents?limit=${since ? MOST_INCIDENTS : 0}${since}`)
      ).json();
      if (since) this.#show();
    } catch (error) {
      return setText("incidents-gap", `This list is out of date: ${causeOf(error)}.`);
    } finally {
      this.#isAsking = false;
    }
    if (!since) await this.update();
  }

  /** The log's newest cuts carry the timeline on, as long as they leave no gap. @param {LoggedCut[]} newest @param {boolean} isAll */
  addCuts(newest, isAll) {
    const log = this.#log;
    const oldest = newest[0]?.frame ?? Infinity;
    if (!isAll && oldest >= log.to) return;
    const from = isAll ? log.from : oldest + 1;
    log.cuts = [
      ...log.cuts.filter(({ frame }) => frame < from),
      ...newest.filter(({ frame }) => frame >= from),
    ];
    log.to = this.#desk.frame;
    if (log.cuts.length <= MOST_CUTS) return;
    log.cuts = log.cuts.slice(-MOST_CUTS);
    log.from = log.cuts[0].frame;
  }

  /** @param {Incident | undefined} incident */
  #choose(incident) {
    this.#chosen = incident;
    this.#show();
  }

  #show() {
    if (!this.#list) return;
    const { incidents, complete, more, now } = this.#list;
    const chosen = (this.#chosen = incidents.find((each) => this.#chosen && isSame(each, this.#chosen)));
    const notes = [
      complete ? "" : "Some may be missing: this desk is not in step with a router that keeps them.",
      more ? `Only ${MOST_INCIDENTS} are shown. The command framelock incidents lists more.` : "",
    ];
    setText("incidents-gap", notes.join(" ").trim());
    const standing = incidents.filter(({ end }) => !end).length;
    setText("incident-count", standing > 0 ? `${standing} now` : "");
    const list = byId("incidents");
    if (incidents.length === 0)
      list.replaceChildren(styled("note", complete ? "None." : "None that it knows of."));
    else if (!list.querySelector("article")) list.replaceChildren();
    // Rows are kept, so that a click is not lost to a row that is being replaced.
    while (incidents.length > 0 && list.children.length > incidents.length) list.lastChild?.remove();
    incidents.forEach((incident, at) => {
      const row = list.children[at] ?? list.appendChild(newRow());
      const toggle = () => this.#choose(incident === chosen ? undefined : incident);
      fillRow(/** @type {HTMLElement} */ (row), incident, incident === chosen, now, toggle);
    });
    this.#showTimeline(this.#list);
  }

  /** @param {IncidentList} list */
  #showTimeline({ incidents, frame, now }) {
    const { periodMs } = this.#desk;
    if (!periodMs) return;
    const chosen = this.#chosen;
    const margin = Math.ceil(MARGIN_MS / periodMs);
    const framesAgo = (/** @type {number} */ ms) => frame - Math.round(ms / periodMs);
    // Time before the first incident would only squeeze the rest.
    const first = Math.min(framesAgo(LEAST_SPAN_MS), ...incidents.map((each) => each.start_frame - margin));
    const from = chosen ? chosen.start_frame - margin : Math.max(framesAgo(this.#spanMs), first);
    const to = Math.min(frame, (chosen?.end_frame ?? Infinity) + margin);
    const log = this.#log;
    if (from < log.asked || to > log.to + margin / 4 || (to < log.from && log.asked !== from))
      this.#askForCuts(from, to);
    byId("unzoom").hidden = !chosen;
    drawTimeline(byId("timeline"), {
      from,
      to,
      timeOf: (at) => Date.parse(now) + (at - frame) * periodMs,
      incidents,
      chosen,
      log,
      choose: (incident) => this.#choose(incident),
    });
  }

  /** @param {number} from @param {number} to */
  async #askForCuts(from, to) {
    if (this.#isAskingForCuts) return;
    this.#isAskingForCuts = true;
    try {
      const response = await this.#desk.get(
        `/v1/as-run?from=${Math.max(from, 0)}&to=${to}&limit=${MOST_CUTS}&partial=1`,
      );
      const { cuts, next, missing } = await response.json();
      if (missing.length === 0 || cuts.length > 0)
        this.#log = { from: next && cuts.length > 0 ? cuts[0].frame : from, to, asked: from, cuts };
    } catch {
      // The timeline shows that time as unknown, and asks again.
    }
    this.#isAskingForCuts = false;
  }
}

/** @param {Incident} incident @param {string} now */
function describeTimes({ start, end }, now) {
  /** @param {string} time @param {string} knownDay */
  const clock = (time, knownDay) =>
    time.slice(time.startsWith(knownDay.slice(0, 10)) ? 11 : 0, 19).replace("T", " ");
  const length = duration(Date.parse(end ?? now) - Date.parse(start));
  return end
    ? `${clock(start, now)} to ${clock(end, start)} UTC, ${length}`
    : `since ${clock(start, now)} UTC, ${length}`;
}

const newRow = () =>
  make("article", { tabIndex: 0 }, make("h3"), make("dl"), make("dl", { className: "evidence" }));

/** @param {string} term @param {(Node | string)[]} lines */
const entry = (term, lines) =>
  lines.length > 0
    ? [make("dt", {}, term), make("dd", {}, ...lines.map((line) => make("div", {}, line)))]
    : [];

/** @param {Incident["outputs"][0]} cost */
function describeLoss({ output, frames, estimated, at_most, effects }) {
  const lost = frames > 0 ? [`${at_most ? "up to " : ""}${estimated ? "about " : ""}${frames} frames`] : [];
  return `${output}: ${[...lost, ...effects].join(", ")}`;
}

/** @param {Incident["alarms"][0]} alarm */
function describeAlarm({ kind, subject, text, nodes }) {
  const raisers = styled("note", `(${nodes.length > 2 ? `${nodes.length} nodes` : nodes.join(", ")})`);
  return make("span", { title: nodes.join(", ") }, make("code", {}, kind), ` ${subject}: ${text} `, raisers);
}

/** @param {HTMLElement} row @param {Incident} incident @param {boolean} isChosen @param {string} now @param {() => void} toggle */
function fillRow(row, incident, isChosen, now, toggle) {
  const { severity, end, title, cause, cost, protection, remedy, outputs, alarms } = incident;
  const [heading, story, evidence] = /** @type {HTMLElement[]} */ ([...row.children]);
  row.className = `${severity} ${end ? "over" : "stands"}`;
  row.ariaCurrent = String(isChosen);
  heading.onclick = toggle;
  row.onkeydown = ({ key }) => key === "Enter" && toggle();
  const when = describeTimes(incident, now);
  refill(heading, [severity, title, cost, when], () => [
    styled("severity", SEVERITIES[severity]),
    make("b", {}, title),
    styled(outputs.length > 0 ? "bad" : "note", `Cost: ${cost}`),
    styled("when", `${end ? "Over" : "Now"}: ${when}`),
  ]);
  story.hidden = Boolean(end) && !isChosen;
  refill(story, [end, cause, protection, remedy], () => [
    ...entry("Cause", [cause]),
    ...entry(end ? "Was left" : "Left", protection.length > 0 ? [protection.join(" ")] : []),
    ...entry("To do", [remedy]),
  ]);
  evidence.hidden = !isChosen;
  refill(evidence, isChosen && [outputs, alarms], () =>
    isChosen
      ? [...entry("Outputs", outputs.map(describeLoss)), ...entry("Alarms", alarms.map(describeAlarm))]
      : [],
  );
}
