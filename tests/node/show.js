// A real show for tests in JavaScript: a process for each node, on a loopback address of its own.
import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocket } from "ws";

export const PROGRAM = path.resolve(process.env.FRAMELOCK_PROGRAM ?? "build/framelock");
export const ROOT = path.resolve(new URL("../..", import.meta.url).pathname);
export const ROUTERS = ["london/r1", "london/r2", "london/r3"];

/** Longer than `eventually` tries, so that one of those inside another wait is the first to fail. */
const LONGEST_WAIT_MS = 120_000;

/**
 * Fails, and says what it waited for, if the promise never settles.
 * @template T
 * @param {string} what
 * @param {T | Promise<T>} promise
 * @returns {Promise<T>}
 */
function waitFor(what, promise) {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => reject(new Error(`gave up waiting for ${what}`)), LONGEST_WAIT_MS).unref();
    Promise.resolve(promise)
      .finally(() => clearTimeout(timer))
      .then(resolve, reject);
  });
}

/**
 * Returns the first result that is truthy, within a time that even a busy machine meets.
 * @template T
 * @param {() => T | Promise<T>} probe
 * @returns {Promise<NonNullable<T>>}
 */
export async function eventually(probe) {
  for (const deadline = Date.now() + 60_000; Date.now() < deadline; await sleep(20)) {
    const result = await waitFor(`an answer from ${probe}`, probe());
    if (result) return result;
  }
  assert.fail(`it never came true: ${probe}`);
}

/** Whether any thread of that process has neither stopped nor ended. @param {number} pid */
function hasRunningThread(pid) {
  return fs.readdirSync(`/proc/${pid}/task`).some((thread) => {
    try {
      return !/^State:\s+[TtZX]/m.test(fs.readFileSync(`/proc/${pid}/task/${thread}/status`, "utf8"));
    } catch {
      return false; // It has just ended.
    }
  });
}

export class Show {
  ip = `127.${randomInt(1, 255)}.${randomInt(256)}.${randomInt(1, 255)}`;
  folder = fs.mkdtempSync(path.join(os.tmpdir(), "framelock-"));
  file = path.join(this.folder, "show.toml");
  url = `http://${this.ip}:8080`;
  token = "";
  /** @type {Map<string, import("node:child_process").ChildProcess>} */
  processes = new Map();
  /** By name. @type {Map<string, string>} */
  roles = new Map();
  /** @type {WebSocket[]} */
  #sockets = [];

  /**
   * Writes a show of one hub, with its secrets. The strings are TOML.
   * @param {{venues?: Record<string, string>, routers?: string[], desk?: string, productions?: string}} parts
   */
  write({
    venues = { v1: "cameras = 4" },
    routers = ROUTERS,
    desk = "",
    productions = `[[production]]\nname = "world"\noutputs = 3\n[[production]]\nname = "news"\noutputs = 1`,
  } = {}) {
    this.roles.clear();
    /** @param {string} role @param {string} name */
    const node = (role, name) => {
      this.roles.set(name, role);
      return `address = "${this.ip}:${7000 + 20 * this.roles.size}"\nmetrics = "${this.#metricsAddress(name)}"`;
    };
    const lines = [
      `name = "Cup final"\n[video]\nmbps = 0.2\n[network]\npaths = 2\ndelay_ms = 5\n[[hub]]\nname = "london"`,
      ...routers.map((name) => `[[hub.router]]\n${node("router", name)}`),
      `[[hub.receiver]]\n${node("receiver", "london/receiver")}`,
      `[[hub.desk]]\nlisten = "${this.ip}:8080"\n${node("desk", "london/desk")}\n${desk}`,
      ...Object.entries(venues).map(
        ([name, keys]) => `[[venue]]\nname = ${JSON.stringify(name)}\n${node("venue", name)}\n${keys}`,
      ),
      productions,
    ];
    fs.writeFileSync(this.file, lines.join("\n") + "\n");
    this.succeed("secrets", this.file);
    this.token ||= this.addToken("engineer", "--production", "*", "--supervisor");
    return this;
  }

  /** Starts every node, and waits until each output is live. */
  async up() {
    for (const name of this.roles.keys()) this.start(name);
    await this.live();
    return this;
  }

  async live() {
    await eventually(async () => {
      const answer = await this.call("/v1/outputs").catch(() => null);
      return answer?.body.outputs.every((/** @type {{live: boolean}} */ output) => output.live);
    });
  }

  /** @param {string} name @param {string[]} options */
  start(name, options = []) {
    const log = fs.openSync(path.join(this.folder, "log"), "a");
    // setpriv ends the node with the test, however the test ends.
    const words = ["--pdeathsig", "KILL", PROGRAM, String(this.roles.get(name)), this.file, name];
    words.push(...options);
    this.processes.set(name, spawn("setpriv", words, { stdio: ["ignore", log, log] }));
    fs.closeSync(log);
  }

  /**
   * SIGSTOP is waited for. It reaches one thread first, and the others work on until that one gets a core.
   * @param {string} name
   * @param {NodeJS.Signals} signal
   */
  signal(name, signal) {
    const child = this.processes.get(name);
    if (!child?.kill(signal) || signal !== "SIGSTOP") return;
    for (const deadline = Date.now() + LONGEST_WAIT_MS; hasRunningThread(Number(child.pid));) {
      assert.ok(Date.now() < deadline, `${name} did not stop`);
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1);
    }
  }

  /** A node that crashed, or that a sanitizer found fault with, fails the test here. @param {string} name */
  async stop(name) {
    const child = this.processes.get(name);
    if (!child) return;
    this.processes.delete(name);
    child.kill("SIGCONT");
    child.kill("SIGTERM");
    if (child.exitCode === null && child.signalCode === null)
      await waitFor(`${name} to stop`, once(child, "exit")).finally(() => child.kill("SIGKILL"));
    assert.equal(child.exitCode, 0, `${name}:\n${fs.readFileSync(path.join(this.folder, "log"))}`);
  }

  async down() {
    // Sockets are closed last, so that the desk has to stop with them open.
    const stopped = Promise.all([...this.processes.keys()].map((name) => this.stop(name)));
    await stopped.finally(() => this.#sockets.forEach((socket) => socket.terminate()));
    fs.rmSync(this.folder, { recursive: true });
  }

  /** Runs `framelock` in the show's folder. @param {string[]} words */
  run(...words) {
    const env = { ...process.env, FRAMELOCK_TOKEN: this.token };
    const result = spawnSync(PROGRAM, words, {
      cwd: this.folder,
      env,
      encoding: "utf8",
      timeout: LONGEST_WAIT_MS,
      killSignal: "SIGKILL",
    });
    assert.ok(!result.error, `framelock ${words.join(" ")}: ${result.error}`);
    return result;
  }

  /** @param {string[]} words */
  succeed(...words) {
    const { status, stdout, stderr } = this.run(...words);
    assert.equal(status, 0, stdout + stderr);
    return stdout.trim();
  }

  /** @param {string[]} words */
  addToken(...words) {
    return this.succeed("token", "add", ...words);
  }

  /** Adds a token on air, and waits until the desk knows it. @param {string[]} words */
  async admit(...words) {
    const token = this.addToken(...words);
    await eventually(async () => (await this.call("/v1/show", undefined, token)).status === 200);
    return token;
  }

  /**
   * A GET, or a POST if it has a body.
   * @param {string} target
   * @param {object | string} [body]
   * @param {{method?: string, headers?: object}} [more]
   * @returns {Promise<{status: number, type: string, body: any}>}
   */
  async call(target, body, token = this.token, more = {}) {
    const request = fetch(this.url + target, {
      method: more.method ?? (body === undefined ? "GET" : "POST"),
      headers: { ...(token && { authorization: `Bearer ${token}` }), ...more.headers },
      body: typeof body === "object" && !(body instanceof Blob) ? JSON.stringify(body) : body,
    });
    const response = await waitFor(`the answer to ${target}`, request);
    const [type] = String(response.headers.get("content-type")).split(";");
    const content = type === "application/json" ? response.json() : response.text();
    return { status: response.status, type, body: await waitFor(`the body of ${target}`, content) };
  }

  /** @param {string} output @param {string[]} cameras @param {object} more */
  async take(output, cameras, more = {}, token = this.token) {
    const body = { changes: { [output]: cameras }, patience_ms: 20_000, ...more };
    return (await this.call("/v1/takes", body, token)).body;
  }

  /** @param {string} name */
  async output(name) {
    const { outputs } = (await this.call("/v1/outputs")).body;
    return outputs.find((/** @type {{name: string}} */ output) => output.name === name);
  }

  /** A WebSocket, and all that it has been sent. @param {string} target */
  async open(target, token = this.token) {
    const headers = { authorization: `Bearer ${token}` };
    const socket = new WebSocket(this.url.replace("http", "ws") + target, { headers });
    this.#sockets.push(socket);
    /** @type {any[]} */
    const events = [];
    /** @type {{header: any, jpegs: Buffer}[]} */
    const instants = [];
    socket.on("message", (/** @type {Buffer} */ data, isBinary) => {
      const end = isBinary ? data.indexOf("\n") + 1 : data.length;
      const header = JSON.parse(data.subarray(0, end).toString());
      if (isBinary) instants.push({ header, jpegs: data.subarray(end) });
      else events.push(header);
    });
    await waitFor(`${target} to open`, once(socket, "open"));
    return {
      socket,
      events,
      instants,
      send: (/** @type {object} */ body) => socket.send(JSON.stringify(body)),
    };
  }

  /** @param {string} name @param {string} target */
  scrape(name, target = "/metrics") {
    return waitFor(`${target} of ${name}`, fetch(`http://${this.#metricsAddress(name)}${target}`));
  }

  /** The value of one series, or 0. @param {string} name @param {string} series */
  async metric(name, series) {
    const lines = (await (await this.scrape(name)).text()).split("\n");
    return Number(
      lines
        .find((line) => line.startsWith(`framelock_${series}`))
        ?.split(" ")
        .at(-1) ?? 0,
    );
  }

  /** @param {string} name */
  #metricsAddress(name) {
    return `${this.ip}:${9100 + [...this.roles.keys()].indexOf(name)}`;
  }
}
