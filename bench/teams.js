// A day of 50 productions of 8 teams on real processes, through the API alone, while routers and desks die.
// It prints how long changes took, and fails if one was refused, or the plant's own output lost a frame.
import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually, ROUTERS, Show } from "../tests/node/show.js";

const TEAMS = ["a", "b", "c", "d", "e", "f", "g", "h"];
const PRODUCTIONS = 50;
const SPREAD_MS = Number(process.argv[2] ?? 30_000);

const show = new Show();
const desks = [show.url, `http://${show.ip}:8081`];
const keys = new Map();
let tables = `[[production]]\nname = "world"\noutputs = 1\nvenues = ["v1"]\ndelay_ms = 500\n`;
for (const team of TEAMS) {
  const line = show.succeed("production", "new-key", `${team}.key`);
  keys.set(team, fs.readFileSync(`${show.folder}/${team}.key`, "utf8").trim());
  tables += `[[team]]\nname = "${team}"\n${line}\nvenues = ["v2"]\nproductions = 7\n`;
}
const desk = `[[hub.desk]]\nname = "desk2"\nlisten = "${show.ip}:8081"\naddress = "${show.ip}:7900"`;
show.write({ venues: { v1: "cameras = 2", v2: "cameras = 4" }, desk, productions: tables });
show.roles.set("london/desk2", "desk");
await show.up();
await eventually(() => show.metric("london/receiver", 'output_frames_total{kind="picture"'));

/** @type {number[]} */
const times = [];
let retries = 0;

/**
 * At either desk. Null if that did not answer.
 * @param {string} token @param {string} method @param {string} path @param {object} [body] @param {number} [revision]
 * @returns {Promise<{status: number, body: any} | null>}
 */
async function call(token, method, path, body, revision) {
  const headers = { authorization: `Bearer ${token}`, ...(revision && { "if-match": `"${revision}"` }) };
  try {
    const response = await fetch(desks[randomInt(2)] + path, { method, headers, body: JSON.stringify(body) });
    return { status: response.status, body: await response.json() };
  } catch {
    return null;
  }
}

/** @param {string} name */
async function live(name) {
  const key = keys.get(name[0]);
  const path = `/v1/productions/${name}`;
  let revision = 0;
  /** The time includes any try at a desk that was dead. @param {string} state */
  const change = async (state) => {
    const began = performance.now();
    const body = { state, ...(state === "booked" && { settings: { outputs: 1, delay_ms: 500 } }) };
    for (let wasLost = false; ; wasLost = true, ++retries) {
      let answer = await call(key, revision ? "PATCH" : "PUT", path, body, revision);
      if (wasLost && answer && answer.status !== 200) {
        answer = await eventually(async () => {
          const read = await call(key, "GET", path);
          return read?.body.state === state ? read : null;
        });
      }
      if (!answer) continue;
      assert.equal(answer.status, 200, JSON.stringify(answer.body));
      revision = answer.body.revision;
      times.push(performance.now() - began);
      return;
    }
  };
  /** @type {number[]} */
  const frames = [];
  /** @param {string} camera */
  const cut = async (camera) => {
    const take = { changes: { [`${name}/out1`]: [camera] } };
    const { body } = await eventually(async () => {
      const answer = await call(key, "POST", "/v1/takes", take);
      return answer?.body.result === "ack" ? answer : sleep(300, null);
    });
    frames.push(body.frame);
    await sleep(2000);
  };
  await change("booked");
  await sleep(randomInt(SPREAD_MS));
  await change("rigging");
  await cut("v2/cam2");
  await change("live");
  await cut("v2/cam3");
  await change("ended");
  return async () => {
    const log = await eventually(
      async () => (await call(key, "GET", `/v1/as-run?production=${name}`))?.body.cuts,
    );
    for (const frame of frames)
      assert.ok(
        log.some((/** @type {any} */ row) => row.frame === frame),
        name,
      );
  };
}

let isOver = false;
let deaths = 0;
async function kill() {
  while (!isOver) {
    const name = deaths++ % 2 === 0 ? ROUTERS[randomInt(3)] : ["london/desk", "london/desk2"][randomInt(2)];
    const child = show.processes.get(name);
    assert.ok(child?.kill("SIGKILL"));
    await once(/** @type {import("node:child_process").ChildProcess} */ (child), "exit");
    await sleep(2000);
    show.start(name);
    await sleep(5000);
  }
}

const repeats = async () => {
  const text = await (await show.scrape("london/receiver")).text();
  const counts = text.matchAll(
    /^framelock_output_frames_total\{kind="(?!picture)\w+",output="world\/out1"\} (.+)/gm,
  );
  return [...counts].reduce((sum, [, count]) => sum + Number(count), 0);
};

await sleep(3000);
const repeatsBefore = await repeats();
const killing = kill();
const names = Array.from({ length: PRODUCTIONS }, (_, at) => `${TEAMS[at % TEAMS.length]}-${at}`);
const checks = await Promise.all(names.map(live));
isOver = true;
await killing;
for (const check of checks) await check();
const lost = (await repeats()) - repeatsBefore;
times.sort((one, other) => one - other);
const at = (/** @type {number} */ share) => Math.round(times[Math.ceil(share * times.length) - 1]);
console.log(
  `${times.length} changes, ${deaths} deaths, ${retries} tries at a dead desk: ` +
    `p50 ${at(0.5)} ms, p99 ${at(0.99)} ms, worst ${at(1)} ms; ${lost} frames lost on the plant's output`,
);
await show.down();
assert.equal(lost, 0);
