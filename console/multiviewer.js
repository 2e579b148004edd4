/** @import {Instant} from "./pictures.js" */
import { greyed, onPress } from "./controls.js";
import { byId, contextOf, make, refill, setText } from "./dom.js";
import { isStill, nameCamera, splitName } from "./names.js";
import { isGone } from "./personal.js";

const MISSING = "ImageDecoder" in window ? "MISSING" : "BROWSER TOO OLD";

/** What each canvas holds. @type {WeakMap<HTMLCanvasElement, string>} */
const painted = new WeakMap();

/** Draws one instant on every tile and monitor, in one go. */
export class Multiviewer {
  /** @type {Map<string, {button: HTMLElement, canvas: HTMLCanvasElement}>} */
  #tiles = new Map();
  #onPress;

  /** @param {(camera: string, direct: boolean, pressedAt: number) => void} onPress */
  constructor(onPress) {
    this.#onPress = onPress;
  }

  /**
   * A camera that the production cannot have keeps its place, so that the others keep their keys.
   * @param {string[]} cameras
   * @param {string[]} absent
   * @param {{name: string, late_ms?: number}[]} all The show's cameras.
   */
  arrange(cameras, absent, all) {
    const late = Object.fromEntries(
      all.filter(({ late_ms }) => late_ms).map(({ name, late_ms }) => [name, late_ms]),
    );
    const grid = byId("tiles");
    refill(grid, [cameras, absent, late], () => {
      this.#tiles = new Map(
        cameras.map((camera, place) => [camera, this.#makeTile(camera, place, absent.includes(camera))]),
      );
      for (const [camera, { button }] of this.#tiles)
        if (late[camera])
          button
            .querySelector(".caption kbd")
            ?.before(make("small", { className: "warning" }, `${late[camera]} ms LATE`));
      grid.classList.toggle(
        "one-venue",
        new Set(cameras.map((camera) => splitName(camera)[0])).size === 1 && cameras.length > 12,
      );
      grid.style.setProperty("--columns", String(Math.ceil(Math.sqrt(cameras.length * 1.5))));
      return [...this.#tiles.values()].map(({ button }) => button);
    });
  }

  /**
   * @param {Instant | undefined} instant
   * @param {{program: string[], preview: string[], elsewhere: string[]}} tally
   * @param {string[]} [stoppedOn] If viewers get no moving picture, the cameras that they last saw.
   */
  draw(instant, tally, stoppedOn) {
    for (const [camera, { button, canvas }] of this.#tiles) {
      paint(canvas, instant, [camera]);
      const isProgram = tally.program.includes(camera);
      button.classList.toggle("missing", !instant?.tiles.has(camera));
      button.classList.toggle("program", isProgram);
      button.classList.toggle("preview", tally.preview.includes(camera));
      button.classList.toggle("elsewhere", !isProgram && tally.elsewhere.includes(camera));
    }
    for (const bus of /** @type {const} */ (["program", "preview"])) {
      const stopped = bus === "program" ? stoppedOn : undefined;
      const cameras = stopped ?? tally[bus];
      paint(byId(`${bus}-monitor`, HTMLCanvasElement), instant, stopped ? [] : cameras);
      refill(byId(`${bus}-name`), cameras, () =>
        cameras.map(cameras.length > 1 ? layerCaption : soleCaption),
      );
    }
    setText("timecode", instant?.timecode ?? "--:--:--:--");
    byId("timecode").dataset.frame = String(instant?.frame ?? "");
  }

  /** @param {string} camera @param {number} place @param {boolean} isGreyed */
  #makeTile(camera, place, isGreyed) {
    const canvas = make("canvas", { width: 320, height: 180 });
    const key = make("kbd", {}, place < 10 ? String((place + 1) % 10) : "");
    const button = make(
      "button",
      {
        className: isGone(camera) ? "tile gone" : "tile",
        ariaLabel: camera,
        tabIndex: -1,
        ...greyed(isGreyed),
      },
      canvas,
      make(
        "div",
        { className: "caption" },
        make("span", {}, ...(isGone(camera) ? [] : caption(camera))),
        key,
      ),
    );
    onPress(button, (event) => this.#onPress(camera, event.shiftKey, event.timeStamp));
    return { button, canvas };
  }
}

/** The camera's own name comes first, since it is what tells a venue's tiles apart. @param {string} camera */
function caption(camera) {
  const [venue, own = ""] = splitName(camera);
  return [own, " ", make("small", {}, venue)];
}

/** @param {string} camera */
const soleCaption = (camera) => make("span", {}, ...caption(camera));

/** It keeps to two lines, or long names would leave the picture no room. @param {string} camera */
const layerCaption = (camera) => make("span", { className: "layer" }, ...nameCamera(camera));

/**
 * Layers stand side by side. An old picture is never left in the place of a missing one.
 * @param {HTMLCanvasElement} canvas
 * @param {Instant | undefined} instant
 * @param {string[]} cameras
 * @param {string} missing What to say of a camera that the instant lacks.
 */
export function paint(canvas, instant, cameras, missing = MISSING) {
  const contents = [instant?.frame, ...cameras].join();
  if (painted.get(canvas) === contents) return;
  painted.set(canvas, contents);
  const context = contextOf(canvas);
  const columns = Math.ceil(Math.sqrt(cameras.length));
  const [width, height] = [canvas.width / columns, canvas.height / columns];
  const top = (canvas.height - height * Math.ceil(cameras.length / columns)) / 2;
  if (cameras.length !== 1) context.clearRect(0, 0, canvas.width, canvas.height);
  cameras.forEach((camera, layer) => {
    const [x, y] = [(layer % columns) * width, top + Math.floor(layer / columns) * height];
    const tile = instant?.tiles.get(camera);
    if (tile) return context.drawImage(tile, x, y, width, height);
    Object.assign(context, {
      fillStyle: "#1b1608",
      textAlign: "center",
      font: `bold ${height / 7}px sans-serif`,
    });
    context.fillRect(x, y, width, height);
    context.fillStyle = "#ffb02e";
    // The routers make a still, and no venue has a proxy of it.
    const excuse = isStill(camera) ? "STILL" : instant ? missing : "NO PICTURE";
    context.fillText(excuse, x + width / 2, y + height * 0.55);
  });
}
