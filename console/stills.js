// The dialog of the show's stills. One that is chosen goes on preview, as a camera does.

/** @import {Switcher} from "./switcher.js" */
import { buttonUnless, returnKeysAfter, RowOrder } from "./controls.js";
import { byId, refill } from "./dom.js";
import { splitName } from "./names.js";

export class Stills {
  #dialog = byId("stills", HTMLDialogElement);
  #order = new RowOrder();
  /** @type {string[]} */
  #stills = [];
  #switcher;

  /** @param {Switcher} switcher */
  constructor(switcher) {
    this.#switcher = switcher;
    byId("open-stills").onclick = () => {
      this.#order = new RowOrder();
      this.#dialog.showModal();
      this.update(this.#stills);
    };
  }

  /** @param {string[]} stills */
  update(stills) {
    this.#stills = stills;
    byId("open-stills").hidden = stills.length === 0;
    if (!this.#dialog.open) return;
    this.#order.follow(stills);
    const objection = this.#switcher.objectionTo(this.#order, "stills");
    refill(byId("still-list"), [stills, objection], () =>
      stills.map((still) =>
        buttonUnless(objection, splitName(still)[1], (event) => {
          this.#dialog.close();
          this.#switcher.press(still, undefined, false, event.timeStamp);
          returnKeysAfter(event);
        }),
      ),
    );
  }
}
