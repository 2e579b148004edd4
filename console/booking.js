// The dialog that books cuts for a timecode. Only the desk turns a timecode into a frame.

/** @import {Desk} from "./desk.js" */
/** @import {Switcher} from "./switcher.js" */
/** @import {Cuts} from "./types.js" */
import { greyed } from "./controls.js";
import { byId, make, refill, setText } from "./dom.js";
import { describeEach, describeWithFollowers } from "./names.js";

export class BookingDialog {
  #dialog = byId("booking", HTMLDialogElement);
  /** What it would book, by id. @type {Cuts} */
  #identified = { changes: {} };
  #desk;
  #switcher;

  /** @param {Desk} desk @param {Switcher} switcher */
  constructor(desk, switcher) {
    this.#desk = desk;
    this.#switcher = switcher;
    byId("book").onclick = () => this.openForPreview();
    byId("leave-booking").onclick = () => this.#dialog.close();
  }

  update() {
    const { mayCut, output } = this.#switcher;
    byId("book", HTMLButtonElement).disabled = !mayCut || !output;
    if (!this.#dialog.open) return;
    const { now, today, identities } = this.#desk;
    const lines = describeWithFollowers(identities.toWords(this.#identified), this.#switcher.production);
    refill(byId("booking-cuts"), lines, () => lines.map((line) => make("li", {}, line)));
    if (now) setText("booking-now", `It is ${now.timecode.slice(0, 8)} UTC on ${today}.`);
  }

  /** For what a take would cut now. */
  openForPreview() {
    const changes = this.#switcher.linedUp("book");
    if (changes) this.open({ changes }, true);
  }

  /** @param {Cuts} cuts */
  open(cuts, isLinedUp = false) {
    const identified = this.#desk.identities.toIds(cuts);
    this.#identified = identified;
    const [timecode, date] = ["booking-timecode", "booking-date"].map((id) => byId(id, HTMLInputElement));
    const confirm = Object.assign(byId("confirm-booking"), greyed(false));
    [timecode.value, date.value] = ["", ""];
    timecode.placeholder = `HH:MM:SS${this.#desk.now?.timecode[8] ?? ":"}FF`;
    setText("booking-refusal", "");
    const book = async (/** @type {Event} */ event) => {
      // It stays open until the answer, so that a slip can be put right.
      event.preventDefault();
      if (confirm.ariaDisabled === "true") return;
      Object.assign(confirm, greyed(true));
      const moment = { timecode: withColons(timecode.value.trim()), date: date.value || undefined };
      const isAwaited = () => this.#dialog.open && this.#dialog.onsubmit === book;
      const named = this.#desk.identities.toNames(identified);
      const answer = await this.#switcher.book(named, moment, isLinedUp, isAwaited);
      const { result, reason, warnings = [] } = answer;
      const isAway = !isAwaited();
      if (result === "ack" && warnings.length > 0)
        this.#switcher.onNotice(`Booked, but ${warnings.join(", and ")}`, describeEach(cuts).join(", "));
      if (result === "unknown" || (result === "refused" && isAway))
        this.#switcher.onAnswer(`book ${describeEach(cuts).join(", ")}`, answer);
      if (isAway) return;
      // After an unknown outcome, a second try could book it twice.
      Object.assign(confirm, greyed(result !== "refused"));
      if (result === "ack") this.#dialog.close();
      else setText("booking-refusal", `${result === "refused" ? "Refused" : "Outcome unknown"}: ${reason}`);
    };
    this.#dialog.onsubmit = book;
    this.#dialog.showModal();
    this.update();
  }
}

/** A tablet's keypad has no colon, so eight bare digits will do. @param {string} typed */
const withColons = (typed) => typed.replace(/^(\d\d)(\d\d)(\d\d)(\d{2,3})$/, "$1:$2:$3:$4");
