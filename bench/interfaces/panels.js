// SW-P-08 and TSL tally.
import assert from "node:assert/strict";
import dgram from "node:dgram";
import { once } from "node:events";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { framed } from "../../tests/node/swp08.js";
import { repeat } from "./rig.js";

/** @import {Rig} from "./rig.js" */

/** @param {number} number */
const word = (number) => [number >> 8, number & 0xff];

/** @param {Rig} rig */
export async function swp08(rig) {
  const socket = net.connect({ host: rig.ip, port: 2008, localAddress: rig.ip, noDelay: true });
  let heard = "";
  socket.on("data", (bytes) => (heard += bytes.toString("latin1")));
  await once(socket, "connect");
  const messages = () =>
    // eslint-disable-next-line no-control-regex
    [...heard.matchAll(/\x10\x02((?:[^\x10]|\x10\x10)*)\x10\x03/g)].map(([, body]) =>
      Buffer.from(body.replaceAll("\x10\x10", "\x10"), "latin1").subarray(0, -2),
    );
  /**
   * Times a request until the replies of one kind hold `total` items, and gives those replies.
   * @param {string} row @param {number[]} request @param {(reply: Buffer) => number} itemsIn @param {number} total
   */
  const ask = (row, request, itemsIn, total) =>
    rig.time(row, async () => {
      heard = "";
      socket.write(Buffer.from(framed(...request), "hex"));
      const signal = AbortSignal.timeout(20_000);
      while (messages().reduce((sum, reply) => sum + itemsIn(reply), 0) < total)
        await once(socket, "data", { signal });
      return messages().filter(itemsIn);
    });

  await repeat(10, async () => {
    await sleep(40 * rig.random());
    const [[output, [camera]]] = Object.entries(rig.choose().changes);
    const [destination, source] = [rig.outputs.indexOf(output), rig.cameras.indexOf(camera)];
    const point = [0, 0, ...word(destination), ...word(source)];
    await ask(
      "SW-P-08 connect",
      [0x82, ...point],
      (reply) => Number(reply.equals(Buffer.from([0x84, ...point]))),
      1,
    );
    const dump = await ask(
      "SW-P-08 tally dump",
      [0x95, 0, 0],
      (reply) => (reply[0] === 0x97 ? reply[3] : 0),
      rig.size.outputs,
    );
    assert.equal(Buffer.concat(dump.map((reply) => reply.subarray(6))).readUInt16BE(2 * destination), source);
    const names = await ask(
      "SW-P-08 source names",
      [0xe4, 0, 0, 2],
      (reply) => (reply[0] === 0xea ? reply[6] : 0),
      rig.cameras.length,
    );
    const label = Buffer.concat(names.map((reply) => reply.subarray(7))).toString(
      "latin1",
      12 * source,
      12 * source + 12,
    );
    assert.equal(/\d+$/.exec(label.trim())?.[0], /\d+$/.exec(camera)?.[0]);
  });
  socket.destroy();
}

/** @param {Rig} rig */
export async function tally(rig) {
  const RED = 1;
  /** @type {Map<number, number>} */
  const lamps = new Map();
  const socket = dgram.createSocket("udp4").bind(8900, rig.ip);
  socket.on("message", (bytes) => lamps.set(bytes.readUInt16LE(6), bytes.readUInt16LE(8) & 3));
  const until = async (/** @type {() => boolean} */ holds) => {
    const signal = AbortSignal.timeout(20_000);
    while (!holds()) await once(socket, "message", { signal });
  };
  await rig.time("tally: every lamp once", () => until(() => lamps.size === rig.cameras.length));
  await repeat(10, async () => {
    await sleep(40 * rig.random());
    const dark = rig.pick([...lamps.keys()].filter((index) => lamps.get(index) === 0));
    const changes = { [rig.pick(rig.productions[0].outputs)]: [rig.cameras[dark]] };
    const lit = rig.time("tally: take to red lamp", () => until(() => lamps.get(dark) === RED));
    rig.expectCut(changes, (await rig.call("/v1/takes", { changes })).body);
    await lit;
  });
  socket.close();
}
