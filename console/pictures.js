/** @import {InstantHeader} from "./types.js" */
import { Socket, STALE_AFTER_MS } from "./socket.js";

/** @typedef {{frame: number, timecode: string, tiles: Map<string, VideoFrame>}} Instant */
/** @typedef {{header: InstantHeader, files: Uint8Array<ArrayBuffer>}} Message */

/** Decoding one instant may take longer than a period, so two overlap. */
const MAX_DECODING = 2;
/** When two are ready within one refresh of the screen, the second waits for the next. A third displaces one. */
const MAX_READY = 2;

/**
 * The watched cameras' pictures, one whole instant at a time. They have a socket of their own, so that no
 * take or answer waits behind them.
 */
export class Pictures {
  /** What this page's line adds to the way from a picture to its take, there and back. */
  lineMs = 0;
  /** @type {string[]} */
  #cameras = [];
  /** @type {Socket | null} */
  #socket = null;
  /** The newest message that is not being decoded yet. @type {Message | null} */
  #waiting = null;
  #decoding = 0;
  /** @type {Promise<unknown>} */
  #lastDecoding = Promise.resolve();
  /** @type {Instant[]} */
  #ready = [];
  /** @type {Instant | undefined} */
  #shown;
  #token;
  #onReady;

  /** @param {string} token @param {() => void} onReady */
  constructor(token, onReady) {
    this.#token = token;
    this.#onReady = onReady;
  }

  /** @param {string[]} cameras */
  watch(cameras) {
    if (cameras.join() === this.#cameras.join()) return;
    this.#cameras = cameras;
    if (cameras.length === 0) {
      this.#socket?.close();
      this.#socket = null;
      return;
    }
    const ask = () => this.#socket?.send({ type: "watch", cameras: this.#cameras, paced: true });
    ask();
    this.#socket ??= new Socket("/v1/commands", this.#token, {
      open: ask,
      message: (data) => {
        if (typeof data === "string") return;
        const bytes = new Uint8Array(data);
        const end = bytes.indexOf("\n".charCodeAt(0)) + 1;
        /** @type {InstantHeader} */
        const header = JSON.parse(new TextDecoder().decode(bytes.subarray(0, end)));
        // By these the desk fits the pictures to the line.
        this.#socket?.send({ type: "got", frame: header.frame });
        this.lineMs = header.line_ms ?? 0;
        this.#waiting = { header, files: bytes.subarray(end) };
        this.#decodeWaiting();
      },
    });
  }

  /**
   * The instant to draw at this refresh of the screen. It lasts until the next call. An old one is not given.
   * @param {{frame: number, periodMs: number}} clock
   */
  next({ frame, periodMs }) {
    if (this.#ready.length > 0) {
      release(this.#shown);
      this.#shown = this.#ready.shift();
    }
    if (this.#ready.length > 0) this.#onReady();
    const ageMs = (frame - (this.#shown?.frame ?? NaN)) * periodMs;
    return Math.abs(ageMs) < STALE_AFTER_MS ? this.#shown : undefined;
  }

  async #decodeWaiting() {
    const message = this.#waiting;
    if (!message || this.#decoding === MAX_DECODING) return;
    this.#waiting = null;
    ++this.#decoding;
    const decoding = decode(message);
    const inOrder = this.#lastDecoding.then(() => decoding);
    this.#lastDecoding = inOrder;
    if (this.#ready.push(await inOrder) > MAX_READY) release(this.#ready.shift());
    --this.#decoding;
    this.#onReady();
    this.#decodeWaiting();
  }
}

/** @param {Instant | undefined} instant */
function release(instant) {
  for (const tile of instant?.tiles.values() ?? []) tile.close();
}

/** A tile that is missing or cannot be decoded is left out. @param {Message} message */
async function decode({ header: { frame, timecode, tiles }, files }) {
  let end = 0;
  /** @type {Instant} */
  const instant = { frame, timecode, tiles: new Map() };
  await Promise.allSettled(
    tiles.map(async ({ camera, bytes }) => {
      if (bytes === 0) return;
      // Not createImageBitmap, whose Blobs each cost a trip to another of the browser's processes.
      const decoder = new ImageDecoder({ type: "image/jpeg", data: files.subarray(end, (end += bytes)) });
      instant.tiles.set(camera, (await decoder.decode().finally(() => decoder.close())).image);
    }),
  );
  return instant;
}
