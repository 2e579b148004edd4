import assert from "node:assert/strict";
import fs from "node:fs";
import { after, before, describe, test } from "node:test";
import { eventually, Show } from "./show.js";

describe("the secrets of a show that is on air", () => {
  const show = new Show();
  /** @param {string} wanted @returns {Promise<{node: string, text: string}[]>} */
  const alarms = async (wanted) =>
    (await show.call("/v1/status?metric=none")).body.alarms.filter(
      (/** @type {any} */ { kind }) => kind === wanted,
    );
  /** @param {string} kind */
  const frames = (kind) => show.metric("london/receiver", `output_frames_total{kind="${kind}"`);
  const repeated = async () =>
    (await Promise.all(["marked", "incomplete", "silent"].map(frames))).reduce((sum, count) => sum + count);
  const pictureMoves = async () => {
    const first = await frames("picture");
    await eventually(async () => (await frames("picture")) > first + 5);
  };

  before(() =>
    show.write({ productions: `[[production]]\nname = "world"\noutputs = 1\ndelay_ms = 800` }).up(),
  );
  after(() => show.down());

  test("are replaced one node at a time, with no repeat, and tokens outlast them", async () => {
    const stolen = fs.readFileSync(`${show.folder}/secrets/v1.bundle`);
    const token = await show.admit("anna", "-p", "*");
    await pictureMoves();
    const repeats = await repeated();
    for (const step of [1, 2, 3]) {
      show.succeed("secrets", "show.toml", "--replace", String(step));
      for (const name of show.roles.keys()) {
        show.signal(name, "SIGHUP");
        await eventually(async () => {
          const alarm = (await alarms("replacing_secret")).find(({ node }) => node === name);
          return step === 3 ? !alarm : alarm?.text.includes(`step ${step} of 3`);
        });
        await pictureMoves();
      }
      assert.equal((await show.take("world/out1", [`v1/cam${step + 1}`], {}, token)).result, "ack");
    }
    assert.equal(await repeated(), repeats);

    fs.writeFileSync(`${show.folder}/secrets/v1.bundle`, stolen);
    show.signal("v1", "SIGHUP");
    await eventually(async () => (await alarms("bundle_refused")).length === 1);
    await pictureMoves();
    await show.stop("v1");
    show.start("v1");
    await eventually(async () => (await repeated()) > repeats + 100);
  });
});
