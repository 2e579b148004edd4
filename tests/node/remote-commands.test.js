// A command from another machine must be dated. The client needs an address beyond loopback, so the file runs
// itself again in a network namespace of its own.
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { once } from "node:events";
import http from "node:http";
import net from "node:net";
import { json } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";
import { WebSocket } from "ws";
import { eventually, Show } from "./show.js";

const ELSEWHERE = "192.0.2.7";
const PATIENCE_MS = 3000;
const TAKE = { changes: { "world/out1": ["v1/cam2"] }, patience_ms: PATIENCE_MS };
const UNSHARE = ["--user", "--map-root-user", "--net"];

if (process.env.IN_OWN_NAMESPACE) {
  describe("commands from another machine", fromAnotherMachine);
} else {
  const skip =
    spawnSync("unshare", [...UNSHARE, "true"]).status !== 0 && "it may not make network namespaces";
  test("in a network namespace", { skip }, () => {
    const words = [...UNSHARE, process.execPath, ...process.execArgv, process.argv[1]];
    const env = { ...process.env, IN_OWN_NAMESPACE: "1" };
    assert.equal(spawnSync("unshare", words, { env, stdio: "inherit" }).status, 0);
  });
}

function fromAnotherMachine() {
  const show = new Show();
  const nowMs = async () => (await show.call("/v1/clock")).body.ms;
  /** @param {number} ms In show time. */
  const patienceEnds = (ms) => eventually(async () => (await nowMs()) > ms + PATIENCE_MS + 500);

  /** @param {string} path @param {object} body @returns {Promise<any>} */
  async function post(path, body, token = show.token) {
    const headers = { authorization: `Bearer ${token}` };
    const request = http.request(show.url + path, { method: "POST", headers, localAddress: ELSEWHERE });
    const [response] = await once(request.end(JSON.stringify(body)), "response");
    return { status: response.statusCode, .../** @type {object} */ (await json(response)) };
  }

  /** A socket through a relay on the other machine, which can hold up what is sent. @param {any} context */
  async function openHeldUp(context) {
    const line = { free: Promise.resolve() };
    const relay = net.createServer((near) => {
      const far = net.connect({ host: show.ip, port: 8080, localAddress: ELSEWHERE }).on("error", () => {});
      far.pipe(near).on("error", () => {});
      near.on("data", (bytes) => line.free.then(() => far.write(bytes)));
    });
    await once(relay.listen(0, show.ip), "listening");
    const { port } = /** @type {net.AddressInfo} */ (relay.address());
    const socket = new WebSocket(`ws://${show.ip}:${port}/v1/commands`, {
      headers: { authorization: `Bearer ${show.token}` },
    });
    context.after(() => (socket.terminate(), relay.close()));
    await once(socket, "message");
    /** By id. @type {Record<string, any>} */
    const answers = {};
    socket.on("message", (text) => (answers[JSON.parse(String(text)).id] = JSON.parse(String(text))));
    /** @param {string} id @param {object} more */
    const take = (id, more) => socket.send(JSON.stringify({ type: "take", id, ...TAKE, ...more }));
    return { line, answers, take };
  }

  before(async () => {
    for (const words of ["link set lo up", `address add ${ELSEWHERE}/32 dev lo`])
      execFileSync("ip", words.split(" "));
    await show.write().up();
  });
  after(() => show.down());

  test("are turned away unless they are dated", async () => {
    const commands = {
      "/v1/takes": { changes: TAKE.changes },
      "/v1/previews": { changes: TAKE.changes },
      "/v1/locks": { output: "world/out1", locked: false },
      "/v1/cancels": { production: "world", frame: 1 },
    };
    for (const [path, body] of Object.entries(commands)) {
      const { status, error } = await post(path, body);
      assert.match(`${status} ${error}`, /^400 pressed_ms: a command from another machine/);
      assert.equal((await post(path, { ...body, pressed_ms: await nowMs() })).status, 200);
      assert.equal((await show.call(path, body)).status, 200);
    }
  });

  test("need no date if their token says so", async () => {
    const token = await show.admit("old script", "--production", "world", "--undated");
    assert.equal((await post("/v1/takes", { ...TAKE, patience_ms: 20_000 }, token)).result, "ack");
    assert.match(show.succeed("token", "list"), /old script +cuts world; undated/);
  });

  test("never air if the network held them up whole, and cost a fresh one nothing", async (context) => {
    const { line, answers, take } = await openHeldUp(context);
    let release = () => {};
    line.free = new Promise((resolve) => (release = resolve));
    const pressed = await nowMs();
    take("undated", {});
    take("old", { pressed_ms: pressed });
    await patienceEnds(pressed);
    take("fresh", { pressed_ms: await nowMs() });
    release();
    await eventually(() => Object.keys(answers).length === 3);
    assert.equal(answers.undated.status, 400);
    assert.match(answers.old.reason, /^too late/);
    assert.equal(answers.fresh.result, "ack");
  });

  test("are obeyed if fresh, though an old one waited before them at a stopped desk", async (context) => {
    const { answers, take } = await openHeldUp(context);
    const [pressed, began] = [await nowMs(), performance.now()];
    show.signal("london/desk", "SIGSTOP");
    take("old", { pressed_ms: pressed });
    await eventually(() => performance.now() - began > PATIENCE_MS + 500);
    take("fresh", { pressed_ms: pressed + Math.floor(performance.now() - began) });
    show.signal("london/desk", "SIGCONT");
    await eventually(() => Object.keys(answers).length === 2);
    assert.match(answers.old.reason, /^too late/);
    assert.equal(answers.fresh.result, "ack");
  });
}
