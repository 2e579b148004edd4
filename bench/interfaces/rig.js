// A show of Kestrel's size or of ten times that, drawn from a seed, with every node a process on this machine.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { promisify } from "node:util";
import { PROGRAM, Show } from "../../tests/node/show.js";

/** @typedef {{name: string, outputs: string[], layers: number}} Production */

const WORDS = ["Wembley", "São Januário", "Parc des Princes", "Ullevi", "Allianz Arena Süd", "Köln", "Oval"];
const SIZES = {
  1: { venues: 8, cameras: 192, hubs: 3, routers: 9, productions: 5, outputs: 30 },
  10: { venues: 80, cameras: 2000, hubs: 12, routers: 80, productions: 50, outputs: 300 },
};

export class Rig extends Show {
  /** In the show file's order. @type {string[]} */
  cameras = [];
  /** @type {Production[]} */
  productions = [];
  /** Each acknowledged cut, as `frame output cameras`. @type {string[]} */
  acknowledged = [];
  /** The samples of each row of the table. @type {Map<string, number[]>} */
  figures = new Map();
  desk = "hub1/desk";
  #state;

  /** @param {1 | 10} times @param {number} seed */
  constructor(times, seed) {
    super();
    this.times = times;
    this.size = SIZES[times];
    this.#state = seed;
    fs.writeFileSync(this.file, this.#draw().join("\n") + "\n");
    this.succeed("secrets", this.file);
    this.token = this.addToken("engineer", "--production", "*", "--supervisor");
  }

  get outputs() {
    return this.productions.flatMap(({ outputs }) => outputs);
  }

  /** From 0 up to 1. */
  random() {
    this.#state = (Math.imul(this.#state, 1664525) + 1013904223) >>> 0;
    return this.#state / 2 ** 32;
  }

  /** The first few are far the likeliest. @template T @param {T[]} items */
  pick(items) {
    return items[Math.floor(items.length * this.random() ** 3)];
  }

  /** A take of one output, or of all of a production's. */
  choose(isSalvo = false) {
    const { name, outputs, layers } = this.pick(this.productions);
    const cameras = () => Array.from({ length: layers }, () => this.pick(this.cameras));
    const chosen = isSalvo ? outputs : [this.pick(outputs)];
    return { production: name, changes: Object.fromEntries(chosen.map((output) => [output, cameras()])) };
  }

  /** The as-run log is held to these at the end. @param {Record<string, string[]>} changes @param {any} answer */
  expectCut(changes, answer) {
    assert.equal(answer.result, "ack", JSON.stringify(answer));
    for (const [output, cameras] of Object.entries(changes))
      this.acknowledged.push(`${answer.frame} ${output} ${cameras}`);
  }

  /** @param {string} row @param {number} value */
  note(row, value) {
    this.figures.set(row, [...(this.figures.get(row) ?? []), value]);
  }

  /** @template T @param {string} row @param {() => Promise<T>} work */
  async time(row, work) {
    const began = performance.now();
    const result = await work();
    this.note(row, performance.now() - began);
    return result;
  }

  /** Runs `framelock` without holding up this process. @param {string[]} words */
  async command(...words) {
    const env = { ...process.env, FRAMELOCK_TOKEN: this.token };
    return (await promisify(execFile)(PROGRAM, words, { cwd: this.folder, env, maxBuffer: 2 ** 28 })).stdout;
  }

  async fillLogs() {
    await promisify(execFile)(path.join(path.dirname(PROGRAM), "bench/full_logs"), [this.file]);
  }

  /** @param {string} row @param {"VmRSS" | "VmHWM"} field */
  noteDeskMemory(row, field) {
    const status = fs.readFileSync(`/proc/${this.processes.get(this.desk)?.pid}/status`, "utf8");
    this.note(row, Number(new RegExp(`${field}:\\s*(\\d+)`).exec(status)?.[1]) / 1000);
  }

  /** Uneven shares that add up to `total`. @param {number} total @param {number} count @param {number} most */
  #share(total, count, most) {
    const shares = Array(count).fill(2);
    const weights = shares.map(() => 0.1 + this.random() ** 3);
    for (let left = total - 2 * count; left > 0;) {
      const at = Math.floor(count * this.random());
      if (shares[at] >= most || this.random() > weights[at]) continue;
      ++shares[at];
      --left;
    }
    return shares;
  }

  /** @param {string} role @param {string} name */
  #node(role, name) {
    this.roles.set(name, role);
    return `address = "${this.ip}:${12_000 + 10 * this.roles.size}"\nmetrics = "${this.ip}:${9099 + this.roles.size}"`;
  }

  #draw() {
    const { size, ip } = this;
    // Pictures cost more than all else, and no interface waits for them, so they are few and small.
    const lines = [`name = "bench"\n[video]\nfps = "25"\nmbps = 0.05\n[network]\npaths = 2\ndelay_ms = 5`];
    const hubs = Array.from({ length: size.hubs }, (_, at) => `hub${at + 1}`);
    hubs.forEach((hub, at) => {
      lines.push(`[[hub]]\nname = "${hub}"`);
      const routers = Math.ceil((size.routers - at) / size.hubs);
      for (let router = 1; router <= routers; ++router)
        lines.push(`[[hub.router]]\n${this.#node("router", `${hub}/r${router}`)}`);
      lines.push(`[[hub.receiver]]\n${this.#node("receiver", `${hub}/receiver`)}`);
      lines.push(`[[hub.desk]]\nlisten = "${ip}:${8080 + at}"\n${this.#node("desk", `${hub}/desk`)}`);
      if (at === 0)
        lines.push(`swp08 = { listen = "${ip}:2008", accept = "${ip}" }\ntally = { to = "${ip}:8900" }`);
    });
    this.#share(size.cameras, size.venues, 80).forEach((count, at) => {
      const venue = `${this.pick(WORDS)} ${at + 1}`;
      const cameras = Array.from(
        { length: count },
        (_, camera) => `${this.pick(["cam", "goal line ", "grúa"])}${camera + 1}`,
      );
      this.cameras.push(...cameras.map((camera) => `${venue}/${camera}`));
      lines.push(
        `[[venue]]\nname = "${venue}"\ncameras = ${JSON.stringify(cameras)}\n${this.#node("venue", venue)}`,
      );
      for (const hub of hubs)
        lines.push(
          `[[link]]\nbetween = ["${venue}", "${hub}"]\ndelay_ms = [${1 + Math.round(4 * this.random())}, 5]`,
        );
    });
    this.#share(size.outputs, size.productions, 16).forEach((count, at) => {
      const [name, layers] = [`feed ${at + 1}`, at % 5 === 4 ? 2 : 1];
      this.productions.push({
        name,
        layers,
        outputs: Array.from({ length: count }, (_, output) => `${name}/out${output + 1}`),
      });
      lines.push(
        `[[production]]\nname = "${name}"\nhub = "${hubs[at % hubs.length]}"\noutputs = ${count}\nlayers = ${layers}`,
      );
      lines.push(`survive = "${at % 5 === 0 ? "hub" : "router"}"`);
    });
    return lines;
  }
}

/** @param {number} count @param {(turn: number) => Promise<unknown>} work */
export async function repeat(count, work) {
  for (let turn = 0; turn < count; ++turn) await work(turn);
}
