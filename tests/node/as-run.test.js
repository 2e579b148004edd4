import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { after, before, describe, test } from "node:test";
import { eventually, PROGRAM, ROUTERS, Show } from "./show.js";

const SAO_PAULO = `[[production]]\nname = "São Paulo"\noutputs = 1`;
const WORLD = `[[production]]\nname = "world"\noutputs = 2\n`;

/** It has 16 digits, as the numbers that a desk gives do. */
let sequence = Date.now() * 1000;

/**
 * Gives the frame of a take. `unknown` says nothing of whether it aired, so it is sent again, as the manual tells.
 * @param {Show} show @param {string} output @param {string} camera @param {object} more
 * @returns {Promise<number>}
 */
async function cut(show, output, camera, more = {}, token = show.token) {
  const named = { sender: "panel", sequence: ++sequence, ...more };
  const answer = await eventually(async () => {
    const given = await show.take(output, [camera], named, token);
    return given.result !== "unknown" && given;
  });
  assert.equal(answer.result, "ack", JSON.stringify(answer));
  return answer.frame;
}

/**
 * Searches until the log is not in doubt, as it is while routers stand still.
 * @param {Show} show @param {string} query
 */
const search = (show, query, token = show.token) =>
  eventually(async () => {
    const answer = await show.call(`/v1/as-run?${query}`, undefined, token);
    return answer.status === 503 ? null : answer;
  });

describe("the as-run log", () => {
  const show = new Show();
  /** @type {number[]} */
  const frames = [];
  /** @param {string} query @returns {Promise<any[]>} */
  const cuts = async (query) => (await search(show, query)).body.cuts;
  /** @param {string} query */
  const found = async (query) => (await cuts(query)).map(({ frame }) => frames.indexOf(frame));

  before(async () => {
    await show.write({ productions: WORLD + SAO_PAULO }).up();
    const bond = await show.admit("007", "--production", "*");
    for (const [output, camera, token] of [
      ["world/out1", "v1/cam2", show.token],
      ["world/out2", "v1/cam2", bond],
      ["São Paulo/out1", "v1/cam4", bond],
      ["world/out1", "v1/cam3", show.token],
    ]) {
      const later = frames.length ? { not_before: frames[frames.length - 1] + 1 } : {};
      frames.push(await cut(show, output, camera, later, token));
    }
    await eventually(async () => (await cuts("")).length === 4);
  });
  after(() => show.down());

  test("is searched by output, camera, operator, frame and time", async () => {
    assert.deepEqual(await found("output=world/out1"), [0, 3]);
    assert.deepEqual(await found("camera=v1/cam2&camera=v1/cam4"), [0, 1, 2]);
    assert.deepEqual(await found("operator=007&camera=v1/cam2"), [1]);
    assert.deepEqual(await found(`from=${frames[1]}&to=${frames[2]}`), [1, 2]);
    const times = (await cuts("")).map(({ time }) => time);
    assert.ok(Math.abs(Date.parse(times[0]) - Date.now()) < 30_000, times[0]);
    const inParis = new Date(Date.parse(times[3]) + 7_200_000).toISOString().replace("Z", "%2B02:00");
    assert.deepEqual(await found(`since=${times[1]}&until=${inParis}`), [1, 2]);
    for (const bad of ["since=today", "until=2030-06-13T19:00:00", "before=7", "production=wordl"]) {
      assert.equal((await search(show, bad)).status, 400, bad);
    }
  });

  test("names what was mistyped in a search, and does not take a name with no cuts for that", async () => {
    for (const query of ["output=world/out9", "camera=v1/cam2&camera=v1/cma4", "operator=008"]) {
      const [key, name] = query.split(/[&=]/).slice(-2);
      const { status, body } = await search(show, query);
      assert.deepEqual(
        [status, body.error],
        [400, `${key}: the show has no ${key} "${name}", and nor has the log`],
      );
    }
    const token = await show.admit("idle", "--production", "São Paulo");
    for (const query of ["operator=idle", "operator=fallback"]) assert.deepEqual(await cuts(query), []);
    assert.deepEqual(await cuts("camera=v1/cam1&operator=007"), []);
    assert.equal((await search(show, "output=world/out1", token)).status, 400);
  });

  test("has pages that say whether there is more", async () => {
    const first = (await search(show, "limit=3")).body;
    assert.equal(first.more, true);
    const second = (await search(show, `limit=3&before=${first.next}`)).body;
    assert.deepEqual([second.more, second.next], [false, null]);
    assert.deepEqual([...second.cuts, ...first.cuts], await cuts(""));
  });

  test("is exported as UTF-8 that a spreadsheet leaves as text", () => {
    const csv = show.run("as-run", "--operator", "007").stdout;
    assert.ok(csv.startsWith("\ufeffframe,date,"), csv);
    assert.match(csv, /,"São Paulo\/out1","v1\/cam4","'007","007\/panel","'\d{16}",0,"São Paulo",""\r\n$/);
  });

  test("is not exported to a full disk in silence", () => {
    const full = fs.openSync("/dev/full", "w");
    const env = { ...process.env, FRAMELOCK_TOKEN: show.token };
    const { status, stderr } = spawnSync(PROGRAM, ["as-run"], {
      cwd: show.folder,
      env,
      stdio: [0, full, "pipe"],
    });
    fs.closeSync(full);
    assert.equal(status, 2);
    assert.match(String(stderr), /cannot be written: No space/);
  });

  test("keeps the names of the day, also on routers whose disks have all been replaced in turn", async () => {
    const before = await cuts("");
    show.write({ venues: { v1: "cameras = 3" }, productions: WORLD });
    for (const name of show.roles.keys()) show.signal(name, "SIGHUP");
    await eventually(async () => (await show.call("/v1/show")).body.cameras.length === 3);
    for (const router of ROUTERS) {
      await show.stop(router);
      fs.rmSync(`${show.folder}/stores/${router}`, { recursive: true });
      show.start(router);
      /** @param {string} series */
      const metric = (series) => show.metric(router, series).catch(() => 0);
      await eventually(async () => (await metric("as_run_cuts_copied_total")) > 0);
      await eventually(async () => !(await metric("as_run_copying")) && metric("schedule_votes"));
    }
    assert.deepEqual(await cuts(""), before);
    assert.deepEqual(await found("production=S%C3%A3o%20Paulo&camera=v1/cam4"), [2]);
  });
});

describe("the as-run log, after a rename", () => {
  const show = new Show();
  after(() => show.down());

  test("gives a camera's earlier cuts under its last name, once it has left the show", async () => {
    /** @param {string} keys @param {string} last The name of the last camera. */
    const reload = async (keys, last) => {
      show.write({ venues: { v1: keys }, productions: WORLD });
      await eventually(async () => {
        for (const name of show.roles.keys()) show.signal(name, "SIGHUP");
        return (await show.call("/v1/show")).body.cameras.at(-1).name === last;
      });
    };
    const count = async () => (await show.call("/v1/as-run?camera=v1/goal")).body.cuts?.length;
    await show.write({ productions: WORLD }).up();
    await cut(show, "world/out1", "v1/cam4");
    await eventually(async () => (await show.call("/v1/as-run")).body.cuts?.length === 1);
    await reload(`cameras = 3\ncamera = [{ name = "goal", id = "cam4" }]`, "v1/goal");
    await eventually(
      async () => !JSON.stringify((await show.call("/v1/status")).body).includes("show_differs"),
    );
    // A row has the names of the file in force at its frame, and a version's frame is a moment ahead.
    const later = (await show.call("/v1/clock")).body.frame + 50;
    await show.take("world/out1", ["v1/goal"], { frame: later });
    await show.take("world/out1", ["v1/cam1"], { frame: later + 1 });
    await eventually(async () => (await count()) === 2);
    await reload("cameras = 3", "v1/cam3");
    await eventually(async () => (await count()) === 2);
  });
});

describe("the as-run log, with one production's routers down", () => {
  const show = new Show();
  const others = ["london/r4", "london/r5", "london/r6"];
  after(() => show.down());

  test("gives the rest to whoever asks for that, and says what is missing", async () => {
    const productions = `${WORLD}routers = ${JSON.stringify(ROUTERS)}\n${SAO_PAULO}\nrouters = ${JSON.stringify(others)}`;
    await show.write({ routers: [...ROUTERS, ...others], productions }).up();
    const frame = await cut(show, "world/out1", "v1/cam2");
    await eventually(async () => (await search(show, "")).body.cuts.length > 0);
    await Promise.all(others.map((name) => show.stop(name)));

    assert.equal((await show.call("/v1/as-run")).status, 503);
    const { cuts, missing } = (await show.call("/v1/as-run?partial=1")).body;
    assert.deepEqual([cuts.at(-1).frame, missing], [frame, ["São Paulo"]]);
    const { status, stdout } = show.run("as-run");
    assert.match(
      stdout,
      /"world\/out1".*\r\n"This export is incomplete: São Paulo: none of its routers answers"\r\n$/,
    );
    assert.equal(status, 2);
  });
});
