// The room that is left: what each machine and line uses, against what it has. The fullest come first.

/** @import {Status} from "./types.js" */
import { styled } from "./dom.js";
import { fillTable } from "./tables.js";

/** With more than half in use, there is no room for a failed neighbour's work. */
const TIGHT = 0.5;
const FULL = 0.85;

/** @param {number | null} used @param {number | null} whole */
const shareOf = (used, whole) => (used !== null && whole ? used / whole : 0);

/** @param {number | null} used @param {number | null} whole @param {number} decimals */
function describeShare(used, whole, decimals) {
  const part = used === null ? "?" : used.toFixed(decimals);
  if (used === null || whole === null) return whole === null ? part : `? of ${whole}`;
  const share = shareOf(used, whole);
  const style = share > FULL ? "bad" : share > TIGHT ? "warning" : "good";
  return styled(style, `${part} of ${Number(whole.toFixed(decimals))}`);
}

/** @param {Status["machines"][number]} machine */
function describeState({ state, waits_for }) {
  if (state === "draining") return styled("warning", `Draining: ${waits_for.join(", and ")}.`);
  return state === "drained" ? styled("note", "Drained. It may be switched off.") : "";
}

/** @param {Status["machines"][number]} machine */
const machineShare = (machine) =>
  Math.max(shareOf(machine.busy_cores, machine.cores), shareOf(machine.used_memory_gb, machine.memory_gb));

/** @param {Status["lines"][number]} line */
const lineShare = (line) =>
  Math.max(shareOf(line.out_mbps, line.out_capacity_mbps), shareOf(line.in_mbps, line.in_capacity_mbps));

/** In steps, so that rows do not change places each second. @param {number} share */
const rankOf = (share) => Number(share > TIGHT) + Number(share > FULL);

/** @param {Status} status */
export function showRoom({ machines = [], lines = [] }) {
  fillTable(
    "machines",
    ["Node", "Zone", "Cores", "Memory, GB", "State"],
    [...machines]
      .sort((a, b) => rankOf(machineShare(b)) - rankOf(machineShare(a)))
      .map((machine) => [
        machine.node,
        machine.zone ?? "",
        describeShare(machine.busy_cores, machine.cores, 1),
        describeShare(machine.used_memory_gb, machine.memory_gb, 1),
        describeState(machine),
      ]),
  );
  fillTable(
    "lines",
    ["Site", "Path", "Out", "In"],
    [...lines]
      .sort((a, b) => rankOf(lineShare(b)) - rankOf(lineShare(a)))
      .map((line) => [
        line.site,
        String(line.path),
        describeShare(line.out_mbps, line.out_capacity_mbps, 0),
        describeShare(line.in_mbps, line.in_capacity_mbps, 0),
      ]),
  );
}
