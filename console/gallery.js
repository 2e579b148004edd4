// The director's page: it joins the desk, the pictures and the operator's keys.

/** @import {Desk} from "./desk.js" */
/** @import {Sound} from "./sound.js" */
import { frozenOn, isStopped, showAir, Troubles } from "./air.js";
import { BookingDialog } from "./booking.js";
import { ask, button, onDroppedPress, onPress, onSwitcherKey } from "./controls.js";
import { CutList } from "./cuts.js";
import { byId, make, oncePerRefresh, refill, setOptions, setText, styled } from "./dom.js";
import { Layout } from "./layout.js";
import { Levels } from "./levels.js";
import { Multiviewer } from "./multiviewer.js";
import { describeShot, splitName } from "./names.js";
import { listOutputs, pickOutput } from "./outputs.js";
import { Pages } from "./pages.js";
import { Pictures } from "./pictures.js";
import { Salvos } from "./salvos.js";
import { Stills } from "./stills.js";
import { programAt, Switcher } from "./switcher.js";

export class Gallery {
  #desk;
  #pictures;
  #pages;
  #cuts;
  #troubles;
  #levels;
  #booking;
  #salvos;
  #stills;
  #layout;
  /** What the page was last laid out for. @type {{show?: unknown, rows?: string, hasBeenLive?: boolean}} */
  #laidOut = {};
  #multiviewer = new Multiviewer((camera, direct, pressedAt) => this.#press(camera, direct, pressedAt));
  /** The frame that is on screen. @type {number | undefined} */
  #seen;
  drawSoon = oncePerRefresh(() => this.#draw());

  /** @param {Desk} desk @param {Sound} sound */
  constructor(desk, sound) {
    this.#desk = desk;
    this.#pictures = new Pictures(desk.token, this.drawSoon);
    this.switcher = new Switcher(desk);
    this.switcher.confirm = ask;
    this.#pages = new Pages(desk, this.switcher);
    this.#cuts = new CutList(desk, this.switcher);
    this.#troubles = new Troubles(desk);
    this.#levels = new Levels(desk, this.switcher, sound);
    this.#booking = new BookingDialog(desk, this.switcher);
    this.#salvos = new Salvos(this.switcher, this.#booking);
    this.#stills = new Stills(this.switcher);
    this.#layout = new Layout(desk, ({ label, isTile }) =>
      isTile
        ? this.switcher.refuseCamera(label, "the tiles have just moved")
        : this.switcher.refuseChoice(label, "what you pressed has just moved"),
    );

    const select = byId("production", HTMLSelectElement);
    select.onchange = () => this.switcher.chooseProduction(select.value);
    onPress(byId("take"), (event) => this.switcher.take(this.#seen, event.timeStamp));
    onDroppedPress((what, reason) => this.switcher.refuse(what, reason));
    onSwitcherKey((event) => this.#actionFor(event));
  }

  update() {
    const { show, shownOutputs } = this.#desk;
    // The rows and sound levels that a new show file adds come a moment after it.
    const rows = shownOutputs.map(({ heard }) => heard?.length ?? 0).join();
    const last = this.#laidOut;
    const hasNews = show !== last.show || rows !== last.rows || this.#pages.hasNews;
    this.#layout.follow(Boolean(last.hasBeenLive) && hasNews, () => this.#refresh());
    this.#laidOut = { show, rows, hasBeenLive: last.hasBeenLive || this.switcher.output?.live };
  }

  #refresh() {
    this.#cuts.update();
    this.switcher.followShow();
    this.switcher.followLocks();
    this.switcher.followBookings();
    this.switcher.keepPreviews();
    this.#pages.update();
    const { production, output, cameras: offered } = this.switcher;
    const { cameras } = this.#pages;
    const names = this.#desk.show?.productions.map(({ name }) => name) ?? [];
    setOptions(byId("production", HTMLSelectElement), names, production?.name ?? "");
    listOutputs(this.switcher);
    this.#levels.update();
    this.#booking.update();
    this.#salvos.update();
    this.#stills.update(this.#desk.show?.stills ?? []);
    this.#troubles.update(this.switcher.chosen.production, this.switcher.outputs);
    this.#describeOutput();
    this.#describeTake();
    this.#multiviewer.arrange(
      cameras,
      cameras.filter((camera) => !offered.includes(camera)),
      this.#desk.show?.cameras ?? [],
    );

    const monitored = output
      ? [output.program, programAt(output, this.#desk.frame), this.switcher.previewOf(output)]
      : [];
    // An output may still name a camera that has left the show, and the desk would refuse the whole list.
    const wanted = [...new Set([...cameras, ...monitored.flat().sort()])].filter((camera) =>
      offered.includes(camera),
    );
    this.#pictures.watch(byId("gallery").hidden || document.hidden ? [] : wanted);
    this.drawSoon();
  }

  /** @param {string} camera @param {boolean} direct @param {number} pressedAt */
  #press(camera, direct, pressedAt) {
    if (!this.switcher.cameras.includes(camera))
      this.switcher.refuseCamera("that tile", "its camera is not in this production", direct);
    else if (this.#pages.hasShifted) this.switcher.refuseCamera(camera, "the tiles have just moved", direct);
    else this.switcher.press(camera, this.#seen, direct, pressedAt);
  }

  #draw() {
    const instant = this.#pictures.next(this.#desk);
    const { output, outputs } = this.switcher;
    this.#seen = instant?.frame;
    const tally = {
      program: output ? programAt(output, this.#seen) : [],
      preview: output ? this.switcher.previewOf(output, this.#seen) : [],
      elsewhere: outputs.flatMap((other) => programAt(other, this.#seen)),
    };
    this.#multiviewer.draw(instant, tally, output && isStopped(output) ? frozenOn(output) : undefined);
    this.#levels.draw();
  }

  #describeOutput() {
    const { layer, layers, output, mayCut } = this.switcher;
    setText("holder", output?.locked_by ? `Locked by ${output.locked_by}` : "");
    showAir(byId("air"), output);
    const other = output ? this.switcher.otherPreviewOf(output) : [];
    refill(byId("other-preview"), [output?.name, output?.previewed_by, other, mayCut], () =>
      output && other.length > 0
        ? [
            `${output.previewed_by} has lined up ${describeShot(other)}`,
            button("Use", () => this.switcher.lineUp(output.name, other), { disabled: !mayCut }),
          ]
        : [],
    );
    refill(byId("layers"), [layers, layer], () =>
      Array.from({ length: layers > 1 ? layers : 0 }, (_, at) =>
        button(`Layer ${at + 1}`, () => this.switcher.chooseLayer(at), { ariaPressed: String(at === layer) }),
      ),
    );
  }

  #describeTake() {
    const { production, output, chosen, salvo, mayCut, hasLostOutput: isGone } = this.switcher;
    const [within, own] = splitName(chosen.output);
    refill(byId("output-name"), [chosen.output, isGone], () =>
      own
        ? [make("small", {}, `${within}/`), own, styled("warning", isGone ? " has left the show" : "")]
        : [],
    );
    setText("take", salvo.size > 0 ? `Salvo of ${salvo.size}` : "Take");
    byId("take", HTMLButtonElement).disabled = !mayCut || !output;
    if (!production || !this.#desk.show) return;
    const { hub } = this.#desk.show;
    const { lineMs } = this.#pictures;
    const neededMs = this.#desk.onSightDelayMs(production, hub) + lineMs;
    const place = lineMs > 0 ? `${hub} and your line of ${lineMs} ms` : hub;
    setText(
      "sight",
      `Delay ${production.delay_ms} ms. From ${place}, cutting on the frame you see needs ${neededMs} ms.`,
    );
    byId("sight").classList.toggle("warning", production.delay_ms < neededMs);
  }

  /** @param {KeyboardEvent} event @returns {(() => unknown) | undefined} */
  #actionFor({ code, key, shiftKey, timeStamp }) {
    const switcher = this.switcher;
    const { output, outputs } = switcher;
    const { cameras } = this.#pages;
    /** @param {number} place @param {boolean} direct */
    const press = (place, direct) =>
      cameras[place]
        ? this.#press(cameras[place], direct, timeStamp)
        : switcher.refuseCamera(`camera ${place + 1}`, "this page has no such tile", direct);
    const digit = /^(?:Digit|Numpad)(\d)$/.exec(code);
    // Where the slash is a shifted digit, as on a Spanish keyboard, it must not cut.
    if (digit && key !== "/") return () => press((Number(digit[1]) + 9) % 10, shiftKey);

    const previewed = output ? cameras.indexOf(switcher.previewOf(output)[switcher.layer]) : -1;
    /** @param {number} step */
    const stepOutput = (step) =>
      pickOutput(switcher, outputs[output ? outputs.indexOf(output) + step : 0]?.name);
    /** Arrows pass over the tiles that have no camera, and stop at the last. @param {number} step */
    const stepCamera = (step) => {
      const offered = cameras.filter((camera) => switcher.cameras.includes(camera));
      const next = offered[Math.max(offered.indexOf(cameras[previewed]) + step, 0)];
      if (next) press(cameras.indexOf(next), false);
      else if (this.#pages.hasShifted) switcher.refuseCamera("the next camera", "the tiles have just moved");
    };
    return {
      " ": () => switcher.take(this.#seen, timeStamp),
      enter: () => switcher.take(this.#seen, timeStamp),
      arrowleft: () => stepCamera(-1),
      arrowright: () => stepCamera(1),
      arrowup: () => stepOutput(-1),
      arrowdown: () => stepOutput(1),
      pageup: () => this.#pages.turn(-1),
      pagedown: () => this.#pages.turn(1),
      "/": () => byId("search", HTMLInputElement).focus(),
      backspace: () => this.#cuts.dismiss(),
      s: () => output && switcher.toggleSalvo(output),
      b: () => this.#booking.openForPreview(),
      n: () => this.#salvos.open(),
      escape: () => switcher.emptySalvo(),
      l: () => output && switcher.toggleLock(output),
      y: () => output && switcher.chooseLayer((switcher.layer + 1) % switcher.layers),
    }[key.toLowerCase()];
  }
}
