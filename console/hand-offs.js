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
  "hand_off_has_taker",
  "hand_off_round_trip_seconds",
  ...Object.values(COUNTS),
];

/** @param {Status} status @param {string} kind */
export function sidecarsOf({ nodes, alarms }, kind) {
  return nodes.flatMap(({ name: node, metrics }) =>
    metrics
      .filter(({ name, labels }) => name === "sidecar_up" && labels.kind === kind)
      .map(({ labels: { sidecar }, value }) => ({
        name: sidecar,
        node,
        isUp: Boolean(value),
        alarm: alarms.find(({ subject }) => subject === sidecar),
        valueOf: (/** @type {string} */ wanted) =>
          metrics.find(({ name, labels }) => name === wanted && labels.sidecar === sidecar)?.value,
      })),
  );
}

/** @param {Status} status */
export function showHandOffs(status) {
  const rows = sidecarsOf(status, "hand_off").map(({ name, node, isUp, alarm, valueOf }) => {
    const hasTaker = valueOf("hand_off_has_taker");
    const trouble = !isUp ? "not running" : !hasTaker ? "no taker" : alarm?.kind;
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
