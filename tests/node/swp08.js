import assert from "node:assert/strict";
import { once } from "node:events";
import net from "node:net";

/** One SW-P-08 message, in hex. @param {number[]} data */
export function framed(...data) {
  const counted = [...data, data.length];
  const body = [...counted, -counted.reduce((sum, byte) => sum + byte) & 0xff];
  const doubled = body.flatMap((byte) => (byte === 0x10 ? [byte, byte] : [byte]));
  return Buffer.from([0x10, 0x02, ...doubled, 0x10, 0x03]).toString("hex");
}

/** The data of each message in a stream. @param {string} hex */
export function unframed(hex) {
  const bytes = Buffer.from(hex, "hex");
  const messages = [];
  /** @type {number[]} */
  let body = [];
  for (let at = 0; at < bytes.length; ++at) {
    if (bytes[at] !== 0x10 || bytes[++at] === 0x10) body.push(bytes[at]);
    else if (bytes[at] === 0x02) body = [];
    else if (bytes[at] === 0x03) messages.push(Buffer.from(body.slice(0, -2)));
  }
  return messages;
}

export class Panel {
  heard = "";
  socket;

  /** @param {string} host */
  constructor(host, localAddress = host) {
    this.socket = net.connect({ host, port: 2008, localAddress, noDelay: true });
    this.socket.on("data", (bytes) => (this.heard += bytes.toString("hex")));
  }

  /** @param {string} hex */
  send(hex) {
    this.socket.write(Buffer.from(hex, "hex"));
  }

  /** Waits for each of these, in any order, and forgets all that it has heard. @param {string[]} messages */
  async expect(...messages) {
    const signal = AbortSignal.timeout(60_000);
    while (!messages.every((hex) => this.heard.includes(hex))) {
      await once(this.socket, "data", { signal }).catch((error) =>
        assert.fail(`a panel waited for ${messages.join(" and ")}, and heard "${this.heard}": ${error}`),
      );
    }
    this.heard = "";
  }
}
