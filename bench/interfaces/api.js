// HTTP and WebSocket, and what each long request does to the takes beside it.
import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocket } from "ws";
import { eventually } from "../../tests/node/show.js";
import { repeat } from "./rig.js";

/** @import {Rig} from "./rig.js" */

const FULL_LOG = 32_768;
const MOST_CUTS = 200_000;

/** Times a GET to its last byte, and not the reading of it. @param {Rig} rig @param {string} row @param {string} target */
async function get(rig, row, target) {
  const headers = { authorization: `Bearer ${rig.token}` };
  const bytes = await rig.time(row, async () => {
    const response = await fetch(rig.url + target, { headers });
    assert.equal(response.status, 200, target);
    return response.arrayBuffer();
  });
  return Buffer.from(bytes).toString();
}

/** A press falls anywhere in a frame. @param {Rig} rig @param {string} row @param {string} target @param {object} body */
async function post(rig, row, target, body) {
  await sleep(40 * rig.random());
  const answer = (await rig.time(row, () => rig.call(target, body))).body;
  assert.equal(answer.result, "ack", `${target} ${JSON.stringify(answer)}`);
  return answer;
}

/** @param {Rig} rig */
export async function commands(rig) {
  await repeat(10, async () => {
    for (const isSalvo of [false, true]) {
      const { changes } = rig.choose(isSalvo);
      rig.expectCut(changes, await post(rig, isSalvo ? "API salvo" : "API take", "/v1/takes", { changes }));
    }
    const { production, changes } = rig.choose();
    const [[output, cameras]] = Object.entries(changes);
    await post(rig, "API preview", "/v1/previews", { changes });
    const frame = (await rig.call("/v1/outputs")).body.frame + 10_000;
    const { sender, sequence } = await post(rig, "API booking", "/v1/takes", { changes, frame });
    await post(rig, "API lock", "/v1/locks", { output, locked: true });
    const seen = await eventually(() => rig.output(output).then((state) => state.locked_by && state));
    assert.deepEqual([seen.preview, seen.bookings[0].frame], [cameras, frame]);
    await post(rig, "API lock", "/v1/locks", { output, locked: false });
    await post(rig, "API cancel", "/v1/cancels", { production, booking: { sender, sequence } });
  });
}

/** @param {Rig} rig */
export async function state(rig) {
  rig.noteDeskMemory("desk's memory, MB: before any status", "VmRSS");
  await repeat(5, async () => {
    assert.equal(JSON.parse(await get(rig, "API show", "/v1/show")).cameras.length, rig.cameras.length);
    assert.equal(JSON.parse(await get(rig, "API outputs", "/v1/outputs")).outputs.length, rig.size.outputs);
    const { nodes } = JSON.parse(await get(rig, "API status", "/v1/status"));
    assert.equal(
      nodes.filter((/** @type {any} */ node) => node.up && node.clock.locked).length,
      rig.roles.size,
    );
    for (const node of ["hub1/r1", rig.desk]) {
      const text = await rig.time("metrics of a node", async () => (await rig.scrape(node)).text());
      assert.match(text, /^framelock_clock_locked\S* 1$/m);
    }
  });
  rig.noteDeskMemory("desk's memory, MB: peak after status", "VmHWM");
}

/** @param {Rig} rig */
export async function asRun(rig) {
  /** @param {string} row @param {string} query @param {number} count */
  const read = async (row, query, count) => {
    /** @type {{frame: number, output: string, cameras: string[]}[]} */
    const cuts = JSON.parse(await get(rig, row, `/v1/as-run?${query}`)).cuts;
    assert.equal(cuts.length, count);
    assert.ok(cuts.every(({ frame }, at) => at === 0 || frame >= cuts[at - 1].frame));
    return cuts.map(({ frame, output, cameras }) => `${frame} ${output} ${cameras}`);
  };
  await sleep(3000); // The last cuts go to air, and to the disks.
  const most = Math.min(MOST_CUTS, FULL_LOG * rig.productions.length);
  const all = await read("API as-run: all, JSON", `limit=${MOST_CUTS}`, most);
  const logged = new Set(all);
  assert.deepEqual(
    rig.acknowledged.filter((cut) => !logged.has(cut)),
    [],
  );
  const csv = await get(rig, "API as-run: all, CSV", `/v1/as-run.csv?limit=${MOST_CUTS}`);
  assert.equal(csv.split("\r\n").length, most + 2);
  await repeat(3, async () => {
    assert.deepEqual(await read("API as-run: newest 50", "limit=50", 50), all.slice(-50));
    assert.deepEqual(await read("API as-run: newest 10,000", "", 10_000), all.slice(-10_000));
    const production = encodeURIComponent(rig.pick(rig.productions).name);
    await read("API as-run: one full log", `production=${production}&limit=${MOST_CUTS}`, FULL_LOG);
  });
  rig.noteDeskMemory("desk's memory, MB: peak after as-run", "VmHWM");
  await sleep(1000);
  rig.noteDeskMemory("desk's memory, MB: a second later", "VmRSS");
}

/** Gives a function that takes, and checks the answer. @param {Rig} rig */
async function openCommands(rig) {
  const { socket, send } = await rig.open("/v1/commands");
  /** By id. @type {((answer: any) => void)[]} */
  const awaited = [];
  socket.on("message", (data) => {
    const answer = JSON.parse(String(data));
    awaited[answer.id]?.(answer);
  });
  return async (/** @type {Record<string, string[]>} */ changes) => {
    send({ type: "take", id: awaited.length, changes, patience_ms: 10_000 });
    const answer = await new Promise((resolve) => awaited.push(resolve));
    rig.expectCut(changes, answer);
    return answer;
  };
}

/** Ends when the whole state has come. @param {Rig} rig */
async function joinEvents(rig) {
  const socket = new WebSocket(`${rig.url.replace("http", "ws")}/v1/events`, {
    headers: { authorization: `Bearer ${rig.token}` },
  });
  const messages = await new Promise((resolve, reject) => {
    /** @type {unknown[]} */
    const heard = [];
    socket.on("error", reject).on("message", (data) => heard.push(data) === 3 && resolve(heard));
  });
  socket.terminate();
  return () => assert.equal(JSON.parse(String(messages[2])).outputs.length, rig.size.outputs);
}

/** @param {Rig} rig */
export async function sockets(rig) {
  await repeat(5, async () => (await rig.time("events: joining", () => joinEvents(rig)))());
  await rig.time("events: 60 join at once", () =>
    Promise.all(Array.from({ length: 60 }, () => joinEvents(rig))),
  );
  const take = await openCommands(rig);
  const { socket, events } = await rig.open("/v1/events");
  await repeat(20, async () => {
    await sleep(40 * rig.random());
    const { changes } = rig.choose();
    await rig.time("events: take to its event", async () => {
      events.length = 0;
      const { frame } = await rig.time("WebSocket take", () => take(changes));
      const hasCut = (/** @type {any} */ { name, cuts }) =>
        name in changes && cuts.some((/** @type {any} */ cut) => cut.frame === frame);
      while (!events.some(({ outputs }) => outputs?.some(hasCut))) await once(socket, "message");
    });
  });
  socket.terminate();
  // Evenly over the outputs, since an output takes only one cut a frame.
  const burst = rig.productions.flatMap(({ outputs, layers }) =>
    outputs.flatMap((output) =>
      Array.from({ length: 13 }, () => ({ [output]: Array(layers).fill(rig.pick(rig.cameras)) })),
    ),
  );
  await rig.time("WebSocket: 13 takes on every output at once", () => Promise.all(burst.map(take)));
  await sleep(1000);
}

/** Presses a take every 20 ms while `work` runs, and notes the slowest. @param {Rig} rig @param {string} what @param {() => Promise<unknown>} work */
export async function takesBeside(rig, what, work) {
  const take = await openCommands(rig);
  /** @type {Promise<number>[]} */
  const times = [];
  const pressing = setInterval(() => {
    const { outputs, layers } = rig.productions[times.length % rig.productions.length];
    const began = performance.now();
    const changes = { [rig.pick(outputs)]: Array(layers).fill(rig.cameras[times.length % 2]) };
    times.push(take(changes).then(() => performance.now() - began));
  }, 20);
  await Promise.all([sleep(1500), sleep(200).then(work)]).finally(() => clearInterval(pressing));
  rig.note(`slowest take beside ${what}`, Math.max(...(await Promise.all(times))));
}

/** @param {Rig} rig */
export async function blocking(rig) {
  // The answer is thrown away as it comes, so that this process is free to time the takes.
  const download = async (/** @type {string} */ target) => {
    const headers = { authorization: `Bearer ${rig.token}` };
    const [response] = await once(http.get(rig.url + target, { headers }), "response");
    assert.equal(response.statusCode, 200);
    await once(response.resume(), "end");
  };
  await takesBeside(rig, "nothing", async () => {});
  await takesBeside(rig, "status", () => repeat(3, () => download("/v1/status")));
  await takesBeside(rig, "the whole as-run log", () => download(`/v1/as-run?limit=${MOST_CUTS}`));
  await takesBeside(rig, "60 joining events", () =>
    Promise.all(Array.from({ length: 60 }, () => joinEvents(rig))),
  );
}
