// Every output that the token sees, as its viewers get it.

/** @import {Desk} from "./desk.js" */
/** @import {Instant} from "./pictures.js" */
/** @import {Sound} from "./sound.js" */
/** @import {Output} from "./types.js" */
import { frozenOn, isStopped, showAir } from "./air.js";
import { byId, make, oncePerRefresh, refill } from "./dom.js";
import { Meter } from "./meter.js";
import { paint } from "./multiviewer.js";
import { nameLayers, oneLine, splitName } from "./names.js";
import { Pictures } from "./pictures.js";
import { programAt } from "./switcher.js";

/** The desk's limit for a socket. */
const MOST_CAMERAS = 64;
const AHEAD_MS = 1000;

export class Wall {
  /** @type {Map<string, Monitor>} */
  #monitors = new Map();
  /** Only these cost pictures and meters. @type {Output[]} */
  inSight = [];
  drawSoon = oncePerRefresh(() => this.#draw());
  #desk;
  #sound;
  #pictures;

  /** @param {Desk} desk @param {Sound} sound */
  constructor(desk, sound) {
    this.#desk = desk;
    this.#sound = sound;
    this.#pictures = new Pictures(desk.token, this.drawSoon);
  }

  update() {
    const isShown = !byId("wall").hidden && !document.hidden;
    const outputs = isShown ? this.#desk.shownOutputs : [];
    if (isShown) this.#arrange(outputs);
    for (const output of outputs) this.#monitors.get(output.name)?.describe(output, this.#desk.connected);
    this.inSight = outputs.filter(({ name }) => this.#monitors.get(name)?.isInSight);

    // What may be cut to next is watched too, so that its picture is there at the cut.
    const { frame, periodMs, show } = this.#desk;
    const wanted = new Set([
      ...this.inSight.flatMap((output) => [...output.program, ...programAt(output, frame)]),
      ...this.inSight.flatMap((output) => [
        ...programAt(output, frame + AHEAD_MS / periodMs),
        ...output.preview,
      ]),
    ]);
    const cameras = new Set(isShown ? show?.cameras.map(({ name }) => name) : []);
    const watched = [...wanted].flatMap((name) => (name && cameras.has(name) ? name : []));
    this.#pictures.watch(watched.slice(0, MOST_CAMERAS).sort());
    if (isShown) this.drawSoon();
  }

  /** @param {Output[]} outputs */
  #arrange(outputs) {
    const grid = byId("wall");
    const levels = outputs.map(
      ({ name }) => /** @type {const} */ ([name, this.#sound.levelsOf(name).length]),
    );
    refill(grid, levels, () => {
      this.#monitors = new Map(levels.map(([name]) => [name, new Monitor(this.#sound, name)]));
      grid.style.setProperty("--columns", String(Math.ceil(Math.sqrt(outputs.length * 1.2))));
      return [...this.#monitors.values()].map(({ element }) => element);
    });
  }

  #draw() {
    const instant = this.#pictures.next(this.#desk);
    for (const output of this.inSight) this.#monitors.get(output.name)?.draw(output, instant);
  }
}

/** One output's place on the wall. It keeps its size whatever it says, so that no meter moves under a finger. */
class Monitor {
  #canvas = make("canvas", { width: 320, height: 180 });
  #air = make("div", { className: "air" });
  #mark = make("mark");
  #source = make("p", { className: "note" });
  #meters;

  /** @param {Sound} sound @param {string} name */
  constructor(sound, name) {
    const [production, own] = splitName(name);
    this.#meters = sound.levelsOf(name).map((_, place) => new Meter(sound, name, place + 1));
    this.element = make(
      "figure",
      { ariaLabel: name },
      make("p", {}, make("b", {}, oneLine(own)), make("small", { title: production }, production)),
      make("div", { className: "picture" }, this.#canvas, this.#air, this.#mark),
      this.#source,
      make("menu", {}, ...this.#meters.map(({ element }) => element)),
    );
  }

  get isInSight() {
    const { top, bottom } = this.element.getBoundingClientRect();
    return bottom > 0 && top < innerHeight;
  }

  /** @param {Output} output @param {boolean} isConnected */
  describe(output, isConnected) {
    showAir(this.#air, output);
    this.element.dataset.air = (isConnected && output.air?.state) || "unknown";
    const lost = output.lost.filter(Boolean).join(" + ");
    const mark = isConnected && output.live ? lost && `FALLBACK for ${lost}` : "NOT LIVE";
    refill(this.#mark, mark, () => (mark ? [mark] : []));
  }

  /** @param {Output} output @param {Instant | undefined} instant */
  draw(output, instant) {
    const cameras = isStopped(output) ? frozenOn(output) : programAt(output, instant?.frame);
    // Viewers may well have the picture: a proxy takes a moment to come after a cut.
    paint(this.#canvas, instant, isStopped(output) ? [] : cameras, "NO PROXY");
    refill(this.#source, cameras, () => nameLayers(cameras));
    for (const meter of this.#meters) meter.draw();
  }
}
