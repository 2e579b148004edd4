// The command line, start-up and reloads.
import assert from "node:assert/strict";
import fs from "node:fs";
import { eventually } from "../../tests/node/show.js";
import { takesBeside } from "./api.js";
import { repeat } from "./rig.js";

/** @import {Rig} from "./rig.js" */

/** Those that need no running show. @param {Rig} rig */
export async function setUp(rig) {
  const { hubs, venues, outputs } = rig.size;
  await repeat(3, async (turn) => {
    const words = `init new${turn} --hubs ${hubs} --venues ${venues} --cameras 24 --outputs ${outputs} --mbps 1`;
    assert.match(await rig.time("framelock init", () => rig.command(...words.split(" "))), /^Wrote/);
    assert.match(
      await rig.time("framelock check", () => rig.command("check", rig.file)),
      /No mistakes found/,
    );
    const token = await rig.time("framelock token add", () =>
      rig.command("token", "add", `anna${turn}`, "-p", "*"),
    );
    assert.match(token, /^\w{20,}\n$/);
  });
}

/** @param {Rig} rig */
export async function commandLine(rig) {
  await repeat(3, async () => {
    const { changes } = rig.choose();
    const [[output, cameras]] = Object.entries(changes);
    const answer = await rig.time("framelock take", () =>
      rig.command("take", output, cameras.join("+"), "--json"),
    );
    rig.expectCut(changes, JSON.parse(answer));
    const status = await rig.time("framelock status", () => rig.command("status"));
    assert.equal(status.match(/ up +locked/g)?.length, rig.roles.size);
    const log = await rig.time("framelock as-run --limit 10000", () =>
      rig.command("as-run", "--limit", "10000"),
    );
    assert.equal(log.split("\r\n").length, 10_002);
  });
}

/** Whether a node has any such series, and all of them are above zero. @param {Rig} rig @param {string} node @param {RegExp} series */
async function allAboveZero(rig, node, series) {
  const text = await rig.scrape(node).then(
    (response) => response.text(),
    () => "",
  );
  const lines = text.split("\n").filter((line) => line.startsWith("framelock_") && series.test(line));
  return lines.length > 0 && lines.every((line) => Number(line.split(" ").at(-1)) > 0);
}

const PICTURES = /_frames_total.*kind="picture"/;

/** @param {Rig} rig */
export async function coldStart(rig) {
  await rig.time("start-up: all nodes, to every output's pictures", async () => {
    await rig.up();
    const receivers = [...rig.roles.keys()].filter((name) => name.endsWith("/receiver"));
    await Promise.all(receivers.map((name) => eventually(() => allAboveZero(rig, name, PICTURES))));
  });
}

/** @param {Rig} rig */
export async function restarts(rig) {
  /** @param {string} row @param {string} node @param {() => Promise<unknown>} isBack */
  const restart = async (row, node, isBack) => {
    await rig.stop(node);
    rig.start(node);
    await rig.time(`start-up: ${row}`, () => eventually(isBack));
  };
  const { program } = await rig.output(rig.outputs[0]);
  const venue = program[0].split("/")[0];
  await restart("a venue, to sending", venue, () => allAboveZero(rig, venue, /media_packets_sent_total/));
  await restart("a router, to pictures", "hub2/r1", () => allAboveZero(rig, "hub2/r1", PICTURES));
  await restart("a receiver, to pictures", "hub2/receiver", () =>
    allAboveZero(rig, "hub2/receiver", PICTURES),
  );
  await restart("a desk, to live outputs", rig.desk, () => rig.live().then(() => true));
}

/** @param {Rig} rig */
export async function reload(rig) {
  const { name, outputs } = rig.productions[0];
  const before = new RegExp(`(name = "${name}"\nhub = .*\noutputs = )\\d+`);
  fs.writeFileSync(
    rig.file,
    fs.readFileSync(rig.file, "utf8").replace(before, (_, head) => head + (outputs.length + 1)),
  );
  const added = `${name}/out${outputs.length + 1}`;
  await takesBeside(rig, "a reload", () =>
    rig.time("reload: all nodes, to a take on a new output", () => {
      for (const node of rig.roles.keys()) rig.signal(node, "SIGHUP");
      return eventually(async () => (await rig.take(added, [rig.cameras[0]])).result === "ack");
    }),
  );
}
