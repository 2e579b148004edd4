// Times each feature through each interface, at Kestrel's size and at ten times, and checks every answer.
//
//   node bench/interfaces/main.js [--times 1|10] [--seed N] [PART...]
import { parseArgs } from "node:util";
import { asRun, blocking, commands, sockets, state } from "./api.js";
import { consolePages } from "./console.js";
import { coldStart, commandLine, reload, restarts, setUp } from "./nodes.js";
import { swp08, tally } from "./panels.js";
import { Rig } from "./rig.js";

/** In the order in which they run. */
const PARTS = {
  setUp,
  commands,
  state,
  sockets,
  swp08,
  tally,
  asRun,
  commandLine,
  blocking,
  consolePages,
  restarts,
  reload,
};

const { values, positionals } = parseArgs({
  options: { times: { type: "string" }, seed: { type: "string" } },
  allowPositionals: true,
});
const sizes = /** @type {const} */ ([1, 10]).filter((times) => times === Number(values.times ?? times));
const seed = Number(values.seed ?? 1 + Math.floor(1e6 * Math.random()));
if (sizes.length === 0 || !Number.isInteger(seed) || !positionals.every((part) => part in PARTS)) {
  throw new Error(`usage: main.js [--times 1|10] [--seed N] [${Object.keys(PARTS).join("|")}]...`);
}

/** @param {number[]} samples */
function summary(samples) {
  const sorted = [...samples].sort((a, b) => a - b).map((value) => value.toFixed(value < 10 ? 1 : 0));
  return sorted[sorted.length >> 1] + (sorted.length > 1 ? ` (${sorted.at(-1)})` : "");
}

/** @type {Rig[]} */
const rigs = [];
for (const times of sizes) {
  const rig = new Rig(times, seed);
  rigs.push(rig);
  try {
    await rig.fillLogs();
    await coldStart(rig);
    for (const [name, part] of Object.entries(PARTS)) {
      if (positionals.length > 0 && !positionals.includes(name)) continue;
      await part(rig).catch((error) => {
        console.error(`${name} FAILED at ${times} times:`, error);
        process.exitCode = 1;
      });
    }
  } finally {
    await rig.down();
  }
}
console.log(
  `| seed ${seed}, in ms: median (most) | ${rigs.map(({ times }) => `${times} times`).join(" | ")} |`,
);
for (const row of rigs[0].figures.keys()) {
  console.log(`| ${row} | ${rigs.map(({ figures }) => summary(figures.get(row) ?? [NaN])).join(" | ")} |`);
}
process.exit(); // A part that failed may have left a socket or a browser open.
