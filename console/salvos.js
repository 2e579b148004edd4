// The dialog of the salvos that the show file names.

/** @import {BookingDialog} from "./booking.js" */
/** @import {Switcher} from "./switcher.js" */
/** @import {Salvo} from "./types.js" */
import { buttonUnless, RowOrder } from "./controls.js";
import { byId, make, refill } from "./dom.js";
import { describeWithFollowers, splitName } from "./names.js";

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
    const { production } = this.#switcher;
    const salvos = production?.salvos ?? [];
    byId("open-salvos").hidden = salvos.length === 0;
    if (!this.#dialog.open) return;
    // A reload that changes what a salvo cuts is as much a surprise as one that moves its row.
    this.#order.follow(salvos.map((salvo) => JSON.stringify(salvo)));
    const objection = this.#switcher.objectionTo(this.#order, "salvos");
    refill(byId("salvo-list"), [salvos, production?.outputs, objection], () =>
      salvos.map((salvo) => this.#row(salvo, objection)),
    );
  }

  open() {
    if (!this.#switcher.production?.salvos.length) return;
    this.#order = new RowOrder();
    this.#dialog.showModal();
    this.update();
  }

  /** @param {Salvo} salvo @param {string} objection */
  #row(salvo, objection) {
    const { name, ...cuts } = salvo;
    /** @param {string} text @param {(pressedAt: number) => unknown} action */
    const choice = (text, action) =>
      buttonUnless(
        objection,
        text,
        ({ timeStamp }) => {
          this.#dialog.close();
          action(timeStamp);
        },
        { className: text.toLowerCase(), ariaLabel: `${text} ${name}` },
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
      make(
        "ul",
        { className: "note" },
        ...describeWithFollowers(cuts, this.#switcher.production).map((line) => make("li", {}, line)),
      ),
    );
  }
}
