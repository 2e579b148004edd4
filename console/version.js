// How far the show's file has taken effect: which nodes have it, and which routers have the seats.

/** @import {Status} from "./types.js" */
import { styled } from "./dom.js";
import { fillTable } from "./tables.js";

export const VERSION_METRICS = ["peer_show_version", "seat", "seat_wanted"];

/** From every desk. @param {Status} status @param {string} wanted */
const metricsOf = ({ nodes }, wanted) =>
  nodes.flatMap(({ metrics }) => metrics.filter(({ name }) => name === wanted));

/** @param {Status} status */
export function showVersion(status) {
  fillTable("version", ["Version", "Applied by", "At, UTC", "Nodes"], [describeVersion(status)]);
}

/** @param {Status} status */
function describeVersion(status) {
  const { version, nodes } = status;
  if (!version) return [styled("bad", "none"), "", "", "this desk has yet to get one"];
  const heard = metricsOf(status, "peer_show_version");
  const behind = nodes.filter((node) => node.version !== null && node.version < version.number);
  const silent = nodes
    .filter((node) => node.version === null)
    .map(({ name }) => {
      const last = Math.max(
        0,
        ...heard.filter(({ labels }) => labels.peer === name).map(({ value }) => value),
      );
      if (last === 0) return name;
      return last < version.number ? `${name} (lacked it when last heard)` : `${name} (has it)`;
    });
  const lacks = [
    behind.length > 0 ? `Lacking it: ${behind.map(({ name }) => name).join(", ")}. ` : "",
    silent.length > 0 ? `Silent: ${silent.join(", ")}.` : "",
  ].join("");
  return [
    String(version.number),
    version.applied_by,
    version.applied_at.slice(0, 19).replace("T", " "),
    lacks ? styled("warning", lacks) : styled("good", `all ${nodes.length} have it`),
  ];
}

/** A router counts as seated for as long as any desk says so. @param {Status} status */
export function showSeats(status) {
  const [seats, wishes] = ["seat", "seat_wanted"].map((name) =>
    metricsOf(status, name).map(({ labels }) => labels),
  );
  const rows = [...new Set(wishes.map(({ production }) => production))].map((name) => {
    const [held, wanted] = [seats, wishes].map((all) =>
      [...new Set(all.filter(({ production }) => production === name).map(({ router }) => router))]
        .sort()
        .join(", "),
    );
    const state =
      held === wanted
        ? styled("good", "as the file wants")
        : styled("warning", `Leave these running. The file wants ${wanted}.`);
    return [name, held, state];
  });
  fillTable("seats", ["Seats of", "Are with", "State"], rows);
}
