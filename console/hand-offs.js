// The engineer's table of hand-offs.

/** @import {Status} from "./types.js" */
import { styled } from "./dom.js";
import { fillTable } from "./tables.js";

const COUNTS = {
  "Resent packets": "hand_off_resent_packets_total",
  "Lost packets": "hand_off_dropped_packets_total",
  "Skipped frames": "hand_off_skipped_frames_total",
  Restarts: "sidecar_restarts_total",
};

export const HAND_OFF_METRICS = [
  "sidecar_up",
  "sidecar_wanted",
  "hand_off_has_taker",
  "hand_off_round_trip_seconds",
  ...Object.values(COUNTS),
];

/** All that the show file has, since a dead receiver tells of none. @param {Status} status @param {string} kind */
export function sidecarsOf({ nodes, alarms }, kind) {
  const wanted = nodes
    .flatMap(({ metrics }) => metrics)
    .filter(({ name, labels }) => name === "sidecar_wanted" && labels.kind === kind);
  const distinct = new Map(wanted.map(({ labels }) => [JSON.stringify(labels), labels]));
  return [...distinct.values()].map(({ sidecar, peer }) => {
    const node = nodes.find(({ name }) => name === peer);
    const valueOf = (/** @type {string} */ metric) =>
      node?.metrics.find(({ name, labels }) => name === metric && labels.sidecar === sidecar)?.value;
    const alarm = alarms.find((each) => each.subject === sidecar && each.node === peer);
    return {
      name: sidecar,
      node: peer,
      absence: !node?.up ? "its receiver is silent" : valueOf("sidecar_up") ? "" : "not running",
      alarm: alarm && `${alarm.text.replace(`${sidecar} `, "")} (${alarm.kind})`,
      valueOf,
    };
  });
}

/** @param {Status} status */
export function showHandOffs(status) {
  const rows = sidecarsOf(status, "hand_off").map(({ name, node, absence, alarm, valueOf }) => {
    const hasTaker = valueOf("hand_off_has_taker");
    const trouble = absence || (hasTaker ? alarm : "no taker");
    return [
      name,
      node,
      styled(trouble ? "bad" : "good", trouble ?? "sending"),
      hasTaker ? `${(1000 * (valueOf("hand_off_round_trip_seconds") ?? 0)).toFixed(0)} ms` : "",
      ...Object.values(COUNTS).map((metric) => String(valueOf(metric) ?? "")),
    ];
  });
  fillTable("hand-offs", ["Hand-off", "Receiver", "State", "Round trip", ...Object.keys(COUNTS)], rows);
}
