/** @import {Answer, Cut, DeskEvent, Grant, Moment, Output, Production, Show} from "./types.js" */
import { Identities } from "./identities.js";
import { dateOf } from "./names.js";
import { Socket, STALE_AFTER_MS } from "./socket.js";

/** Longer than the desk waits for routers, and shorter than they keep an answer. */
const ANSWER_TIMEOUT_MS = 12_000;
const PAST_CUTS_KEPT = 16;
const SENDERS_KEPT = 32;

/** What the desk has said of the show, and the way to send it commands. */
export class Desk {
  /** @type {Grant | null} */
  grant = null;
  /** @type {Show | null} */
  show = null;
  identities = new Identities();
  /** @type {Map<string, Output>} */
  outputs = new Map();
  /** By name. @type {Map<string, {live: boolean, lead_ms: number}>} */
  productions = new Map();
  sender = `console-${crypto.randomUUID().slice(0, 8)}`;
  /** Whether the desk has turned the token away. */
  isDenied = false;

  onChange = () => {};
  /** Names may now mean other things, so nothing that the page shows may be pressed until it has followed. */
  onShow = () => {};
  /** A cut has gone on air. It may be told more than once. @type {(output: Output, cut: Cut) => void} */
  onAired = () => {};
  /** @type {(cause: string) => void} */
  onDenied = () => {};

  /** Those of the pages that this tab had before it was reloaded. @type {string[]} */
  #formerSenders = JSON.parse(sessionStorage.getItem("senders") ?? "[]");
  #socket;
  #sequence = 0;
  /** The messages hold ids. @type {Map<number, {message: {type: string}, isRetried?: boolean, settle: (answer: Answer) => void}>} */
  #pending = new Map();
  #isNewSocket = false;
  /** The time that the desk last gave, and when. @type {(Moment & {at: number}) | null} */
  #told = null;
  /** Show time less this page's, by the quickest event so far. */
  #offsetMs = -Infinity;
  /** When the newest event would have come, had it been as quick. */
  #heardAt = -Infinity;

  /** @param {string} token */
  constructor(token) {
    this.token = token;
    // Only as the page ends, since a copy of the tab gets a copy of its storage.
    addEventListener("pagehide", () => {
      sessionStorage.setItem(
        "senders",
        JSON.stringify([...this.#formerSenders, this.sender].slice(-SENDERS_KEPT)),
      );
    });
    this.#socket = new Socket("/v1/events?brief=1", token, {
      open: () => (this.#isNewSocket = true),
      message: (data) => this.#receive(JSON.parse(String(data))),
      lost: () => this.#lose(),
    });
  }

  /** False also when events still come, but have been held up on the way. */
  get connected() {
    return performance.now() - this.#heardAt < STALE_AFTER_MS;
  }

  /** This tab's senders, before and since a reload, among those that the desk names. @param {string[]} names */
  ownSendersIn(names) {
    const isNamed = (/** @type {string} */ sender) => names.includes(`${this.grant?.operator}/${sender}`);
    return [...this.#formerSenders, this.sender].filter(isNamed);
  }

  /** Whether a command has yet to be answered. */
  get isWaiting() {
    return this.#pending.size > 0;
  }

  get isAllLive() {
    const isLive = (/** @type {Production} */ { name }) => this.productions.get(name)?.live;
    return this.connected && Boolean(this.show?.productions.every(isLive));
  }

  /** Those that are in the show now. */
  get shownOutputs() {
    const described = this.show?.productions.flatMap(({ outputs }) => outputs) ?? [];
    return described.flatMap(({ name }) => this.outputs.get(name) ?? []);
  }

  get periodMs() {
    return this.show ? (1000 * this.show.rate.seconds) / this.show.rate.frames : NaN;
  }

  /** The frame that the cameras are capturing, less the way from the desk. */
  get frame() {
    return Math.floor((performance.now() + this.#offsetMs) / this.periodMs);
  }

  /** As the desk last gave it. While the desk is away, this page's clock counts the seconds. @returns {Moment | null} */
  get now() {
    if (!this.#told) return null;
    const { frame, timecode, at } = this.#told;
    if (this.connected || !this.show) return { frame, timecode };
    const sinceMs = performance.now() - at;
    const time = new Date(Date.parse(`1970-01-01T${timecode.slice(0, 8)}Z`) + sinceMs).toISOString();
    return {
      frame: frame + Math.round(sinceMs / this.periodMs),
      timecode: time.slice(11, 19) + timecode.slice(8),
    };
  }

  get today() {
    return this.now && this.show ? dateOf(this.now, this.periodMs) : "";
  }

  /** A timecode with its zone, and its date if that is not today's. @param {Moment} moment */
  timeOf(moment) {
    const date = this.show ? dateOf(moment, this.periodMs) : "";
    return `${date === this.today ? "" : `${date} `}${moment.timecode} UTC`;
  }

  /**
   * The least delay at which a hub's operators cut on the frame that they saw, with the lead now in force.
   * @param {Production} production
   * @param {string} hub
   */
  onSightDelayMs({ name, on_sight_delay_ms: delaysMs, usual_lead_ms: usualLeadMs }, hub) {
    return Math.round(delaysMs[hub] - usualLeadMs + (this.productions.get(name)?.lead_ms || usualLeadMs));
  }

  /** @param {string} path */
  get(path, signal = AbortSignal.timeout(ANSWER_TIMEOUT_MS)) {
    return this.#fetch(path, { signal });
  }

  /** @param {string} path @param {object} body */
  post(path, body) {
    const signal = AbortSignal.timeout(ANSWER_TIMEOUT_MS);
    return this.#fetch(path, { method: "POST", body: JSON.stringify(body), signal });
  }

  /** @param {string} path @param {RequestInit} request */
  async #fetch(path, request) {
    const response = await fetch(path, {
      ...request,
      headers: { authorization: `Bearer ${this.token}` },
    }).catch(() => {
      throw new Error("the desk does not answer");
    });
    if (response.ok) return response;
    const { error } = await response.json();
    if (response.status === 401) {
      this.#socket.close();
      this.isDenied = true;
      this.onDenied(error);
    }
    throw new Error(error, { cause: response.status });
  }

  /**
   * A file may take any time, for as long as it keeps coming.
   * @param {string} path
   * @param {(bytes: number) => void} onProgress
   */
  async download(path, onProgress) {
    const stall = new AbortController();
    const watch = () => setTimeout(() => stall.abort(new Error("nothing more came")), ANSWER_TIMEOUT_MS);
    let [timer, bytes] = [watch(), 0];
    const counter = new TransformStream({
      transform(chunk, next) {
        clearTimeout(timer);
        timer = watch();
        onProgress((bytes += chunk.length));
        next.enqueue(chunk);
      },
    });
    try {
      const { body, headers } = await this.get(path, stall.signal);
      return { file: await new Response(body?.pipeThrough(counter), { headers }).blob(), headers };
    } finally {
      clearTimeout(timer);
    }
  }

  /** @param {string} type @param {object} fields @returns {Promise<Answer>} */
  command(type, fields, pressedAt = performance.now()) {
    const id = ++this.#sequence;
    const message = {
      type,
      id,
      sender: this.sender,
      sequence: id,
      pressed_ms: Math.floor(pressedAt + this.#offsetMs),
      ...fields,
    };
    return new Promise((resolve) => {
      if (!this.connected || !Number.isFinite(this.frame) || !this.#socket.send(message)) {
        resolve({ result: "refused", reason: "the desk cannot be reached, so nothing was sent" });
        return;
      }
      if (this.identities.anyHasLeft(fields)) {
        resolve({ result: "refused", reason: "a source or output that it names has left the show" });
        return;
      }
      /** @param {Answer} answer */
      const settle = (answer) =>
        this.#pending.delete(id) &&
        resolve({
          sender: `${this.grant?.operator}/${message.sender}`,
          sequence: message.sequence,
          ...answer,
        });
      this.#pending.set(id, { message: this.identities.toIds(message), settle });
      setTimeout(settle, ANSWER_TIMEOUT_MS, { result: "unknown", reason: "the desk has not answered" });
    });
  }

  /** A command names its sender, sequence and press, so a second copy gets the first one's answer. */
  #retry() {
    for (const pending of this.#pending.values()) {
      if (["take", "preview"].includes(pending.message.type))
        pending.isRetried = this.#socket.send(this.identities.toNames(pending.message));
    }
  }

  /** @param {Show} show */
  #follow(show) {
    const outputs = this.identities.toIds([...this.outputs]);
    const hasNewRate = this.show && JSON.stringify(show.rate) !== JSON.stringify(this.show.rate);
    [this.show, this.identities] = [show, new Identities(show)];
    // At a new rate, every frame has a new number.
    if (hasNewRate) [this.#told, this.#offsetMs] = [null, -Infinity];
    const kept = outputs.filter(([id]) => !hasNewRate && !this.identities.hasLeft(id));
    this.outputs = new Map(this.identities.toNames(kept));
    // No later event tells of a production that has left the show, so it would stay live.
    for (const name of this.productions.keys())
      if (!show.productions.some((production) => production.name === name)) this.productions.delete(name);
    if (this.#isNewSocket) this.#retry();
    this.#isNewSocket = false;
    this.onShow();
  }

  #lose() {
    this.#heardAt = this.#offsetMs = -Infinity;
    this.productions.clear();
    for (const output of this.outputs.values()) Object.assign(output, { live: false, air: null });
    this.onChange();
    // A browser does not say why a WebSocket was turned away. A plain request does.
    this.get("/v1/show").catch(() => {});
  }

  /** @param {DeskEvent} event */
  #receive(event) {
    if (event.type === "answer") {
      this.#pending.get(event.id)?.settle(event);
    } else if (event.type === "error") {
      // An error says only that this copy went to no router.
      const pending = this.#pending.get(event.id ?? 0);
      pending?.settle({ result: pending.isRetried ? "unknown" : "refused", reason: event.error });
    } else if (event.type === "hello") {
      this.grant = event;
    } else if (event.type === "show") {
      this.#follow(event);
    } else {
      this.#setClock(event.ms);
      if (event.frame && event.timecode)
        this.#told = { frame: event.frame, timecode: event.timecode, at: performance.now() };
    }
    if (event.type === "outputs") {
      for (const production of event.productions) this.productions.set(production.name, production);
      for (const output of event.outputs) this.#update(output);
    }
    this.onChange();
  }

  /** @param {number | null | undefined} showMs */
  #setClock(showMs) {
    const now = performance.now();
    this.#heardAt = now;
    if (typeof showMs !== "number") {
      this.#offsetMs = -Infinity;
      return;
    }
    // The offset sinks a little each time, so that it follows a clock that drifts.
    this.#offsetMs = Math.max(this.#offsetMs - 0.1, showMs - now);
    this.#heardAt = showMs - this.#offsetMs;
  }

  /**
   * Pictures may be older than what is on air, so the last few cuts are kept.
   * @param {Omit<Output, "bookings"> & {bookings: Output["bookings"] | null}} brief
   */
  #update(brief) {
    const before = this.outputs.get(brief.name);
    const bookings = brief.bookings ?? before?.bookings ?? [];
    const cuts = [...brief.cuts, ...bookings].sort((one, other) => one.frame - other.frame);
    const output = { ...brief, bookings, cuts };
    // What was to come when the output was last heard of may have been cancelled since.
    const past = before?.live ? before.cuts.filter(({ frame }) => frame < output.cuts[0]?.frame) : [];
    if (output.live) for (const cut of [...past, output.cuts[0]]) this.onAired(output, cut);
    this.outputs.set(output.name, { ...output, cuts: [...past.slice(-PAST_CUTS_KEPT), ...output.cuts] });
  }
}
