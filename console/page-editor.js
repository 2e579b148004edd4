// The dialog that makes, changes or deletes one of the operator's own pages. It keeps cameras by id.

/** @import {Desk} from "./desk.js" */
/** @import {PersonalPages} from "./personal.js" */
/** @import {Switcher} from "./switcher.js" */
import { greyed } from "./controls.js";
import { byId, make, refill, setText, styled } from "./dom.js";
import { search, splitName } from "./names.js";
import { goneAt, isGone } from "./personal.js";

export const TILES_PER_PAGE = 24;
const TAKEN = "You have a page of that name already.";
const CHANGED = "this page has been changed elsewhere";
const GONE = `${CHANGED}, and is now renamed or deleted`;

/**
 * `oldName` is empty for a new page, and `saved` are its cameras as they were last read.
 * @typedef {{oldName: string, saved: string[], picked: Set<string>}} Draft
 */

export class PageEditor {
  /** The name is empty if the page is deleted. @type {(name: string) => void} */
  onSaved = () => {};

  #dialog = byId("page-editor", HTMLDialogElement);
  #name = byId("page-name", HTMLInputElement);
  #filter = byId("page-filter", HTMLInputElement);
  #deleted = byId("deleted-pages", HTMLSelectElement);
  /** @type {Draft} */
  #draft = { oldName: "", saved: [], picked: new Set() };
  /** `name` is the last that the camera had. @type {{id: string, name: string, box: HTMLInputElement, text: HTMLElement[], row: HTMLElement}[]} */
  #rows = [];
  /** The press of Save or Delete whose answer the dialog is waiting for. @type {Event | undefined} */
  #press;
  #identities;
  #desk;
  #switcher;
  #personal;

  /** @param {Desk} desk @param {Switcher} switcher @param {PersonalPages} personal */
  constructor(desk, switcher, personal) {
    this.#desk = desk;
    this.#switcher = switcher;
    this.#personal = personal;
    this.#identities = desk.identities;
    byId("leave-page").onclick = () => this.#dialog.close();
    byId("restore-page").onclick = () => {
      const { name, cameras } = JSON.parse(this.#deleted.value);
      [this.#name.value, this.#filter.value] = [this.#freeName(name), ""];
      this.#fill({ oldName: "", saved: [], picked: new Set(this.#present(cameras)) });
    };
    // Enter would save a page that is only half made, and Escape would throw it away.
    this.#filter.onkeydown = ({ key }) => {
      if (key !== "Escape") return key !== "Enter";
      this.#filter.value = "";
      this.#describe();
      return false;
    };
    this.#dialog.oninput = () => this.#describe();
    this.#dialog.onsubmit = async (event) => {
      // It stays open until the page is safe, so that a failure loses none of the work.
      event.preventDefault();
      if (this.#press) return;
      this.#waitFor(event);
      await this.#submit(event);
      if (this.#press === event) this.#waitFor(undefined);
    };
  }

  update() {
    if (!this.#dialog.open) return;
    this.#offerDeleted();
    if (this.#identities !== this.#desk.identities) this.#describe();
  }

  /** @param {string} name Empty for a new page. @param {string[]} cameras @param {string} filter */
  open(name, cameras, filter) {
    [this.#name.value, this.#filter.value, this.#press] = [name, filter, undefined];
    byId("delete-page").hidden = !name;
    // Another tab may have deleted a page since they were last read.
    if (!name) this.#personal.reread().catch(() => {});
    this.#deleted.selectedIndex = 0;
    const saved = this.#present(cameras);
    this.#fill({ oldName: name, saved, picked: new Set(saved) });
    this.#offerDeleted();
    this.#dialog.showModal();
  }

  #offerDeleted() {
    const { deleted } = this.#personal;
    byId("restoring").hidden = Boolean(this.#draft.oldName) || deleted.length === 0;
    refill(this.#deleted, deleted, () =>
      deleted.map((page) => new Option(`${page.name} (${page.cameras.length})`, JSON.stringify(page))),
    );
  }

  /** A newer page may have taken the name of a deleted one. @param {string} name */
  #freeName(name) {
    const numbered = (/** @type {number} */ number) =>
      number === 1 ? name : `${name.slice(0, 35)} (${number})`;
    let number = 1;
    while (this.#personal.all.some((page) => page.name === numbered(number))) ++number;
    return numbered(number);
  }

  /** @param {Draft} draft */
  #fill(draft) {
    const { saved, picked } = (this.#draft = draft);
    const offered = new Set([...picked, ...saved, ...this.#desk.identities.toIds(this.#switcher.cameras)]);
    this.#rows = [...offered].map((id) => {
      const box = Object.assign(document.createElement("input"), { type: "checkbox" });
      box.oninput = () => void (picked.delete(id) || picked.add(id));
      const text = [styled("place", ""), make("span"), make("small")];
      const row = make("label");
      row.append(box, ...text);
      return { id, name: "", box, text, row };
    });
    byId("page-cameras").replaceChildren(...this.#rows.map(({ row }) => row));
    setText("page-refusal", "");
    this.#describe();
  }

  /** Rows keep their places through a change of the show. */
  #describe() {
    const ids = (this.#identities = this.#desk.identities);
    const { picked, saved } = this.#draft;
    for (const row of this.#rows) {
      if (isGone(row.id)) row.name = "A camera that";
      else if (!ids.hasLeft(row.id)) row.name = ids.toNames(row.id);
      else if (!saved.includes(row.id) && picked.delete(row.id))
        setText("page-refusal", `${row.name} has left the show.`);
    }
    const order = [...picked];
    for (const { id, name, box, text, row } of this.#rows) {
      const isGap = this.#isGap(id);
      const [own, venue] = isGap ? [name, "has left the show"] : splitName(name).reverse();
      [String(order.indexOf(id) + 1 || ""), own, venue].forEach((words, at) =>
        refill(text[at], words, () => [words]),
      );
      row.hidden = search([name], this.#filter.value).length === 0;
      box.ariaLabel = isGap ? venue : name;
      box.checked = picked.has(id);
      box.disabled = !picked.has(id) && (isGap || picked.size >= TILES_PER_PAGE);
    }
    this.#name.setCustomValidity(
      isTaken(this.#personal.all, this.#name.value.trim(), this.#draft) ? TAKEN : "",
    );
    setText("page-count", `${picked.size} of at most ${TILES_PER_PAGE}, in the order that you tick them`);
    byId("save-page", HTMLButtonElement).disabled = picked.size === 0 || picked.size > TILES_PER_PAGE;
    for (const id of ["save-page", "delete-page"]) Object.assign(byId(id), greyed(Boolean(this.#press)));
  }

  /** A second press would take the first one's save for another tab's. @param {Event | undefined} press */
  #waitFor(press) {
    this.#press = press;
    this.#describe();
  }

  /** @param {SubmitEvent} event */
  async #submit(event) {
    const draft = this.#draft;
    const { oldName, saved } = draft;
    const kept = event.submitter?.id === "save-page" ? this.#name.value.trim() : "";
    const cameras = [...draft.picked];
    const edits = {
      ...(oldName && { [oldName]: [] }),
      ...(kept && { [kept]: cameras.map((id) => (this.#isGap(id) ? null : id)) }),
    };
    const isWaiting = () => this.#dialog.open && this.#press === event;
    /** @param {"refused" | "unknown"} result @param {string} reason */
    const fail = (result, reason) =>
      isWaiting()
        ? setText("page-refusal", `${result === "refused" ? "Not saved" : "It may not be saved"}: ${reason}`)
        : this.#switcher.onAnswer(`save the page ${kept || oldName}`, { result, reason });
    let isSent = false;
    try {
      // A save replaces the whole page, and another tab may have changed it since this editor opened.
      for (;;) {
        const { all, version } = await this.#personal.reread();
        if (isTaken(all, kept, draft)) return fail("refused", TAKEN);
        const page = all.find(({ name }) => name === oldName);
        if (oldName && !page) {
          if (!isWaiting()) return fail("refused", GONE);
          this.#draft = { ...this.#draft, oldName: "", saved: [] };
          byId("delete-page").hidden = true;
          return fail("refused", `${GONE}. Press Save to keep your edit as a new page.`);
        }
        const now = this.#present(page?.cameras ?? saved);
        if (String(now) !== String(this.#present(saved))) {
          if (!isWaiting()) return fail("refused", CHANGED);
          this.#fill({ oldName, saved: now, picked: new Set(withBothEdits(saved, now, [...draft.picked])) });
          return fail("refused", `${CHANGED}. Both edits are ticked now. Check them, and press again.`);
        }
        isSent = true;
        if (await this.#personal.save(edits, version)) break;
        isSent = false;
        if (!isWaiting()) return fail("refused", "your pages have been changed since");
      }
    } catch (error) {
      const { message, cause: status } = /** @type {Error} */ (error);
      return fail(!isSent || Number(status) < 500 ? "refused" : "unknown", message);
    }
    // An operator who has left the dialog may be cutting by now, or editing another page.
    if (!isWaiting()) return;
    this.onSaved(kept);
    const isAsSaved =
      this.#name.value.trim() === kept &&
      String([...draft.picked]) === String(cameras.filter((id) => draft.picked.has(id) || !this.#isGap(id)));
    if (!kept || isAsSaved) return this.#dialog.close();
    this.#draft = { ...draft, oldName: kept, saved: cameras };
    byId("delete-page").hidden = false;
    setText(
      "page-refusal",
      "Saved as it was at your press. Press again to save what you have changed since.",
    );
  }

  /** As the desk would give them now. @param {string[]} cameras */
  #present(cameras) {
    return cameras.map((camera, place) => (this.#isGap(camera) ? goneAt(place) : camera));
  }

  /** @param {string} camera */
  #isGap(camera) {
    return isGone(camera) || this.#desk.identities.hasLeft(camera);
  }
}

/** @param {PersonalPages["all"]} pages @param {string} wanted @param {Draft} draft */
const isTaken = (pages, wanted, { oldName }) =>
  wanted !== oldName && pages.some(({ name }) => name === wanted);

/**
 * The cameras that neither has taken off. They are in my order if I have changed that, and else in theirs.
 * @param {string[]} before @param {string[]} theirs @param {string[]} mine
 */
function withBothEdits(before, theirs, mine) {
  const isReordered =
    String(mine) !== String([...new Set([...before, ...mine])].filter((id) => mine.includes(id)));
  const both = new Set(isReordered ? [...mine, ...theirs] : [...theirs, ...mine]);
  return [...both].filter((id) => !before.includes(id) || (mine.includes(id) && theirs.includes(id)));
}
