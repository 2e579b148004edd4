// The manual's commands for a backup and a restore, as they are typed there.
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import fs from "node:fs";
import { after, before, describe, test } from "node:test";
import { eventually, ROOT, ROUTERS, Show } from "./show.js";

describe("a router's store", () => {
  const show = new Show();
  const section = fs
    .readFileSync(`${ROOT}/docs/deploying.md`, "utf8")
    .split("## Back up and restore a store")[1];
  const [backUp, restore] = [...section.matchAll(/```sh\n(.*?)```/gs)].map((block) => block[1]);
  /** @param {string} router */
  const storeOf = (router) => `${show.folder}/stores/${router}`;
  /** @param {string} commands @param {string} router */
  const type = (commands, router) =>
    execSync(commands, { env: { ...process.env, STORE: storeOf(router), BACKUP: `${show.folder}/backup` } });
  const allVote = async () => {
    for (const router of ROUTERS)
      await eventually(async () => (await show.metric(router, "schedule_votes").catch(() => 0)) === 1);
  };
  /** @param {string} camera */
  const cutTo = async (camera) => {
    assert.equal((await show.take("world/out1", [camera])).result, "ack");
    await eventually(async () => (await show.output("world/out1")).program[0] === camera);
  };

  before(async () => {
    await show.write({ productions: `[[production]]\nname = "world"\noutputs = 1` }).up();
    await cutTo("v1/cam2");
    await allVote();
    await show.stop(ROUTERS[0]);
    type(backUp, ROUTERS[0]);
    show.start(ROUTERS[0]);
    await allVote();
    await cutTo("v1/cam3");
  });
  after(() => show.down());

  test("can be restored on air, and undoes nothing", async () => {
    await show.stop(ROUTERS[0]);
    type(restore, ROUTERS[0]);
    show.start(ROUTERS[0]);
    await allVote();
    assert.deepEqual((await show.output("world/out1")).program, ["v1/cam3"]);
  });

  test("brings back what it held, by an order, once all three are lost", async () => {
    await Promise.all(ROUTERS.map((router) => show.stop(router)));
    for (const router of ROUTERS.slice(1)) fs.rmSync(storeOf(router), { recursive: true });
    type(restore, ROUTERS[0]);
    ROUTERS.forEach((router) => show.start(router));
    await eventually(async () => {
      const { alarms } = (await show.call("/v1/status?metric=none")).body;
      return alarms.some((/** @type {{kind: string}} */ alarm) => alarm.kind === "start_needs_order");
    });
    await Promise.all(ROUTERS.slice(1).map((router) => show.stop(router)));
    const { status, stdout } = show.run("start", "world");
    assert.equal(status, 1);
    assert.match(stdout, new RegExp(`has not started[^]*${ROUTERS[2]} does not answer`));
    show.start(ROUTERS[1]);
    assert.match(show.succeed("start", "world"), /world is live/);
    await eventually(async () => (await show.output("world/out1")).program[0] === "v1/cam2");
  });
});
