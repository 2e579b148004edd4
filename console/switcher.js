/** @import {Desk} from "./desk.js" */
/** @import {Answer, Changes, Cut, Cuts, Output, Production, Salvo, Shot, Show} from "./types.js" */
import { describe, describeSound } from "./names.js";
import { Previews } from "./previews.js";

/** The desk's patience with a take. */
const PATIENCE_MS = 1000;

/**
 * One operator's choices, and the commands that follow from them. It knows nothing of the page. Only the
 * operator changes a choice: when what was chosen leaves the show, nothing takes its place.
 */
export class Switcher {
  /** Outputs that the next take cuts together. @type {Set<string>} */
  salvo = new Set();
  /** @type {(what: string, answer: Answer, take?: {changes: Changes, seen?: number}) => void} */
  onAnswer = () => {};
  /** @type {(question: string) => Promise<boolean>} */
  confirm = async () => false;

  /** Each tab has its own, which outlasts a reload. */
  #chosen = { production: "", output: "", layer: 0, page: "" };
  #previews = new Previews();
  /** @type {Show | null} */
  #followed = null;
  /** @type {{production?: Production, cameras: string[]}} */
  #offered = { cameras: [] };
  #desk;

  /** @param {Desk} desk */
  constructor(desk) {
    this.#desk = desk;
    Object.assign(this.#chosen, JSON.parse(sessionStorage.getItem("chosen") ?? "{}"));
  }

  /** The names, whether or not the show still has them. */
  get chosen() {
    return { ...this.#chosen };
  }

  get production() {
    return this.#desk.show?.productions.find(({ name }) => name === this.#chosen.production);
  }

  get outputs() {
    return (this.production?.outputs ?? []).flatMap(({ name }) => this.#desk.outputs.get(name) ?? []);
  }

  get output() {
    return this.outputs.find(({ name }) => name === this.#chosen.output);
  }

  /** The layer that the next press of a camera is for. */
  get layer() {
    return this.output?.program.length === 1 ? 0 : this.#chosen.layer;
  }

  get isLive() {
    return this.#desk.connected && Boolean(this.#desk.productions.get(this.#chosen.production)?.live);
  }

  get mayCut() {
    return this.#isGranted(this.#chosen.production);
  }

  /** Those that the production may cut to. */
  get cameras() {
    const { production } = this;
    if (production !== this.#offered.production) {
      const cameras =
        this.#desk.show?.cameras.filter(({ venue }) => production?.venues.includes(venue)) ?? [];
      this.#offered = { production, cameras: cameras.map(({ name }) => name) };
    }
    return this.#offered.cameras;
  }

  /** Makes a new tab's first choice, and drops previews that the show no longer allows. */
  followShow() {
    const { show } = this.#desk;
    if (!show || show === this.#followed) return;
    this.#followed = show;
    const first = show.productions.find(({ name }) => this.#isGranted(name)) ?? show.productions.at(0);
    if (first && !this.#chosen.production) this.chooseProduction(first.name);
    const outputs = show.productions.flatMap(({ outputs }) => outputs);
    this.#previews.drop(
      (output, { shot }) =>
        outputs.find(({ name }) => name === output)?.layers !== shot.length ||
        shot.some((camera) => camera && !show.cameras.some(({ name }) => name === camera)),
    );
  }

  /** A preview that the schedule has, and a take from this tab would not air. @param {Output} output */
  otherPreviewOf(output) {
    const own = this.#previews.shotOf(output.name);
    const isOwn =
      output.previewed_by === this.#desk.grant?.operator || String(own) === String(output.preview);
    return own && isOwn ? [] : output.preview;
  }

  /** Makes that preview this tab's own. @param {string} output @param {Shot} shot */
  adopt(output, shot) {
    this.#preview({ [output]: this.#previews.choose(output, shot) });
  }

  /** What a take would make of an output. Empty if nothing is lined up. @param {Output} output */
  previewOf(output, seen = -Infinity) {
    const program = programAt(output, seen);
    return this.#previews.shotOf(output.name)?.map((camera, layer) => camera ?? program[layer]) ?? [];
  }

  /** @param {string} production */
  chooseProduction(production) {
    this.salvo.clear();
    this.#choose({ production, page: "" });
    this.chooseOutput(this.production?.outputs.at(0)?.name ?? "");
  }

  /** @param {string} output */
  chooseOutput(output) {
    if (output !== this.#chosen.output) this.#choose({ output, layer: 0 });
  }

  /** What a take on another layer left on preview is not part of this layer's shot. @param {number} layer */
  chooseLayer(layer) {
    if (layer === this.layer) return;
    this.#choose({ layer });
    const { output } = this;
    if (!output || !this.#previews.shotOf(output.name)) return;
    this.#previews.drop((name, { isChosen }) => name === output.name && !isChosen);
    const isStillLit =
      !this.#previews.shotOf(output.name) && output.previewed_by === this.#desk.grant?.operator;
    if (isStillLit) this.#preview({ [output.name]: [] });
  }

  /** @param {string} page */
  choosePage(page) {
    this.#choose({ page });
  }

  /**
   * @param {string} camera
   * @param {number | undefined} seen
   * @param {boolean} direct Skips the preview.
   * @param {number} pressedAt
   */
  press(camera, seen, direct, pressedAt) {
    const output = this.output;
    if (!output) return this.refuse(camera, "no output is chosen");
    const shot = output.program.map((_, layer) => (layer === this.layer ? camera : null));
    if (direct) this.#cut({ [output.name]: shot }, seen, pressedAt);
    else this.#preview({ [output.name]: this.#previews.choose(output.name, shot) });
  }

  /** The previews of the chosen output and the rest of its salvo. If any is lacking, it says so. @param {string} deed */
  linedUp(deed) {
    const chosen = this.output?.name;
    if (!chosen) return this.refuse(deed, "no output is chosen");
    const names = this.salvo.size > 0 ? [...this.salvo] : [chosen];
    // The monitors would show one output while others were cut.
    if (!names.includes(chosen)) return this.refuse(chosen, "it is not in the salvo; add it, or empty that");
    /** @type {Changes} */
    const changes = {};
    for (const name of names) {
      const shot = this.#previews.shotOf(name);
      if (!shot) return this.refuse(name, "you have nothing on its preview");
      changes[name] = shot;
    }
    return changes;
  }

  /**
   * Cuts the chosen output, with the rest of its salvo. As on a vision mixer, program then goes to preview.
   * @param {number | undefined} seen
   * @param {number} pressedAt
   */
  async take(seen, pressedAt) {
    const changes = this.linedUp("take");
    if (!changes) return;
    const names = Object.keys(changes);
    const objection = this.#previews.objection(names, pressedAt);
    if (objection) return this.refuse("take", objection);
    for (const name of names) this.#previews.hold(name, changes[name]);

    const wasSalvo = this.salvo.size > 0;
    const { frame } = await this.#cut(changes, seen, pressedAt);
    // Were a salvo that failed disarmed, the next take would cut one of its outputs alone.
    if (frame && wasSalvo) for (const name of names) this.salvo.delete(name);
    /** @type {Changes} */
    const left = {};
    for (const [name, shot] of Object.entries(changes)) {
      const output = this.#desk.outputs.get(name);
      const before = frame && output ? programAt(output, frame - 1) : shot;
      const next = shot.map((camera, layer) => camera && before[layer]);
      if (this.#previews.release(name, shot, next) && frame) left[name] = next;
    }
    if (Object.keys(left).length > 0) this.#preview(left);
  }

  /** @param {string} output @param {Shot} sounds For each level: a sound, "follow", or null to leave it. @param {number} pressedAt */
  async cutSound(output, sounds, pressedAt) {
    const changes = { [output]: sounds };
    const answer = await this.#desk.command("take", { sound: changes }, pressedAt);
    this.onAnswer(`${output} → ${describeSound(sounds)}`, this.#withHolders(answer, changes), { changes });
  }

  /** It sends the cuts that the operator saw, and not the name, which a reload may give to others. @param {Salvo} salvo @param {number} pressedAt */
  async fire({ name, ...cuts }, pressedAt) {
    const answer = await this.#desk.command("take", cuts, pressedAt);
    this.onAnswer(`salvo ${name}`, this.#withHolders(answer, cuts.changes), cuts);
  }

  /** The answer is for the caller to tell, since nothing has aired. @param {Cuts} cuts @param {{timecode: string, date?: string}} moment */
  async book(cuts, moment) {
    const answer = await this.#desk.command("take", { ...cuts, ...moment });
    return this.#withHolders(answer, cuts.changes);
  }

  /** @param {Output} output */
  toggleSalvo({ name }) {
    if (!this.salvo.delete(name)) this.salvo.add(name);
  }

  /** @param {Output} output */
  async toggleLock({ name, locked_by: holder }) {
    const grant = this.#desk.grant;
    const force = Boolean(holder && holder !== grant?.operator && grant?.supervisor);
    if (force && !(await this.confirm(`Break ${holder}'s lock on ${name}?`))) return;
    if (this.#desk.outputs.get(name)?.locked_by !== holder) {
      return this.refuse(`unlock ${name}`, `${holder} no longer holds the lock`);
    }
    const answer = await this.#desk.command("lock", { output: name, locked: !holder, force });
    this.onAnswer(`${holder ? "unlock" : "lock"} ${name}`, answer);
  }

  /** @param {Cut} booking @param {Changes} changes @param {string} what */
  async cancel(booking, changes, what) {
    const { sender, sequence } = booking;
    const fields = { production: this.#chosen.production, booking: { sender, sequence } };
    const answer = await this.#desk.command("cancel", fields);
    this.onAnswer(`cancel ${what} at ${this.#desk.timeOf(booking)}`, this.#withHolders(answer, changes));
  }

  /** @param {string} what @param {string} reason @returns {undefined} */
  refuse(what, reason) {
    this.onAnswer(what, { result: "refused", reason });
  }

  /** @param {Partial<Switcher["chosen"]>} choice */
  #choose(choice) {
    sessionStorage.setItem("chosen", JSON.stringify(Object.assign(this.#chosen, choice)));
  }

  /**
   * @param {Changes} changes
   * @param {number | undefined} seen The frame that was on screen.
   * @param {number} pressedAt
   */
  async #cut(changes, seen, pressedAt) {
    /** @type {Answer} */
    const answer =
      performance.now() - pressedAt > PATIENCE_MS
        ? { result: "refused", reason: "too late: this page was held up after the press" }
        : await this.#desk.command("take", { changes, not_before: seen }, pressedAt);
    this.onAnswer(describe(changes), this.#withHolders(answer, changes), { changes, seen });
    return answer;
  }

  /** Routers say only that some output is locked. @param {Answer} answer @param {Changes} changes */
  #withHolders(answer, changes) {
    const locks = Object.keys(changes).flatMap((name) => {
      const holder = this.#desk.outputs.get(name)?.locked_by;
      return holder && holder !== this.#desk.grant?.operator ? `${name} is locked by ${holder}` : [];
    });
    const isLocked = locks.length > 0 && answer.reason?.includes("locked");
    return isLocked ? { ...answer, reason: locks.join(", ") } : answer;
  }

  /** Tells the schedule, which warms the cameras and lights their tally. @param {Changes} changes */
  async #preview(changes) {
    const answer = await this.#desk.command("preview", { changes });
    if (answer.result === "ack") return;
    this.#previews.drop((output, { shot }) => changes[output] === shot);
    this.onAnswer(`preview ${describe(changes)}`, this.#withHolders(answer, changes));
  }

  /** @param {string} production */
  #isGranted(production) {
    return this.#desk.grant?.productions.some((own) => own === "*" || own === production) ?? false;
  }
}

/** The cameras that an output has at a frame, or else now. @param {Output} output @param {number} [frame] */
export function programAt(output, frame = -Infinity) {
  return output.cuts.findLast((cut) => cut.frame <= frame)?.cameras ?? output.program;
}
