// The engineer's table of recorders.

/** @import {Status} from "./types.js" */
import { styled } from "./dom.js";
import { sidecarsOf } from "./hand-offs.js";
import { fillTable } from "./tables.js";

const COUNTS = {
  "Saved frames": "record_frames_total",
  "Lost frames": "record_lost_frames_total",
  Restarts: "sidecar_restarts_total",
};

export const RECORDER_METRICS = ["record_free_bytes", ...Object.values(COUNTS)];

/** @param {Status} status */
export function showRecorders(status) {
  const rows = sidecarsOf(status, "record").map(({ name, node, absence, alarm, valueOf }) => {
    const trouble = absence || alarm;
    // It is zero until the folder can be read.
    const freeBytes = valueOf("record_free_bytes");
    return [
      name,
      node,
      styled(trouble ? "bad" : "good", trouble ?? "recording"),
      freeBytes ? `${(freeBytes / 1e9).toFixed(0)} GB` : "",
      ...Object.values(COUNTS).map((metric) => String(valueOf(metric) ?? "")),
    ];
  });
  fillTable("recorders", ["Recorder", "Receiver", "State", "Free", ...Object.keys(COUNTS)], rows);
}
