import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import { after, before, describe, test } from "node:test";
import { eventually, Show } from "./show.js";

describe("a camera that is on air", () => {
  const show = new Show();
  const productions = `[[production]]\nname = "world"\noutputs = 1`;
  /** @param {string} cameras */
  const edit = (cameras) => {
    fs.copyFileSync(show.file, `${show.folder}/running.toml`);
    show.write({ venues: { v1: cameras }, productions });
    return show.run("check", "show.toml", "--from", "running.toml");
  };
  const reload = () => [...show.roles.keys()].forEach((name) => show.signal(name, "SIGHUP"));
  /** The nodes that have an alarm. @param {string} wanted @returns {Promise<string[]>} */
  const raising = async (wanted) => {
    const { alarms = [] } = (await show.call("/v1/status?metric=none").catch(() => null))?.body ?? {};
    return alarms.flatMap((/** @type {any} */ { kind, node }) => (kind === wanted ? [node] : []));
  };
  const pictureMoves = async () => {
    const pictures = () =>
      show.metric("london/receiver", 'output_frames_total{kind="picture"').catch(() => 0);
    const first = await pictures();
    await eventually(async () => (await pictures()) > first + 50);
  };

  before(async () => {
    await show.write({ productions }).up();
    await show.take("world/out1", ["v1/cam4"]);
    await eventually(async () => (await show.output("world/out1")).program[0] === "v1/cam4");
  });
  after(() => show.down());

  test("keeps its picture and its history through a rename", async () => {
    assert.equal(edit(`cameras = 3\ncamera = [{ name = "goal", id = "cam4" }]`).status, 0);
    reload();
    await eventually(async () => (await show.output("world/out1")).program[0] === "v1/goal");
    await pictureMoves();
    const { frame } = await show.take("world/out1", ["v1/goal"]);
    const cuts = await eventually(async () => {
      const { body } = await show.call("/v1/as-run?camera=v1/goal");
      return body.cuts.at(-1).frame === frame && body.cuts;
    });
    assert.deepEqual(
      cuts.map((/** @type {any} */ cut) => cut.cameras[0]),
      ["v1/cam4", "v1/goal"],
    );
  });

  test("is not removed by a restart or a reload, and check says so", async () => {
    const { status, stdout } = edit("cameras = 3");
    assert.equal(status, 1);
    assert.match(stdout, /Mistake: v1\/goal is on air on world\/out1/);
    await show.stop("v1");
    show.start("v1");
    await eventually(async () => (await raising("show_differs")).includes("v1"));
    reload();
    await eventually(async () => (await raising("show_refused")).length === show.roles.size);
    await pictureMoves();
  });

  test("is not removed by a power cut after that refusal", async () => {
    const ends = [...show.processes.values()].map((child) => child.kill("SIGKILL") && once(child, "exit"));
    await Promise.all(ends);
    await show.up();
    await eventually(async () => (await raising("show_differs")).length === show.roles.size);
    await pictureMoves();
  });

  test("is removed when the whole show starts without it, by a cut that is logged", async () => {
    await Promise.all([...show.roles.keys()].map((name) => show.stop(name)));
    await show.up();
    const lastCut = async () => (await show.call("/v1/as-run")).body.cuts?.at(-1);
    await eventually(async () => (await lastCut())?.operator === "show file");
    assert.deepEqual((await lastCut()).cameras, ["v1/cam1"]);
    assert.equal((await show.call("/v1/show")).body.cameras.length, 3);
    await pictureMoves();
    assert.deepEqual([await raising("show_refused"), await raising("camera_removed")], [[], []]);
  });
});

describe("an output that is locked or booked", () => {
  const show = new Show();
  /** @param {number} outputs */
  const write = (outputs) =>
    show.write({ productions: `[[production]]\nname = "world"\noutputs = ${outputs}` });

  before(() => write(4).up());
  after(() => show.down());

  test("is named by check, and kept by apply", async () => {
    const lock = { output: "world/out2", locked: true };
    await eventually(async () => (await show.call("/v1/locks", lock)).body.result === "ack");
    await eventually(async () => (await show.output("world/out2")).locked_by);
    const frame = Number((await show.call("/v1/outputs")).body.frame) + 50 * 3600;
    await eventually(async () => {
      await show.call("/v1/takes", { changes: { "world/out3": ["v1/cam2"] }, frame });
      return (await show.output("world/out3")).bookings.length > 0;
    });
    fs.copyFileSync(show.file, `${show.folder}/running.toml`);
    write(1);
    const { status, stdout } = show.run("check", "show.toml", "--from", "running.toml");
    assert.match(stdout, /world\/out2 has a lock or bookings, so it cannot be removed yet/);
    assert.match(stdout, /world\/out3 has a lock or bookings, so it cannot be removed yet/);
    assert.doesNotMatch(stdout, /world\/out4 has a lock/);
    assert.equal(status, 1);
    const applied = show.run("apply", "show.toml");
    assert.match(applied.stdout, /Refused.*world\/out2/s);
    assert.match(applied.stdout, /Refused.*world\/out3/s);
    assert.equal(applied.status, 1);
  });
});
