// Which cameras are on the tiles: a venue's, one of the operator's own pages, or what a search has found.

/** @import {Desk} from "./desk.js" */
/** @import {Switcher} from "./switcher.js" */
import { button, REACTION_MS } from "./controls.js";
import { byId, make, refill, setText, styled } from "./dom.js";
import { search, splitName } from "./names.js";
import { isGone, PersonalPages } from "./personal.js";

const TILES_PER_PAGE = 24;
/** No venue's name has one, so it keeps a personal page's title apart from theirs. */
const PERSONAL = "* ";
const TAKEN = "You have a page of that name already.";
const CHANGED =
  "Not saved: this page has been changed elsewhere. Both edits are ticked now. Check them, and press again.";

/**
 * `key` is what a tab remembers a page by: the title of one's own, or else the ids of its cameras.
 * @typedef {{title: string, cameras: string[], key: string}} Page
 */

export class Pages {
  #personal;
  /** @type {{from?: string[], pages: Page[]}} */
  #venues = { pages: [] };
  /** Taken over only in `update`, which notices if the tiles move. @type {PersonalPages["all"]} */
  #own = [];
  #query = byId("search", HTMLInputElement);
  #shiftedAt = -Infinity;
  /** Those of the show that the pages were made from. */
  #identities;
  #desk;
  #switcher;

  /** @param {Desk} desk @param {Switcher} switcher */
  constructor(desk, switcher) {
    this.#personal = new PersonalPages(desk);
    this.#desk = desk;
    this.#identities = desk.identities;
    this.#switcher = switcher;
    this.#query.onkeydown = ({ key }) => {
      if (key === "Escape") this.#query.value = "";
      if (key === "Escape" || key === "Enter") this.#query.blur();
    };
    byId("new-page").onclick = () => this.#edit("", []);
    byId("edit-page").onclick = () =>
      this.#page && this.#edit(nameOf(this.#page), present(this.#page.cameras));
    byId("leave-page").onclick = () => byId("page-editor", HTMLDialogElement).close();
  }

  /** In the order of their keys. */
  get cameras() {
    return (this.#found ?? this.#page?.cameras ?? []).slice(0, TILES_PER_PAGE);
  }

  /** Whether a change of the show, or an edit in another tab, has only just put other cameras under the operator's fingers. */
  get hasShifted() {
    return performance.now() - this.#shiftedAt < REACTION_MS;
  }

  /** @param {number} step */
  turn(step) {
    const all = this.#all;
    const next = all[all.findIndex(({ title }) => title === this.#page?.title) + step];
    if (next) this.#choose(next.key);
  }

  update() {
    this.#personal.update();
    const { cameras, chosen } = this.#switcher;
    if (cameras !== this.#venues.from || this.#personal.all !== this.#own) {
      const before = this.#identities.toIds(this.cameras);
      const ids = (this.#identities = this.#desk.identities);
      const pages = paginate(cameras).map((page) => ({ ...page, key: ids.toIds(page.cameras).join(" ") }));
      this.#venues = { from: cameras, pages };
      this.#own = this.#personal.all;
      const after = ids.toIds(this.cameras);
      if (before.some((id, place) => id !== after[place])) this.#shiftedAt = performance.now();
    }
    const page = chosen.page ? this.#page : this.#venues.pages.at(0);
    if (page && page.key !== chosen.page) this.#switcher.choosePage(page.key);

    const found = this.#found;
    const shown = found ? undefined : this.#page?.title;
    const tabs = this.#all.map(({ title, key }) => ({ title, key }));
    refill(byId("pages"), [tabs, shown], () => {
      requestAnimationFrame(() =>
        document.querySelector("#pages [aria-pressed=true]")?.scrollIntoView({ block: "nearest" }),
      );
      return tabs.map(({ title, key }) =>
        button(title.replace(PERSONAL, "★ "), () => this.#choose(key), {
          ariaPressed: String(title === shown),
        }),
      );
    });
    byId("edit-page", HTMLButtonElement).disabled = !shown?.startsWith(PERSONAL);
    byId("pages").dataset.lack = this.#personal.areMissing ? "Your own pages cannot be read just now." : "";
    setText("found", found ? `${this.cameras.length} of ${found.length}` : "");
    byId("tiles").dataset.empty = found ? "No camera has all of those words." : "Choose a page of cameras.";
  }

  get #all() {
    const own = this.#own.map(({ name, cameras }) => ({
      title: PERSONAL + name,
      key: PERSONAL + name,
      cameras,
    }));
    return [...own, ...this.#venues.pages];
  }

  /** A change of the show can deal the venues out anew. The page is then the one with most of its cameras. */
  get #page() {
    const { page: chosen } = this.#switcher.chosen;
    const same = this.#all.find(({ key }) => key === chosen);
    if (same || !chosen || chosen.startsWith(PERSONAL)) return same;
    const ids = new Set(chosen.split(" "));
    const shared = (/** @type {Page} */ { key }) => key.split(" ").filter((id) => ids.has(id)).length;
    return [...this.#venues.pages].sort((a, b) => shared(b) - shared(a)).at(0);
  }

  get #found() {
    return this.#query.value.trim() ? search(this.#venues.from ?? [], this.#query.value) : undefined;
  }

  /** @param {string} key */
  #choose(key) {
    this.#query.value = "";
    this.#switcher.choosePage(key);
  }

  /**
   * @param {string} oldName Empty for a new page.
   * @param {string[]} saved Its cameras, as they were last read.
   * @param {string[]} cameras Those to tick.
   */
  #edit(oldName, saved, cameras = saved, newName = oldName) {
    const [name, filter] = [byId("page-name", HTMLInputElement), byId("page-filter", HTMLInputElement)];
    const picked = new Set(cameras);
    const offered = [...new Set([...cameras, ...saved, ...this.#switcher.cameras])];
    /** @param {PersonalPages["all"]} pages @param {string} wanted */
    const isTaken = (pages, wanted) => wanted !== oldName && pages.some((page) => page.name === wanted);
    const update = () => {
      const [found, order] = [new Set(search(offered, filter.value)), [...picked]];
      for (const { camera, box, place, row } of rows) {
        row.hidden = !found.has(camera);
        box.disabled = !picked.has(camera) && picked.size >= TILES_PER_PAGE;
        place.textContent = String(order.indexOf(camera) + 1 || "");
      }
      name.setCustomValidity(isTaken(this.#own, name.value.trim()) ? TAKEN : "");
      setText("page-count", `${picked.size} of at most ${TILES_PER_PAGE}, in the order that you tick them`);
      byId("save-page", HTMLButtonElement).disabled = picked.size === 0 || picked.size > TILES_PER_PAGE;
    };
    const rows = offered.map((camera) => {
      const box = document.createElement("input");
      Object.assign(box, { type: "checkbox", checked: picked.has(camera), ariaLabel: camera });
      box.oninput = () => void (picked.delete(camera) || picked.add(camera));
      const place = styled("place", "");
      const [venue, own] = splitName(camera);
      const row = make("label");
      row.append(box, place, own, make("small", {}, venue));
      return { camera, box, place, row };
    });
    byId("page-cameras").replaceChildren(...rows.map(({ row }) => row));
    [name.value, filter.value] = [newName, this.#query.value];
    // Enter would save a page that is only half made.
    filter.onkeydown = ({ key }) => key !== "Enter";
    byId("delete-page").hidden = !oldName;

    const dialog = byId("page-editor", HTMLDialogElement);
    dialog.oninput = update;
    setText("page-refusal", "");
    dialog.onsubmit = async (event) => {
      // It stays open until the page is safe, so that a failure loses none of the work.
      event.preventDefault();
      const kept = event.submitter?.id === "save-page" ? name.value.trim() : "";
      try {
        // A save replaces the whole page, and another tab may have changed it since this editor opened.
        const pages = await this.#personal.reread();
        if (isTaken(pages, kept)) return setText("page-refusal", `Not saved. ${TAKEN}`);
        const now = present(pages.find((page) => page.name === oldName)?.cameras ?? saved);
        if (now.join("\n") !== saved.join("\n")) {
          this.#edit(oldName, now, withBothEdits(saved, now, [...picked]), name.value);
          return setText("page-refusal", CHANGED);
        }
        await this.#personal.save({
          ...(oldName && { [oldName]: [] }),
          ...(kept && { [kept]: [...picked] }),
        });
        this.#own = this.#personal.all;
        this.#choose(kept && PERSONAL + kept);
        dialog.close();
      } catch (error) {
        setText("page-refusal", `It may not be saved: ${/** @type {Error} */ (error).message}`);
      }
    };
    update();
    if (!dialog.open) dialog.showModal();
  }
}

/** @param {Page} page */
const nameOf = ({ title }) => title.slice(PERSONAL.length);

/** @param {string[]} cameras */
const present = (cameras) => cameras.filter((camera) => !isGone(camera));

/** Their cameras, less those that I took off, and then those that I added. @param {string[]} before @param {string[]} theirs @param {string[]} mine */
const withBothEdits = (before, theirs, mine) => [
  ...theirs.filter((camera) => mine.includes(camera) || !before.includes(camera)),
  ...mine.filter((camera) => !theirs.includes(camera) && !before.includes(camera)),
];

/** Cameras, a screenful at a time. A venue is split only if it fills more than one. @param {string[]} all */
function paginate(all) {
  /** @type {Omit<Page, "key">[]} */
  const pages = [];
  for (const venue of new Set(all.map((camera) => splitName(camera)[0]))) {
    const own = all.filter((camera) => camera.startsWith(`${venue}/`));
    for (let first = 0; first < own.length; first += TILES_PER_PAGE) {
      const cameras = own.slice(first, first + TILES_PER_PAGE);
      const title = own.length > TILES_PER_PAGE ? `${venue} ${first + 1}–${first + cameras.length}` : venue;
      const last = pages.at(-1);
      if (!last || last.cameras.length + cameras.length > TILES_PER_PAGE) pages.push({ title, cameras });
      else Object.assign(last, { title: `${last.title} · ${title}`, cameras: [...last.cameras, ...cameras] });
    }
  }
  return pages;
}
