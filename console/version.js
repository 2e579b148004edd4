// How far the show's file has taken effect: which nodes have it, and which routers have the seats.

/** @import {Status} from "./types.js" */
import { byId, styled } from "./dom.js";
import { fillTable } from "./tables.js";

export const VERSION_METRICS = [
  "peer_show_version",
  "release_info",
  "seat",
  "seat_wanted",
  "timekeeper",
  "outputs_made",
];

/** From every desk. @param {Status} status @param {string} wanted */
const metricsOf = ({ nodes }, wanted) =>
  nodes.flatMap(({ metrics }) => metrics.filter(({ name }) => name === wanted));

/** @param {Status} status */
export function showVersion(status) {
  const row = [...describeVersion(status), describeReleases(status)];
  fillTable("version", ["Version", "Applied by", "At, UTC", "Nodes", "Release"], [row]);
}

/** Names the nodes only while they differ. @param {Status} status */
function describeReleases({ nodes }) {
  /** @type {Record<string, string[]>} */
  const names = {};
  for (const { name, metrics } of nodes) {
    const release = metrics.find((metric) => metric.name === "release_info")?.labels.release;
    if (release) (names[release] ??= []).push(name);
  }
  const lists = Object.entries(names).map(([release, own]) => `${release}: ${own.join(", ")}.`);
  return lists.length > 1 ? styled("warning", lists.sort().join(" ")) : Object.keys(names).join();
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

/** "r2" comes before "r10". */
const inOrder = new Intl.Collator("en", { numeric: true }).compare;

/** A router counts as seated for as long as any desk says so. @param {Status} status */
export function showSeats(status) {
  const [seats, wishes, timekeepers] = ["seat", "seat_wanted", "timekeeper"].map((name) =>
    metricsOf(status, name).map(({ labels }) => labels),
  );
  const silent = new Set(status.nodes.flatMap(({ name, up }) => (up ? [] : name)));
  const rows = [...new Set(wishes.map(({ production }) => production))].sort(inOrder).map((name) => {
    const [held, wanted] = [seats, wishes].map((all) =>
      [...new Set(all.filter(({ production }) => production === name).map(({ router }) => router))].sort(
        inOrder,
      ),
    );
    return [name, held.join(", "), describeSeats(held, wanted, silent)];
  });
  fillTable("seats", ["Seats of", "Are with", "State"], rows);

  /** @param {Record<string, string>[]} all @param {string} name */
  const lists = (all, name) => all.some(({ router }) => router === name);
  const carriers = status.nodes.flatMap(({ name, metrics }) =>
    metrics.some((metric) => metric.name === "outputs_made" && metric.value > 0) ? name : [],
  );
  /** @param {string} name */
  const jobOf = (name) => {
    if (lists(wishes, name)) return "the file wants it in a seat";
    if (carriers.includes(name)) return "it makes outputs";
    return lists(timekeepers, name) ? "it is a timekeeper" : "";
  };
  const seatless = status.nodes
    .flatMap(({ name, role }) => (role === "router" && !lists(seats, name) ? name : []))
    .sort(inOrder)
    .map((name) => [name, describeSeatless(silent.has(name), jobOf(name))]);
  byId("seatless").hidden = seatless.length === 0;
  fillTable("seatless", ["Holds no seat", "State"], seatless);
}

/** @param {string[]} held @param {string[]} wanted @param {Set<string>} silent */
function describeSeats(held, wanted, silent) {
  const move =
    String(held) === String(wanted) ? "" : `Leave these running. The file wants ${wanted.join(", ")}.`;
  const lost = held.filter((router) => silent.has(router));
  if (lost.length === 0) return move ? styled("warning", move) : styled("good", "as the file wants");
  const loss = `Silent: ${lost.join(", ")}. ${held.length - lost.length} of 3 answer, and it needs 2.`;
  return styled(lost.length > 1 ? "bad" : "warning", `${move} ${loss}`.trim());
}

/** @param {boolean} isSilent @param {string} job */
function describeSeatless(isSilent, job) {
  if (isSilent) return job ? styled("warning", `Silent, though ${job}.`) : styled("note", "Silent.");
  return job
    ? styled("warning", `Leave it running: ${job}.`)
    : styled("good", "It may be switched off, and is then no spare.");
}
