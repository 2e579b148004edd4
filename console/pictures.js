/** @import {InstantHeader} from "./types.js" */
import { Socket } from "./socket.js";

/** @typedef {{frame: number, timecode: string, tiles: Map<string, ImageBitmap>}} Instant */

/** Decoding one instant may take longer than a period, so a few overlap. */
const MAX_DECODING = 3;

/**
 * The watched cameras' pictures, one whole instant at a time. They have a socket of their own, so that no
 * take or answer waits behind them.
 */
export class Pictures {
  /** The newest that has been decoded. @type {Instant | null} */
  instant = null;
  /** @type {string[]} */
  #cameras = [];
  /** @type {Socket | null} */
  #socket = null;
  /** @type {ArrayBuffer | null} */
  #waiting = null;
  #decoding = 0;
  #token;
  #onInstant;

  /** @param {string} token @param {() => void} onInstant */
  constructor(token, onInstant) {
    this.#token = token;
    this.#onInstant = onInstant;
  }

  /** @param {string[]} cameras */
  watch(cameras) {
    if (cameras.join() === this.#cameras.join()) return;
    this.#cameras = cameras;
    if (cameras.length === 0) {
      this.#socket?.close();
      this.#socket = null;
      this.#show(null);
      return;
    }
    const ask = () => this.#socket?.send({ type: "watch", cameras: this.#cameras });
    ask();
    this.#socket ??= new Socket("/v1/commands", this.#token, {
      open: ask,
      lost: () => this.#show(null),
      message: (data) => {
        if (typeof data === "string") return;
        this.#waiting = data;
        this.#decodeWaiting();
      },
    });
  }

  async #decodeWaiting() {
    const message = this.#waiting;
    if (!message || this.#decoding === MAX_DECODING) return;
    this.#waiting = null;
    ++this.#decoding;
    const instant = await decode(new Uint8Array(message));
    --this.#decoding;
    if (this.instant && instant.frame <= this.instant.frame) release(instant);
    else this.#show(instant);
    this.#decodeWaiting();
  }

  /** @param {Instant | null} instant */
  #show(instant) {
    if (this.instant) release(this.instant);
    this.instant = instant;
    this.#onInstant();
  }
}

/** @param {Instant} instant */
function release(instant) {
  for (const tile of instant.tiles.values()) tile.close();
}

/** A tile that is missing or cannot be decoded is left out. @param {Uint8Array<ArrayBuffer>} message */
async function decode(message) {
  let end = message.indexOf("\n".charCodeAt(0)) + 1;
  /** @type {InstantHeader} */
  const { frame, timecode, tiles } = JSON.parse(new TextDecoder().decode(message.subarray(0, end)));
  /** @type {Instant} */
  const instant = { frame, timecode, tiles: new Map() };
  await Promise.allSettled(
    tiles.map(async ({ camera, bytes }) => {
      const jpeg = message.subarray(end, (end += bytes));
      if (bytes > 0) instant.tiles.set(camera, await createImageBitmap(new Blob([jpeg])));
    }),
  );
  return instant;
}
