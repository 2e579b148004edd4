/** @import {Path} from "./types.js" */
import { contextOf, make, styled } from "./dom.js";

export const HISTORY_MS = 180_000;
const [WIDTH, HEIGHT] = [240, 40];

/** @typedef {Path & {at: number}} Sample */

/** @param {Sample[]} samples @param {number} topMs */
function draw(samples, topMs) {
  const canvas = make("canvas", { width: WIDTH, height: HEIGHT });
  const context = contextOf(canvas);
  /** @param {string} colour @param {number} x @param {number} from @param {number} share */
  const bar = (colour, x, from, share) => {
    context.fillStyle = colour;
    context.fillRect(x, HEIGHT * (1 - from - share), WIDTH, HEIGHT * share);
  };
  bar("#0c0e12", 0, 0, 1);
  // Each sample is drawn to the right edge, and the next one covers what is not its own.
  for (const { at, up, delay_ms: delayMs, jitter_ms: jitterMs, loss } of samples) {
    const x = Math.floor((WIDTH - 2) * (1 - (performance.now() - at) / HISTORY_MS));
    bar(up ? "#0c0e12" : "#7a161d", x, 0, 1);
    if (!up) continue;
    bar("#2b4f78", x, delayMs / topMs, jitterMs / topMs);
    bar("#5aa9ff", x, delayMs / topMs, 1.5 / HEIGHT);
    bar("#f5333f", x, 0, Math.sqrt(loss)); // So that 1% can be seen.
  }
  return canvas;
}

/**
 * One path over time, with its newest figures. Hundreds of canvases would freeze the page, so one that is out of
 * sight only keeps its place.
 * @param {Sample[]} samples @param {number} topMs @param {boolean} isInSight
 */
export function pathChart(samples, topMs, isInSight) {
  const chart = make("div", {}, isInSight ? draw(samples, topMs) : "");
  Object.assign(chart.style, { width: `${WIDTH}px`, height: `${HEIGHT}px` });
  const now = samples[samples.length - 1];
  const [delay, jitter, loss] = [now.delay_ms, now.jitter_ms, now.loss * 100].map((value) =>
    value.toFixed(1),
  );
  const figures = `${delay} + ${jitter} ms, ${loss}% lost`;
  return make("div", {}, chart, now.up ? styled("note", figures) : styled("bad", "down"));
}
