// Which cameras are on the tiles: a venue's, one of the operator's own pages, or what a search has found.

/** @import {Desk} from "./desk.js" */
/** @import {Switcher} from "./switcher.js" */
import { button, greyed, REACTION_MS } from "./controls.js";
import { byId, refill, reveal, setText } from "./dom.js";
import { search, splitName } from "./names.js";
import { PageEditor, TILES_PER_PAGE } from "./page-editor.js";
import { goneAt, PersonalPages } from "./personal.js";

/** No venue's name has one, so it keeps a personal page's title apart from theirs. */
const PERSONAL = "* ";

/**
 * `key` is what a tab remembers a page by: the title of one's own, or else the ids of its cameras.
 * @typedef {{title: string, cameras: string[], key: string}} Page
 */

export class Pages {
  #personal;
  #editor;
  /** @type {{from?: string[], pages: Page[]}} */
  #venues = { pages: [] };
  /** Taken over only in `update`, which notices if the tiles move. @type {PersonalPages["all"]} */
  #own = [];
  #wereRead = false;
  #query = byId("search", HTMLInputElement);
  #shiftedAt = -Infinity;
  #tabsShiftedAt = -Infinity;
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
    this.#editor = new PageEditor(desk, switcher, this.#personal);
    this.#editor.onSaved = (name) => {
      this.#own = this.#personal.all;
      this.#choose(name && PERSONAL + name);
    };
    byId("new-page").onclick = () => this.#editor.open("", [], this.#query.value);
    byId("edit-page").onclick = () => {
      const page = this.#own.find(({ name }) => PERSONAL + name === this.#page?.key);
      if (page && !this.#found) this.#editor.open(page.name, page.cameras, this.#query.value);
      else switcher.refuse("Edit", "the tiles are not a page of your own");
    };
  }

  /** In the order of their keys. */
  get cameras() {
    return (this.#found ?? this.#page?.cameras ?? []).slice(0, TILES_PER_PAGE);
  }

  /** Whether a change of the show, or an edit in another tab, has only just put other cameras under the operator's fingers. */
  get hasShifted() {
    return performance.now() - this.#shiftedAt < REACTION_MS;
  }

  /** Whether the next `update` brings an edit that was made elsewhere. */
  get hasNews() {
    return this.#wereRead && this.#personal.all !== this.#own;
  }

  /** @param {number} step */
  turn(step) {
    if (performance.now() - this.#tabsShiftedAt < REACTION_MS)
      return this.#switcher.refuseChoice("another page", "the pages have just moved");
    const all = this.#all;
    const next = all[all.findIndex(({ title }) => title === this.#page?.title) + step];
    if (next) this.#choose(next.key);
  }

  update() {
    this.#personal.update();
    this.#editor.update();
    const { cameras, chosen } = this.#switcher;
    if (cameras !== this.#venues.from || this.#personal.all !== this.#own) {
      const before = this.#identities.toIds(this.cameras);
      const others = this.#othersBySteps;
      const ids = (this.#identities = this.#desk.identities);
      const pages = paginate(cameras).map((page) => ({ ...page, key: ids.toIds(page.cameras).join(" ") }));
      this.#venues = { from: cameras, pages };
      const renamed = successorOf(chosen.page, this.#own, this.#personal.all);
      this.#own = this.#personal.all;
      if (renamed) this.#switcher.choosePage(renamed);
      const after = ids.toIds(this.cameras);
      if (before.some((id, place) => id !== after[place])) this.#shiftedAt = performance.now();
      const now = this.#othersBySteps;
      if ([...others].some(([steps, title]) => title !== now.get(steps)))
        this.#tabsShiftedAt = performance.now();
    }
    this.#wereRead = this.#personal.areRead;
    const { page: key } = this.#switcher.chosen;
    const page = key ? this.#page : this.#venues.pages.at(0);
    if (page && page.key !== key) this.#switcher.choosePage(page.key);

    const found = this.#found;
    const shown = found ? undefined : this.#page?.title;
    const tabs = this.#all.map(({ title, key }) => ({ title, key }));
    refill(byId("pages"), [tabs, shown], () => {
      requestAnimationFrame(() => reveal(document.querySelector("#pages [aria-pressed=true]")));
      return tabs.map(({ title, key }) =>
        button(title.replace(PERSONAL, "★ "), () => this.#choose(key), {
          ariaPressed: String(title === shown),
        }),
      );
    });
    Object.assign(byId("edit-page"), greyed(!shown?.startsWith(PERSONAL)));
    byId("pages").dataset.lack = this.#personal.doubt;
    setText("found", found ? `${this.cameras.length} of ${found.length}` : "");
    byId("tiles").dataset.empty = found ? "No camera has all of those words." : "Choose a page of cameras.";
  }

  /** The titles of the other pages, by how many turns away they are. */
  get #othersBySteps() {
    const titles = this.#all.map(({ title }) => title);
    const here = titles.indexOf(this.#page?.title ?? "");
    const steps = new Map(here < 0 ? [] : titles.map((title, place) => [place - here, title]));
    steps.delete(0);
    return steps;
  }

  get #all() {
    const ids = this.#identities;
    const own = this.#own.map(({ name, cameras }) => ({
      title: PERSONAL + name,
      key: PERSONAL + name,
      cameras: cameras.map((id, place) => (ids.hasLeft(id) ? goneAt(place) : ids.toNames(id))),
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
}

/**
 * If the page with that key has been renamed elsewhere, its new key: that of a new page with most of its cameras.
 * @param {string | null | undefined} key
 * @param {PersonalPages["all"]} before
 * @param {PersonalPages["all"]} after
 */
function successorOf(key, before, after) {
  const old = before.find(({ name }) => PERSONAL + name === key);
  if (!old || after.some(({ name }) => name === old.name)) return undefined;
  const heir = after.find(
    ({ name, cameras }) =>
      !before.some((page) => page.name === name) &&
      2 * cameras.filter((camera) => old.cameras.includes(camera)).length > old.cameras.length,
  );
  return heir && PERSONAL + heir.name;
}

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
