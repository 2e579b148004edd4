// The engineer's page. It asks for the whole show's status, and only while it is open.

/** @import {Desk} from "./desk.js" */
/** @import {Output, Status} from "./types.js" */
import { isStopped, troubleOf } from "./air.js";
import { AsRun } from "./as-run.js";
import { byId, make, styled } from "./dom.js";
import { HAND_OFF_METRICS, showHandOffs } from "./hand-offs.js";
import { RECORDER_METRICS, showRecorders } from "./recorders.js";
import { Incidents } from "./incidents.js";
import { Paths } from "./paths.js";
import { showRoom } from "./room.js";
import { fillTable } from "./tables.js";
import { showSeats, showVersion, VERSION_METRICS } from "./version.js";

const POLL_MS = 1000;
const STALE_AFTER_MS = 4000;
const METRICS = [
  "clock_host_offset_seconds",
  "slack_seconds",
  "clean_delay_seconds",
  "output_frames_total",
  "output_starting_frames_total",
  "path_worst_loss_ratio",
  ...VERSION_METRICS,
];

/** Those which mean that viewers are affected. */
const ON_AIR_ALARMS = [
  "repeats",
  "on_fallback",
  "fallback_dead",
  "sound_missing",
  "sound_format",
  "channels_missing",
  "camera_removed",
  "rtp_out_format",
  "rtp_out_late",
  "rtp_out_refused",
  "sidecar_down",
  "hand_off_input",
  "hand_off_slow",
  "hand_off_loss",
];

/** By the kind that a receiver counts. @type {Record<string, string>} */
const REPEAT_CAUSES = {
  marked: "a camera's frame did not reach the replicas in time",
  incomplete: "packets were lost between the replicas and the receiver",
  silent: "nothing came from either replica",
  skipped: "the receiver was held up",
  left_to_twin: "the receiver sent nothing, and left the frame to its twin",
};

/** By venue or output. @typedef {Map<string, {at: string, cause: string}>} Lacks */

export class Engineer {
  #desk;
  #asRun;
  #incidents;
  #paths;
  #updatedAt = -Infinity;
  #askedAt = -Infinity;
  #isAsking = false;

  /** @param {Desk} desk */
  constructor(desk) {
    this.#desk = desk;
    this.#incidents = new Incidents(desk);
    this.#paths = new Paths(desk);
    this.#asRun = new AsRun(desk);
  }

  async update() {
    const page = byId("engineer");
    page.classList.toggle("stale", performance.now() - this.#updatedAt > STALE_AFTER_MS);
    if (page.hidden || this.#isAsking || performance.now() - this.#askedAt < POLL_MS) return;
    this.#askedAt = performance.now();
    this.#isAsking = true;
    this.#listStates();
    this.#listDelays();
    // A failure leaves the page to go grey. Status must not wait for the log, which needs routers.
    this.#listAsRun();
    this.#incidents.update();
    /** @type {Status | null} */
    const status = await this.#desk
      .get(`/v1/status?metric=${[...METRICS, ...HAND_OFF_METRICS, ...RECORDER_METRICS].join("&metric=")}`)
      .then((response) => response.json())
      .catch(() => null);
    this.#isAsking = false;
    if (status) this.#show(status);
  }

  /** @param {Status} status */
  #show(status) {
    this.#updatedAt = performance.now();
    const lacks = findLacks(status, this.#desk.shownOutputs);
    this.#paths.show(status);
    showHandOffs(status);
    showRecorders(status);
    fillTable("alarms", ["Alarm", "Subject", "Cause", "Raised by"], listAlarms(status));
    showVersion(status);
    showSeats(status);
    showRoom(status);
    fillTable(
      "clocks",
      ["Node", "Role", "Clock", "Error", "Host clock"],
      [...status.nodes].sort((a, b) => Number(a.clock.locked) - Number(b.clock.locked)).map(describeClock),
    );
    fillTable(
      "slack",
      ["Of", "At", "In hand", "Clean delay, last minute", "Last hour"],
      [...listLacks(lacks), ...listSlack(status, lacks)],
    );
    fillTable("repeats", ["Output", "Receiver", "Frames", "Cause"], listRepeats(status));
  }

  #listStates() {
    const order = ["live", "rigging", "booked", "ended"];
    const rows = Object.entries(this.#desk.show?.states ?? {});
    rows.sort(([, one], [, other]) => order.indexOf(one) - order.indexOf(other));
    fillTable("states", ["Production", "State"], rows);
  }

  #listDelays() {
    const rows = (this.#desk.show?.productions ?? []).map((production) => {
      const playoutsMs = production.outputs.flatMap((output) => Object.values(output.playout_ms));
      const sights = Object.keys(production.on_sight_delay_ms).map((hub) => {
        const neededMs = this.#desk.onSightDelayMs(production, hub);
        return styled(neededMs > production.delay_ms ? "warning" : "good", `${hub} ${ms(neededMs, 0)}. `);
      });
      const playout = playoutsMs.length > 0 ? ms(Math.max(...playoutsMs), 0) : "";
      return [production.name, ms(production.delay_ms, 0), playout, make("div", {}, ...sights)];
    });
    fillTable("delays", ["Production", "Delay", "Capture to playout", "To cut on the frame seen"], rows);
  }

  async #listAsRun() {
    const page = await this.#asRun.update();
    if (page && (page.missing.length === 0 || page.cuts.length > 0))
      this.#incidents.addCuts(page.cuts, !page.next);
  }
}

/** @param {number | null | undefined} value */
const ms = (value, digits = 1) =>
  typeof value === "number" && isFinite(value) ? `${value.toFixed(digits)} ms` : "";

/** One row for all the nodes that say the same. What viewers can see or hear comes first. @param {Status} status */
function listAlarms({ alarms }) {
  /** @type {Map<string, Status["alarms"]>} */
  const alike = new Map();
  for (const alarm of alarms) {
    const key = JSON.stringify([alarm.kind, alarm.subject, alarm.text]);
    alike.set(key, [...(alike.get(key) ?? []), alarm]);
  }
  const rank = (/** @type {Status["alarms"]} */ [{ kind }]) => Number(ON_AIR_ALARMS.includes(kind));
  return [...alike.values()]
    .sort((a, b) => rank(b) - rank(a) || b.length - a.length)
    .map((group) => {
      const [{ kind, subject, text }] = group;
      const nodes = group.map(({ node }) => node).join(", ");
      const raisers = make("span", { title: nodes }, group.length > 3 ? `${group.length} nodes` : nodes);
      return [styled(rank(group) ? "bad" : "warning", kind), subject, text, raisers];
    });
}

/** @param {Status["nodes"][0]} node */
function describeClock({ name, role, up, clock, metrics }) {
  const hostOffset = metrics.find((metric) => metric.name === "clock_host_offset_seconds")?.value ?? NaN;
  const state = clock.locked ? styled("good", "locked") : styled("bad", up ? "not locked" : "node silent");
  return [name, role, state, ms(clock.error_ms, 3), ms(hostOffset * 1000)];
}

/**
 * Slack is measured on the frames that come, so it says nothing of those that do not.
 * @param {Status} status @param {Output[]} outputs @returns {Lacks}
 */
function findLacks({ nodes, alarms }, outputs) {
  const lacks = new Map();
  const gateways = nodes.filter(({ role }) => role === "venue");
  for (const { name } of gateways) {
    const [venue] = name.split("/");
    if (gateways.every((other) => !other.up || other.name.split("/")[0] !== venue))
      lacks.set(venue, { at: "every router", cause: "none: the venue is silent" });
  }
  for (const { kind, subject, node, text } of alarms) {
    if (kind !== "camera_late") continue;
    const venue = gateways
      .map(({ name }) => name.split("/")[0])
      .find((name) => text.includes(` of ${name}/`));
    for (const name of [venue ?? subject, subject])
      if (!lacks.has(name)) lacks.set(name, { at: node, cause: "none: frames are missing" });
  }
  for (const output of outputs.filter((output) => isStopped(output) && !lacks.has(output.name)))
    lacks.set(output.name, { at: "its receivers", cause: `none: ${troubleOf(output)}` });
  return lacks;
}

/** @param {Lacks} lacks */
const listLacks = (lacks) =>
  [...lacks].map(([subject, { at, cause }]) => [subject, at, styled("bad", cause), "", ""]);

/** The tightest first. @param {Status} status @param {Lacks} lacks */
function listSlack(status, lacks) {
  const rows = status.nodes.flatMap(({ name: node, metrics }) =>
    metrics
      .filter(({ name, labels }) => name === "slack_seconds" && !lacks.has(labels.venue ?? labels.output))
      .map(({ labels, value }) => {
        const clean = metrics.filter(
          (other) =>
            other.name === "clean_delay_seconds" &&
            Object.entries(labels).every(([key, label]) => other.labels[key] === label),
        );
        const cleanMs = ["minute", "hour"].map(
          (span) => 1000 * (clean.find((other) => other.labels.window === span)?.value ?? NaN),
        );
        return { subject: Object.values(labels).join(", "), node, slackMs: value * 1000, cleanMs };
      }),
  );
  return rows
    .sort((a, b) => Math.round(a.slackMs / 10) - Math.round(b.slackMs / 10))
    .map(({ subject, node, slackMs, cleanMs }) => [
      subject,
      node,
      styled(slackMs < 10 ? "bad" : "good", ms(slackMs)),
      ...cleanMs.map((each) => ms(each, 0)),
    ]);
}

/** Every output starts with repeats, until its first picture has come through the delay. @param {Status} status */
function listRepeats({ nodes }) {
  return nodes.flatMap(({ name: node, metrics }) => {
    const starting = new Map(
      metrics
        .filter(({ name }) => name === "output_starting_frames_total")
        .map(({ labels, value }) => [`${labels.kind} ${labels.output}`, value]),
    );
    return metrics
      .filter(({ name, labels }) => name === "output_frames_total" && labels.kind !== "picture")
      .flatMap(({ labels: { output, kind }, value }) => {
        const frames = value - (starting.get(`${kind} ${output}`) ?? 0);
        return frames > 0 ? [[output, node, String(frames), REPEAT_CAUSES[kind] ?? kind]] : [];
      });
  });
}
