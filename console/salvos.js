// The dialog of the salvos that the show file names.

/** @import {BookingDialog} from "./booking.js" */
/** @import {Switcher} from "./switcher.js" */
/** @import {Salvo} from "./types.js" */
import { button, RowOrder } from "./controls.js";
import { byId, make, refill } from "./dom.js";
import { describeEach, splitName } from "./names.js";

export class Salvos {
  #dialog = byId("salvos", HTMLDialogElement);
  #order = new RowOrder();
  #switcher;
  #booking;

  /** @param {Switcher} switcher @param {BookingDialog} booking */
  constructor(switcher, booking) {
    this.#switcher = switcher;
    this.#booking = booking;
    byId("open-salvos").onclick = () => this.open();
  }

  update() {
    const { production, mayCut } = this.#switcher;
    const salvos = production?.salvos ?? [];
    byId("open-salvos").hidden = salvos.length === 0;
    if (!this.#dialog.open) return;
    // A reload that changes what a salvo cuts is as much a surprise as one that moves its row.
    this.#order.follow(salvos.map((salvo) => JSON.stringify(salvo)));
    const disabled = !mayCut || this.#order.hasShifted;
    refill(byId("salvo-list"), [salvos, disabled], () => salvos.map((salvo) => this.#row(salvo, disabled)));
  }

  open() {
    if (!this.#switcher.production?.salvos.length) return;
    this.#order = new RowOrder();
    this.#dialog.showModal();
    this.update();
  }

  /** @param {Salvo} salvo @param {boolean} disabled */
  #row(salvo, disabled) {
    const { name, ...cuts } = salvo;
    /** @param {string} text @param {(pressedAt: number) => unknown} action */
    const choice = (text, action) =>
      button(
        text,
        ({ timeStamp }) => {
          this.#dialog.close();
          action(timeStamp);
        },
        { disabled, className: text.toLowerCase(), ariaLabel: `${text} ${name}` },
      );
    return make(
      "li",
      {},
      make("b", {}, splitName(name)[1]),
      make(
        "menu",
        {},
        choice("Book", () => this.#booking.open(cuts)),
        choice("Fire", (pressedAt) => this.#switcher.fire(salvo, pressedAt)),
      ),
      make("ul", { className: "note" }, ...describeEach(cuts).map((line) => make("li", {}, line))),
    );
  }
}
