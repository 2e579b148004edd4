// Charts of paths, from the history that each node keeps.

/** @import {Desk} from "./desk.js" */
/** @import {History, Sample} from "./types.js" */
import { contextOf, make } from "./dom.js";

const [WIDTH, HEIGHT] = [300, 40];
const REFRESH_MS = 4000;
const FORGET_MS = 60_000;

export class Charts {
  #desk;
  /** By node and peer. `at` is when the history came, and it is null if none could be had. @type {Map<string, {askedAt: number, at: number, history?: History | null}>} */
  #links = new Map();
  #onChange;

  /** @param {Desk} desk @param {() => void} onChange */
  constructor(desk, onChange) {
    this.#desk = desk;
    this.#onChange = onChange;
  }

  /** One path as `node` has seen it, on the scale of all its paths to `peer`. @param {string} node @param {string} peer @param {number} path */
  draw(node, peer, path) {
    const { history, at } = this.#link(node, peer);
    if (history === undefined) return "";
    const canvas = make("canvas", { width: WIDTH, height: HEIGHT });
    const context = contextOf(canvas);
    context.fillStyle = "#3a404c";
    context.fillRect(0, 0, WIDTH, HEIGHT);
    if (!history) return canvas;
    const all = history.paths.flatMap(({ samples }) => samples);
    const topMs = 1.2 * Math.max(1, ...all.map((sample) => (sample ? sample[0] + sample[1] : 0)));
    // A history that is not being refreshed slides to the left, and leaves a gap.
    const age = Math.max(
      0,
      Math.floor((performance.now() - at - REFRESH_MS - history.step_ms) / history.step_ms),
    );
    const samples = history.paths.find((each) => each.path === path)?.samples ?? [];
    samples.forEach((sample, step) =>
      drawSample(context, WIDTH - samples.length + step - age, sample, topMs),
    );
    return canvas;
  }

  /** @param {string} node @param {string} peer */
  #link(node, peer) {
    const now = performance.now();
    const key = new URLSearchParams({ node, peer }).toString().replaceAll("+", "%20");
    const link = this.#links.get(key) ?? { askedAt: -Infinity, at: now };
    if (now - link.askedAt < REFRESH_MS) return link;
    for (const [other, { askedAt }] of this.#links) if (now - askedAt > FORGET_MS) this.#links.delete(other);
    const isFirst = link.history === undefined;
    link.askedAt = now;
    this.#links.set(key, link);
    this.#desk
      .get(`/v1/history?${key}`)
      .then(async (response) => {
        Object.assign(link, { history: await response.json(), at: performance.now() });
      })
      .catch(() => (link.history ??= null))
      .finally(() => isFirst && this.#onChange());
    return link;
  }
}

/** @param {CanvasRenderingContext2D} context @param {number} x @param {Sample} sample @param {number} topMs */
function drawSample(context, x, sample, topMs) {
  if (sample === null) return;
  /** @param {string} colour @param {number} from @param {number} share */
  const bar = (colour, from, share) => {
    context.fillStyle = colour;
    context.fillRect(x, HEIGHT * (1 - from - share), 1, HEIGHT * share);
  };
  bar(sample ? "#0c0e12" : "#7a161d", 0, 1);
  if (!sample) return;
  const [delayMs, jitterMs, loss] = sample;
  bar("#2b4f78", delayMs / topMs, jitterMs / topMs);
  bar("#5aa9ff", delayMs / topMs, 1.5 / HEIGHT);
  bar("#f5333f", 0, Math.sqrt(loss)); // So that 1% can be seen.
}
