/** @import {RowOrder} from "./controls.js" */
/** @import {Desk} from "./desk.js" */
/** @import {Answer, Changes, Cut, Cuts, Output, Production, Salvo, Shot, Show} from "./types.js" */
import { Choices } from "./choices.js";
import { DOUBLE_CLICK_MS, REACTION_MS } from "./controls.js";
import { AS_IT_IS, describe, describeSound, isStill } from "./names.js";
import { OwnBookings } from "./own-bookings.js";
import { Previews } from "./previews.js";

/** The desk's patience with a take. */
const PATIENCE_MS = 1000;
/** Routers that can answer a take have done so by now. */
const OVERDUE_MS = 1500;
/** The schedule keeps a preview beside another's for 5 s. */
const KEEP_EVERY_MS = 2000;

/**
 * One operator's choices, and the commands that follow from them. It knows nothing of the page. Only the
 * operator changes a choice: when what was chosen leaves the show, nothing takes its place.
 */
export class Switcher {
  /** @type {(what: string, answer: Answer, take?: {changes: Changes, seen?: number, pressedAt?: number}) => void} */
  onAnswer = () => {};
  /** For what is no answer. The result takes it back. @type {(cause: string, subject: string) => () => void} */
  onNotice = () => () => {};
  /** @type {(question: string) => Promise<boolean>} */
  confirm = async () => false;

  #choices = new Choices();
  #previews = new Previews();
  #bookings = new OwnBookings();
  /** @type {Show | null} */
  #followed = null;
  /** @type {{production?: Production, cameras: string[]}} */
  #offered = { cameras: [] };
  /** The last cut that skipped the preview. */
  #direct = { what: "", pressedAt: -Infinity };
  /** When the operator last asked for another output, layer or page, and why it was refused. */
  #missed = { at: -Infinity, reason: "" };
  /** How many bookings of the armed salvo await their answer. */
  #salvoBookings = 0;
  /** The ids of the outputs that have had a preview from this page's sender, which a reload changes. @type {Set<string>} */
  #previewed = new Set();
  /** By output's id, when this tab last asked to keep its preview beside another's. @type {Map<string, number>} */
  #keptAt = new Map();
  /** The ids of the outputs that this operator has locked. They outlast a reload. @type {Set<string>} */
  #locked = new Set(JSON.parse(sessionStorage.getItem("locks") ?? "[]"));
  /** Those that this tab has asked to unlock. @type {Set<string>} */
  #unlocked = new Set();
  #desk;

  /** @param {Desk} desk */
  constructor(desk) {
    this.#desk = desk;
  }

  /** The names, whether or not the show still has them. */
  get chosen() {
    const { production, page } = this.#choices.all;
    return { production, page, output: this.#choices.place?.name ?? "" };
  }

  get production() {
    return this.#desk.show?.productions.find(({ name }) => name === this.chosen.production);
  }

  get outputs() {
    return (this.production?.outputs ?? []).flatMap(({ name }) => this.#desk.outputs.get(name) ?? []);
  }

  get output() {
    const name = this.#described?.name;
    return name ? this.#desk.outputs.get(name) : undefined;
  }

  /** Whether the chosen output has left the show. Another may have its name by now. */
  get hasLostOutput() {
    return Boolean(this.#desk.show && this.#choices.place && !this.#described);
  }

  /** How many the chosen output has. */
  get layers() {
    return this.#described?.layers ?? 0;
  }

  /** The layer that the next press of a camera is for. */
  get layer() {
    return this.layers === 1 ? 0 : (this.#choices.place?.layer ?? 0);
  }

  /** The production's outputs that the next take cuts together. */
  get salvo() {
    const own = new Set(this.production?.outputs.map(({ id }) => id));
    return new Set(this.#ids.toNames(this.#choices.armed.filter((id) => own.has(id))));
  }

  get isLive() {
    return this.#desk.connected && Boolean(this.#desk.productions.get(this.chosen.production)?.live);
  }

  get mayCut() {
    return this.#isGranted(this.chosen.production);
  }

  /** Why a button in a list may not be pressed, or nothing. @param {RowOrder} order @param {string} rows */
  objectionTo(order, rows) {
    if (!this.mayCut) return "you may not cut this production";
    return order.hasShifted ? `the ${rows} have just moved` : "";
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

  /** Makes a newcomer's first choice, and puts away whatever the show no longer allows, saying so. */
  followShow() {
    const { show, token } = this.#desk;
    if (!show || show === this.#followed) return;
    this.#followed = show;
    const first = show.productions.find(({ name }) => this.#isGranted(name)) ?? show.productions.at(0);
    if (first && !this.production && token !== this.#choices.all.token) this.chooseProduction(first.name);
    if (first) this.#choices.set({ token });
    const { place } = this.#choices;
    if (place && this.#described) this.#choices.moveTo({ ...place, name: this.#described.name });

    this.#dropVoidPreviews();
    const gone = this.#choices.armed.filter((id) => this.#ids.hasLeft(id));
    this.#choices.arm(gone, false);
    if (gone.length > 0) this.refuse("your salvo", `${gone.length} of its outputs left the show`);
  }

  /** Tells the operator of a lock that has been taken away. */
  followLocks() {
    const { connected, grant, outputs, productions } = this.#desk;
    const before = JSON.stringify([...this.#locked]);
    for (const { name, production, locked_by: holder } of connected && grant ? outputs.values() : []) {
      if (!productions.get(production)?.live) continue;
      const id = this.#ids.toIds(name);
      if (holder === grant?.operator) this.#locked.add(id);
      else if (this.#locked.delete(id) && !this.#unlocked.delete(id))
        this.onNotice(holder ? `Your lock has passed to ${holder}` : "Your lock was ended elsewhere", name);
    }
    const after = JSON.stringify([...this.#locked]);
    if (after !== before) sessionStorage.setItem("locks", after);
  }

  /** Tells the operator of a booking of hers that has been called off. */
  followBookings() {
    for (const what of this.#bookings.follow(this.#desk))
      this.onNotice("Your booking was called off elsewhere", what);
  }

  /** This tab's next take airs its own choice, so that stays warm and green when another sender replaces or clears it. */
  keepPreviews() {
    const { connected, grant } = this.#desk;
    const { output, salvo } = this;
    const next = this.outputs.filter(({ name }) => name === output?.name || salvo.has(name));
    for (const { name, live, preview, locked_by: holder } of connected ? next : []) {
      const [id, shot, now] = [this.#ids.toIds(name), this.#shotOf(name), performance.now()];
      const isReplaced = shot?.some((camera, layer) => camera && camera !== preview[layer]);
      if (!isReplaced) this.#keptAt.delete(id);
      if (!isReplaced || !live || (holder && holder !== grant?.operator) || this.#desk.isWaiting) continue;
      if (now - (this.#keptAt.get(id) ?? -Infinity) < KEEP_EVERY_MS) continue;
      this.#keptAt.set(id, now);
      this.#desk.command("preview", { changes: { [name]: shot }, only_own: true });
    }
  }

  /** A preview that the schedule has, and a take from this tab would not air. @param {Output} output */
  otherPreviewOf(output) {
    const own = this.#shotOf(output.name);
    const isOwn =
      this.#desk.ownSendersIn(output.preview_senders).length === output.preview_senders.length ||
      String(own) === String(output.preview);
    return own && isOwn ? [] : output.preview;
  }

  /** Adds to this tab's preview. @param {string} output @param {Shot} shot */
  lineUp(output, shot) {
    const id = this.#ids.toIds(output);
    const old = this.#shotOf(output) ?? [];
    const merged = this.#previews.choose(id, this.#ids.toIds(shot));
    this.#withdraw(
      output,
      old.map((camera, layer) => (merged[layer] ? null : camera)),
    );
    this.#preview({ [id]: merged });
  }

  /** What a take would make of an output. Empty if nothing is lined up. @param {Output} output */
  previewOf(output, seen = -Infinity) {
    const program = programAt(output, seen);
    // A desk that has not heard from the routers does not know the other layers.
    return this.#shotOf(output.name)?.map((camera, layer) => camera ?? program[layer] ?? AS_IT_IS) ?? [];
  }

  /** @param {string} production */
  chooseProduction(production) {
    this.#choices.set({ production, page: "" });
    const first = this.production?.outputs.at(0);
    const name = (this.#choices.place ? this.#described : first)?.name;
    if (name) this.chooseOutput(name);
  }

  /** @param {string} name */
  chooseOutput(name) {
    const [id, { place }] = [this.#ids.toIds(name), this.#choices];
    this.#choices.moveTo({ id, name, layer: id === place?.id ? place.layer : 0 });
    this.#missed.at = -Infinity;
  }

  /** The presses that follow hard on it are meant for what was asked for. @param {string} what @param {string} reason */
  refuseChoice(what, reason) {
    this.#missed = { at: performance.now(), reason };
    this.refuse(what, reason);
  }

  /** The take that follows is not meant for the preview that the camera was to replace. @param {string} camera @param {string} reason */
  refuseCamera(camera, reason, direct = false) {
    const hadPreview = !direct && this.#dropPreview(() => true);
    this.refuse(camera, hadPreview ? `${reason}, so your preview is empty now` : reason);
  }

  /** What a take on another layer left on preview is not part of this layer's shot. @param {number} layer */
  chooseLayer(layer) {
    const { place } = this.#choices;
    if (!place || layer === this.layer) return;
    this.#choices.moveTo({ ...place, layer });
    this.#dropPreview(({ isChosen }) => !isChosen);
  }

  /** @param {string} page */
  choosePage(page) {
    this.#choices.set({ page });
  }

  /**
   * @param {string} camera
   * @param {number | undefined} seen
   * @param {boolean} direct Skips the preview.
   * @param {number} pressedAt
   */
  press(camera, seen, direct, pressedAt) {
    const { output, layers, layer } = this;
    if (!output) return this.refuse(camera, "no output is chosen");
    const objection = this.#doubtOfChoice || (layer < layers ? "" : "no layer is chosen");
    if (objection) return this.refuseCamera(camera, objection, direct);
    const shot = Array.from({ length: layers }, (_, at) => (at === layer ? camera : null));
    if (!direct) return this.lineUp(output.name, shot);
    const changes = { [output.name]: shot };
    const what = describe(changes);
    if (what === this.#direct.what && pressedAt - this.#direct.pressedAt < DOUBLE_CLICK_MS)
      return this.refuse(what, "it came twice within half a second, like a double click");
    this.#direct = { what, pressedAt };
    this.#cut(changes, seen, pressedAt);
  }

  /** The previews of the chosen output and the rest of its salvo. If any is lacking, it says so. @param {string} deed */
  linedUp(deed) {
    const { salvo } = this;
    const chosen = this.output?.name;
    if (!chosen) return this.refuse(deed, "no output is chosen");
    if (this.#doubtOfChoice) return this.refuse(deed, this.#doubtOfChoice);
    if (salvo.size > 0 && this.#salvoBookings > 0)
      return this.refuse(deed, "your booking of the salvo is still on its way");
    const names = salvo.size > 0 ? [...salvo] : [chosen];
    // The monitors would show one output while others were cut.
    if (!names.includes(chosen)) return this.refuse(chosen, "it is not in the salvo; add it, or empty that");
    /** @type {Changes} */
    const changes = {};
    for (const name of names) {
      const shot = this.#shotOf(name);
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
    const ids = this.#ids.toIds(Object.keys(changes));
    const objection = this.#previews.objection(ids, pressedAt);
    if (objection) return this.refuse("take", objection);
    const holds = ids.map((id) => ({ id, held: this.#previews.hold(id) }));

    const wasSalvo = this.salvo.size > 0;
    const { frame } = await this.#cut(changes, seen, pressedAt);
    // Were a salvo that failed disarmed, the next take would cut one of its outputs alone.
    if (frame && wasSalvo) this.#choices.arm(ids, false);
    /** @type {Changes} */
    const left = {};
    for (const { id, held } of holds) {
      if (!frame) {
        const shot = this.#previews.restore(id, held);
        if (shot) left[id] = shot;
        continue;
      }
      const output = this.#desk.outputs.get(this.#ids.toNames(id));
      const before = this.#ids.toIds(output ? programAt(output, frame - 1) : []);
      const next = held.shot.map((camera, layer) => camera && (before[layer] ?? camera));
      if (this.#previews.spend(id, held, next)) left[id] = next;
    }
    if (Object.keys(left).length > 0) this.#preview(left);
  }

  /** @param {string} output @param {Shot} sounds For each level: a sound, "follow", or null to leave it. @param {number} pressedAt */
  async cutSound(output, sounds, pressedAt) {
    const changes = { [output]: sounds };
    await this.#take(`${output} → ${describeSound(sounds)}`, { sound: changes }, changes, pressedAt);
  }

  /** It sends the cuts that the operator saw, and not the name, which a reload may give to others. @param {Salvo} salvo @param {number} pressedAt */
  async fire({ name, ...cuts }, pressedAt) {
    await this.#take(`salvo ${name}`, cuts, cuts.changes, pressedAt);
  }

  /**
   * The answer is for the caller to tell, since nothing has aired.
   * @param {Cuts} cuts
   * @param {{timecode: string, date?: string}} moment
   * @param {boolean} isLinedUp They are what a take would cut, so the booking spends the salvo and its previews.
   * @param {() => boolean} isAwaited Whether the operator is still there to see a refusal, and have the previews back.
   */
  async book(cuts, moment, isLinedUp, isAwaited) {
    const outputs = isLinedUp ? this.#ids.toIds(Object.keys(cuts.changes)) : [];
    const spent = this.salvo.size > 0 ? outputs : [];
    // From now on they are meant for later, so no take may air them, even before the answer.
    const previews = this.#previews.drop((id) => outputs.includes(id));
    if (spent.length > 0) ++this.#salvoBookings;
    const answer = await this.#desk.command("take", { ...cuts, ...moment });
    if (spent.length > 0) --this.#salvoBookings;
    if (answer.result === "ack") this.#choices.arm(spent, false);
    for (const [id, preview] of previews) {
      const since = this.#previews.shotOf(id);
      if (answer.result === "refused" && isAwaited() && !since) {
        this.#previews.putBack(id, preview);
        this.#dropVoidPreviews();
        continue;
      }
      const [name, shot] = [this.#ids.toNames(id), this.#ids.toNames(preview.shot)];
      const there = this.#desk.outputs.get(name)?.preview ?? [];
      // What has replaced a camera while the timecode was typed is another console's, even under this name.
      this.#withdraw(
        name,
        shot.map((camera, layer) => ((there[layer] ?? camera) === camera ? camera : null)),
      );
      if (since) this.#preview({ [id]: since });
    }
    if (answer.reason?.startsWith("other switches have"))
      return { ...answer, reason: "another cut is already booked for that frame" };
    return this.#withHolders(answer, cuts.changes);
  }

  /** @param {Output} output */
  toggleSalvo({ name }) {
    this.#choices.arm([this.#ids.toIds(name)], !this.salvo.has(name));
  }

  emptySalvo() {
    this.#choices.arm(this.#ids.toIds([...this.salvo]), false);
  }

  /** @param {Output} output */
  async toggleLock({ name: asked, locked_by: holder }) {
    const [id, grant] = [this.#ids.toIds(asked), this.#desk.grant];
    const force = Boolean(holder && holder !== grant?.operator && grant?.supervisor);
    if (force && !(await this.confirm(`Break ${holder}'s lock on ${asked}?`))) return;
    const name = this.#ids.toNames(id);
    if (this.#desk.outputs.get(name)?.locked_by !== holder) {
      return this.refuse(`unlock ${asked}`, `${holder} no longer holds the lock`);
    }
    if (this.#locked.has(id)) this.#unlocked.add(id);
    const answer = await this.#desk.command("lock", { output: name, locked: !holder, force });
    if (answer.result === "refused") this.#unlocked.delete(id);
    this.onAnswer(`${holder ? "unlock" : "lock"} ${name}`, this.#withHolders(answer, { [name]: [] }));
  }

  /** @param {Cut} booking @param {Changes} changes @param {string} what */
  async cancel(booking, changes, what) {
    const { sender, sequence, frame } = booking;
    const fields = { production: this.chosen.production, booking: { sender, sequence } };
    this.#bookings.expectEnd(booking, true);
    let answer = await this.#desk.command("cancel", fields);
    if (answer.reason?.includes("cancel by frame"))
      answer = await this.#desk.command("cancel", { output: Object.keys(changes)[0], frame });
    if (answer.result === "refused") this.#bookings.expectEnd(booking, false);
    this.onAnswer(`cancel ${what} at ${this.#desk.timeOf(booking)}`, this.#withHolders(answer, changes));
  }

  /** @param {string} what @param {string} reason @returns {undefined} */
  refuse(what, reason) {
    this.onAnswer(what, { result: "refused", reason });
  }

  get #ids() {
    return this.#desk.identities;
  }

  /** What the show file says of the chosen output. */
  get #described() {
    return this.production?.outputs.find(({ id }) => id === this.#choices.place?.id);
  }

  get #doubtOfChoice() {
    const { at, reason } = this.#missed;
    return performance.now() - at < REACTION_MS
      ? `${reason}, and the one that you asked for is not chosen`
      : "";
  }

  /** @param {string} output */
  #shotOf(output) {
    return this.#ids.toNames(this.#previews.shotOf(this.#ids.toIds(output)));
  }

  /** Those that the show no longer allows. */
  #dropVoidPreviews() {
    const outputs = this.#desk.show?.productions.flatMap(({ outputs }) => outputs) ?? [];
    this.#previews.drop((id, { shot, isChosen }) => {
      const output = outputs.find((output) => output.id === id);
      const lost = shot.find((source) => source && this.#ids.hasLeft(source));
      const isVoid = output?.layers !== shot.length || Boolean(lost);
      const cause = lost
        ? `its ${isStill(lost) ? "still" : "camera"} has left the show`
        : "its output has other layers now";
      if (isVoid && output && isChosen) this.refuse(`your preview on ${output.name}`, cause);
      return isVoid;
    });
  }

  /** Of the chosen output. Says whether it did. @param {(preview: {isChosen: boolean}) => boolean} isVoid */
  #dropPreview(isVoid) {
    const name = this.output?.name ?? "";
    const old = this.#shotOf(name);
    this.#previews.drop((id, preview) => id === this.#choices.place?.id && isVoid(preview));
    if (!old || this.#shotOf(name)) return false;
    this.#withdraw(name, old);
    return true;
  }

  /**
   * The schedule keeps each layer's preview until it is replaced or cleared, and others may take what it has.
   * @param {string} name
   * @param {Shot} dropped What this tab no longer has lined up.
   */
  #withdraw(name, dropped) {
    const output = this.#desk.outputs.get(name);
    if (!output || !dropped.some(Boolean)) return;
    const [id, senders] = [this.#ids.toIds(name), output.preview_senders];
    const own = new Set(this.#desk.ownSendersIn(senders));
    // Its own may be on its way, or beside another's.
    if (this.#keptAt.delete(id) || this.#previewed.has(id)) own.add(this.#desk.sender);
    for (const sender of own) {
      if (sender === this.#desk.sender) this.#preview({ [id]: [] }, { only_own: true });
      // The time is past any number that a former page reached.
      else
        this.#desk.command("preview", {
          changes: { [name]: [] },
          only_own: true,
          sender,
          sequence: Date.now(),
        });
    }
  }

  /**
   * @param {Changes} changes
   * @param {number | undefined} seen The frame that was on screen.
   * @param {number} pressedAt
   * @returns {Promise<Answer>}
   */
  async #cut(changes, seen, pressedAt) {
    if (performance.now() - pressedAt <= PATIENCE_MS)
      return this.#take(describe(changes), { changes, not_before: seen }, changes, pressedAt, seen);
    /** @type {Answer} */
    const answer = { result: "refused", reason: "too late: this page was held up after the press" };
    this.onAnswer(describe(changes), answer, { changes, seen });
    return answer;
  }

  /** Sends a take, and tells its answer. @param {string} what @param {object} fields @param {Changes} changes @param {number} pressedAt @param {number} [seen] */
  async #take(what, fields, changes, pressedAt, seen) {
    const identified = this.#ids.toIds(changes);
    let takeBack = () => {};
    const overdue = setTimeout(() => (takeBack = this.onNotice("No answer yet", what)), OVERDUE_MS);
    const answer = await this.#desk.command("take", fields, pressedAt);
    clearTimeout(overdue);
    takeBack();
    const named = this.#ids.toNames(identified);
    this.onAnswer(what, this.#withHolders(answer, named), { changes: named, seen, pressedAt });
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

  /** Tells the schedule, which warms the cameras and lights their tally. @param {Changes} identified */
  async #preview(identified, fields = {}) {
    const changes = this.#ids.toNames(identified);
    for (const [id, shot] of Object.entries(identified)) {
      if (shot.length > 0) this.#previewed.add(id);
      else this.#previewed.delete(id);
    }
    const answer = await this.#desk.command("preview", { changes, ...fields });
    if (answer.result === "ack") return;
    for (const id of Object.keys(identified)) this.#previewed.delete(id);
    // A take does not need the schedule to have the preview, so one whose outcome is unknown stands.
    if (answer.result === "refused") this.#previews.drop((id, { shot }) => identified[id] === shot);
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
