// What is booked, what has aired, and the answers to this operator's commands.

/** @import {Desk} from "./desk.js" */
/** @import {Switcher} from "./switcher.js" */
/** @import {Answer, Changes, Cut, LoggedCut, Moment} from "./types.js" */
import { buttonUnless, RowOrder } from "./controls.js";
import { byId, make, refill, setText, styled } from "./dom.js";
import { dateOf, describeCut, splitName } from "./names.js";

const LINES = 100;
const RETRY_MS = 3000;
/** Events give each output's state, and so can pass over a cut that lasted a frame or two. */
const REREAD_MS = 30_000;
/** How soon the log is first asked whether a booking aired. Each further wait is twice as long. */
const ASK_LOG_MS = 250;

/**
 * `cuts` are those that the line stands for. One that `isFromEvent` has today's names, and gives way to the
 * log's row, which has those of the cut's own time. If it is of a `booking` that this page did not see fall
 * due, only that row can say whether it aired.
 * @typedef {{element: HTMLElement, order: string, moment: Moment | null, cuts: string[], command?: string, isFromEvent?: boolean, booking?: Cut}} Line
 */

export class CutList {
  /** The newest first. @type {Line[]} */
  #lines = [];
  #production = "";
  #today = "";
  /** When the as-run log is next to be read. */
  #readAt = 0;
  #askLogInMs = ASK_LOG_MS;
  /** The frame from which this page has seen the production live, with no break. */
  #liveFrom = Infinity;
  /** Those that have not been dismissed. @type {{cause: string, subject: string, time: string}[]} */
  #warnings = [];
  /** By command whose outcome is unknown, what takes that word back. @type {Map<string, () => void>} */
  #doubts = new Map();
  #bookingOrder = new RowOrder();
  #desk;
  #switcher;

  /** @param {Desk} desk @param {Switcher} switcher */
  constructor(desk, switcher) {
    this.#desk = desk;
    this.#switcher = switcher;
    switcher.onAnswer = (what, answer, take) => this.#addAnswer(what, answer, take);
    switcher.onNotice = (cause, subject) => this.#warn(cause, subject, this.#momentOf());
    desk.onAired = ({ name, production }, cut) => {
      this.#settle(cut);
      if (production !== this.#production || !this.#addCut(name, desk.identities.toIds(name), cut)) return;
      if (this.#isInDoubt(cut)) this.#askLogInMs = ASK_LOG_MS;
      this.#readIn(this.#isInDoubt(cut) ? ASK_LOG_MS : REREAD_MS);
    };
    byId("dismiss").onclick = () => this.dismiss();
  }

  update() {
    const { chosen, isLive } = this.#switcher;
    if (chosen.production !== this.#production) {
      this.#production = chosen.production;
      for (const { element } of this.#lines.splice(0)) element.remove();
      this.#readAt = 0;
      this.#bookingOrder = new RowOrder();
      this.#liveFrom = Infinity;
    }
    const { frame } = this.#desk;
    this.#liveFrom = isLive && Number.isFinite(frame) ? Math.min(this.#liveFrom, frame) : Infinity;
    if (!isLive) this.#readAt = 0;
    else if (performance.now() >= this.#readAt) this.#readAsRun();

    // Past midnight, the same times need their date.
    const { today } = this.#desk;
    if (today !== this.#today) for (const line of this.#lines) this.#stamp(line);
    this.#today = today;
    this.#listBookings();
  }

  dismiss() {
    this.#setWarnings([]);
  }

  /** The outputs of a salvo are one booking, and are cancelled as one. */
  #listBookings() {
    const { outputs } = this.#switcher;
    /** @type {Map<string, {booking: Cut, changes: Changes, what: string}>} */
    const byCommand = new Map();
    for (const { name, bookings } of outputs) {
      for (const booking of bookings) {
        this.#settle(booking);
        const key = `${booking.frame} ${commandOf(booking)}`;
        const [others, shot] = [byCommand.get(key), booking.changes ?? booking.cameras];
        const own = describeCut(name, { ...booking, cameras: shot });
        byCommand.set(key, {
          booking,
          changes: { ...others?.changes, [name]: shot },
          what: others ? `${others.what}, ${own}` : own,
        });
      }
    }
    const all = [...byCommand.values()].sort((a, b) => a.booking.frame - b.booking.frame);
    this.#bookingOrder.follow(all.map(({ booking }) => commandOf(booking)));
    const objection = this.#switcher.objectionTo(this.#bookingOrder, "bookings");
    byId("booked").hidden = all.length === 0;
    setText("booked-count", String(all.length));
    // Row by row, so that a booking which is added at the end costs no other its click.
    const list = byId("bookings");
    while (list.children.length > all.length) list.lastElementChild?.remove();
    all.forEach(({ booking, changes, what }, place) => {
      const row = /** @type {HTMLElement} */ (list.children[place] ?? list.appendChild(make("li")));
      refill(row, [booking, changes, what, objection, this.#today], () => [
        buttonUnless(objection, "Cancel", () => this.#switcher.cancel(booking, changes, what)),
        make("time", {}, this.#desk.timeOf(booking)),
        styled("note", ` by ${booking.operator}`),
        make("div", {}, what),
      ]);
    });
  }

  async #readAsRun() {
    const production = this.#production;
    this.#readAt = Infinity;
    try {
      const response = await this.#desk.get(
        `/v1/as-run?${new URLSearchParams({ production, limit: `${LINES}`, partial: "1" })}`,
      );
      /** @type {{cuts: LoggedCut[], missing: string[]}} */
      const { cuts, missing } = await response.json();
      /** @type {Map<string, Cut>} */
      const before = new Map();
      for (const cut of production === this.#production ? cuts : []) {
        this.#settle(cut);
        const key = keyOf(cut.output_id, cut);
        this.#remove((line) => line.isFromEvent && line.cuts.includes(key));
        this.#addCut(cut.output, cut.output_id, cut, before.get(cut.output_id));
        before.set(cut.output_id, cut);
      }
      if (missing.length > 0) throw new Error("the log is not whole");
      setText("log-gap", "");
      if (this.#lines.some(({ booking }) => booking && this.#isInDoubt(booking)))
        this.#readIn((this.#askLogInMs *= 2));
    } catch {
      setText("log-gap", "Some may be missing: the as-run log cannot be read.");
      this.#readIn(RETRY_MS);
    }
  }

  /** Or sooner, if that is planned already. @param {number} ms */
  #readIn(ms) {
    this.#readAt = Math.min(this.#readAt, performance.now() + ms);
  }

  /** The schedule has a booking as its cut, even if it was down at that frame. @param {Cut} cut */
  #isInDoubt(cut) {
    return cut.exact && !("output_id" in cut) && cut.frame < this.#liveFrom;
  }

  /** The schedule has this cut, so its command's outcome is known. @param {Cut} cut */
  #settle(cut) {
    this.#doubts.get(commandOf(cut))?.();
    this.#doubts.delete(commandOf(cut));
  }

  /** Says whether it was news. @param {string} output @param {string} id @param {Cut} cut @param {Cut} [before] */
  #addCut(output, id, cut, before) {
    const [key, order] = [keyOf(id, cut), this.#orderOf(cut)];
    const isTooOld = order < (this.#lines[LINES - 1]?.order ?? "");
    if (!cut.operator || isTooOld || this.#lines.some(({ cuts }) => cuts.includes(key))) return false;
    this.#add(
      {
        order,
        moment: cut,
        cuts: [key],
        isFromEvent: !("output_id" in cut),
        booking: cut.exact ? cut : undefined,
      },
      describeCut(output, cut, before),
      fateOf(cut, this.#isInDoubt(cut)),
    );
    return true;
  }

  /** @type {Switcher["onAnswer"]} */
  #addAnswer(what, answer, take) {
    const { result, frame, timecode, date, reason, warnings = [] } = answer;
    const { now, identities } = this.#desk;
    const command = commandOf(answer);
    if (
      result === "unknown" &&
      this.#lines.some((line) => line.cuts.some((key) => key.endsWith(` ${command}`)))
    )
      return;
    const outputs = Object.keys(take?.changes ?? {});
    const cuts = frame ? outputs.map((output) => keyOf(identities.toIds(output), answer)) : [];
    // A cut may be seen on air before its answer comes.
    this.#remove((line) => line.cuts.some((key) => cuts.includes(key)));

    const aired = frame && timecode ? { frame, timecode, date } : null;
    const moment = aired ?? this.#momentOf(take?.pressedAt);
    const order = aired ? this.#orderOf(aired) : (this.#lines[0]?.order ?? (now ? this.#orderOf(now) : ""));
    const notes = warnings.map((warning) => styled("warning", ` · ${warning}`));
    // The operator may have turned to another production since the press.
    if (outputs.every((output) => identities.hasLeft(output) || splitName(output)[0] === this.#production)) {
      const element = this.#add(
        { order, moment, cuts, command },
        what,
        verdictOf(answer, take?.seen),
        ...notes,
      );
      Object.assign(element.dataset, { result, frame: frame ?? "", seen: take?.seen ?? "" });
    }
    if (result === "ack") return;

    const takeBack = this.#warn(
      `${result === "refused" ? "Refused" : "Outcome unknown"}: ${reason}`,
      what,
      moment,
    );
    if (result === "refused" || !answer.sender) return;
    this.#doubts.set(command, () => {
      takeBack();
      this.#remove((line) => line.command === command);
    });
  }

  /** To the second. @param {number} [at] By `performance.now`. */
  #momentOf(at = performance.now()) {
    const { now, today, periodMs } = this.#desk;
    if (!now) return null;
    const agoMs = 1000 * Math.round((performance.now() - at) / 1000);
    const time = new Date(Date.parse(`${today}T${now.timecode.slice(0, 8)}Z`) - agoMs).toJSON();
    if (!time) return null;
    return {
      frame: now.frame - Math.round(agoMs / periodMs),
      date: time.slice(0, 10),
      timecode: time.slice(11, 19),
    };
  }

  /** Puts it on the amber bar. The result takes it off. @param {string} cause @param {string} subject @param {Line["moment"]} moment */
  #warn(cause, subject, moment) {
    const warning = { cause, subject, time: moment ? this.#desk.timeOf(moment) : "" };
    this.#setWarnings([...this.#warnings, warning]);
    return () => this.#setWarnings(this.#warnings.filter((other) => other !== warning));
  }

  /** @param {{cause: string, subject: string, time: string}[]} warnings */
  #setWarnings(warnings) {
    const [last, earlier] = [(this.#warnings = warnings).at(-1), warnings.length - 1];
    byId("refusal").hidden = !last;
    setText("gallery-notice", last ? `${last.cause}: ${last.subject}` : "");
    if (!last) return;
    setText("refusal-cause", last.cause);
    setText("refusal-subject", last.subject);
    setText("refusal-time", `${last.time}${earlier ? `, after ${earlier} more` : ""}`);
  }

  /** @param {Omit<Line, "element">} facts @param {string} what @param {Node[]} verdict */
  #add(facts, what, ...verdict) {
    const line = { ...facts, element: make("li", {}, make("div", {}, what), make("time"), " ", ...verdict) };
    this.#stamp(line);
    const place = this.#lines.filter(({ order }) => order > line.order).length;
    byId("log").insertBefore(line.element, this.#lines[place]?.element ?? null);
    this.#lines.splice(place, 0, line);
    for (const { element } of this.#lines.splice(LINES)) element.remove();
    return line.element;
  }

  /** @param {(line: Line) => boolean | undefined} isOutdated */
  #remove(isOutdated) {
    for (const { element } of this.#lines.filter(isOutdated)) element.remove();
    this.#lines = this.#lines.filter((line) => !isOutdated(line));
  }

  /** Unlike frames' numbers, it holds through a change of rate. @param {Moment} moment */
  #orderOf(moment) {
    return `${dateOf(moment, this.#desk.periodMs)} ${moment.timecode}`;
  }

  /** @param {Line} line */
  #stamp({ element, moment }) {
    element.querySelector("time")?.replaceChildren(moment ? this.#desk.timeOf(moment) : "");
  }
}

/** @param {{sender?: string | null, sequence?: number}} cut */
const commandOf = ({ sender, sequence }) => `${sequence} ${sender}`;

/**
 * It holds through a new name for the output, and a new number for the frame.
 * @param {string} outputId
 * @param {{timecode?: string | null, sender?: string | null, sequence?: number}} cut
 */
const keyOf = (outputId, cut) => `${outputId} ${cut.timecode?.slice(0, 8)} ${commandOf(cut)}`;

/** @param {Cut & Partial<LoggedCut>} cut @param {boolean} isInDoubt */
function fateOf({ fallback, exact, operator, off_air: isOffAir, unsure, superseded }, isInDoubt) {
  const who = `${exact ? "booked " : ""}by ${operator}`;
  if (isOffAir)
    return styled("bad", `${who}, and fell due off air${unsure ? ", as far as the routers can tell" : ""}`);
  if (superseded) return styled("bad", `${who}, only at a hub that had been replaced`);
  if (fallback) return styled("warning", "fallback: the source was dead");
  return isInDoubt
    ? styled("warning", `${who}; the log has yet to say whether it aired`)
    : styled("note", who);
}

/** @param {Answer} answer @param {number | undefined} seen The frame that a take named. */
function verdictOf({ result, reason, frame }, seen) {
  if (result !== "ack") return styled("bad", `${result}: ${reason}`);
  if (!frame || !seen) return styled("good", "done");
  const moved = frame - seen;
  if (moved === 0) return styled("good", "on the frame you saw");
  return styled("warning", `moved ${moved} ${moved === 1 ? "frame" : "frames"} later`);
}
