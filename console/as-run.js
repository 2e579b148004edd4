// The as-run log on the engineer's page: its newest cuts, a search, and the download.

/** @import {Desk} from "./desk.js" */
/** @import {LoggedCut} from "./types.js" */
import { byId, make, refill, setText, styled } from "./dom.js";
import { causeOf, keepsPicture } from "./names.js";
import { fillTable, MAX_ROWS } from "./tables.js";

const NEWEST = 50;
/** So many cuts before a time are read at once, for the last of each output. */
const LOOK_BACK = 2000;
/** An output that has none of those takes a search of its own. */
const MOST_LOOKED_UP = 30;
const HEADINGS = ["Timecode", "Frame", "Output", "Picture after", "Sound after", "Operator"];

/** @typedef {{cuts: LoggedCut[], missing: string[], next: string | null}} LogPage */

export class AsRun {
  /** The search whose cuts are shown. Empty while the newest are. */
  #search = new URLSearchParams();
  #desk;

  /** @param {Desk} desk */
  constructor(desk) {
    this.#desk = desk;
    const form = byId("as-run-search", HTMLFormElement);
    const [since, until] = /** @type {NodeListOf<HTMLInputElement>} */ (
      form.querySelectorAll("[type=datetime-local]")
    );
    const checkOrder = () =>
      until.setCustomValidity(
        since.valueAsNumber > until.valueAsNumber
          ? "Until is before From."
          : since.valueAsNumber === until.valueAsNumber
            ? "Until is left out, so give a later second."
            : "",
      );
    form.oninput = () => {
      checkOrder();
      nameDownload();
    };
    const nameDownload = () =>
      setText("download", typedIn(form).size > 0 ? "Download these as CSV" : "Download CSV");
    form.onsubmit = (event) => {
      event.preventDefault();
      this.#search = typedIn(form);
      nameDownload();
      setText("as-run-gap", "");
      byId("downloaded").replaceChildren();
      byId("as-run").replaceChildren(styled("note", "Searching…"));
      byId("standing").hidden = true;
      this.#list(this.#search, this.#search.size > 0 ? MAX_ROWS : NEWEST);
      if (this.#search.has("since")) this.#listStanding(this.#search);
    };
    form.onreset = () =>
      setTimeout(() => {
        checkOrder();
        form.requestSubmit();
      });
    // The file has what the fields say, even if they have not been searched for yet.
    byId("download").onclick = () => {
      if (!form.reportValidity()) return;
      if (String(typedIn(form)) !== String(this.#search)) form.requestSubmit();
      this.#download();
    };
  }

  /** The newest cuts, whatever is searched for. A search may read a month, so it is not made again unasked. */
  update() {
    const { show } = this.#desk;
    const names = { output: show?.productions.flatMap(({ outputs }) => outputs), camera: show?.cameras };
    for (const [kind, all = []] of Object.entries(names)) {
      const values = all.map(({ name }) => name);
      refill(byId(`${kind}-names`), values, () => values.map((value) => make("option", { value })));
    }
    return this.#list(new URLSearchParams(), NEWEST);
  }

  /** @param {URLSearchParams} search @param {number} limit */
  async #list(search, limit) {
    const isWanted = () => String(search) === String(this.#search);
    try {
      const page = await this.#read(search, limit);
      if (isWanted()) this.#show(page);
      return page;
    } catch (error) {
      if (isWanted())
        byId("as-run").replaceChildren(styled("warning", `The log cannot be read: ${causeOf(error)}.`));
      return null;
    }
  }

  /** @param {URLSearchParams} search @param {number} limit @returns {Promise<LogPage>} */
  async #read(search, limit) {
    return (await this.#desk.get(target("as-run", search, { limit: String(limit) }))).json();
  }

  /** A cut stays on air until the next, so a time between two cuts has a picture too. @param {URLSearchParams} search */
  async #listStanding(search) {
    const [output, camera, operator] = ["output", "camera", "operator"].map((key) => search.get(key));
    const until = String(search.get("since"));
    /** @param {string | null} name @param {number} limit */
    const before = (name, limit) =>
      this.#read(new URLSearchParams({ until, ...(name && { output: name }) }), limit);
    /** @type {Map<string, LoggedCut>} */
    const last = new Map();
    let gap = "";
    try {
      const pages = [await before(output, output ? 1 : LOOK_BACK)];
      const found = new Set(pages[0].cuts.map(({ output_id: id }) => id));
      const all =
        output || !pages[0].next
          ? []
          : (this.#desk.show?.productions.flatMap(({ outputs }) => outputs) ?? []);
      const quiet = all.filter(({ id }) => !found.has(id));
      for (const { name } of quiet.slice(0, MOST_LOOKED_UP)) pages.push(await before(name, 1));
      for (const cut of pages.flatMap(({ cuts }) => cuts)) last.set(cut.output_id, cut);
      if (quiet.length > MOST_LOOKED_UP)
        gap = "Outputs that were cut long before are left out. Search for one by name.";
      if (pages.some(({ missing }) => missing.length > 0))
        gap = "A later cut may be missing, since the log is not whole.";
    } catch (error) {
      gap = `The log cannot be read: ${causeOf(error)}.`;
    }
    if (search !== this.#search) return;
    const cuts = [...last.values()].filter(
      (cut) =>
        (!camera || [...cut.cameras, ...(cut.heard ?? [])].includes(camera)) &&
        (!operator || cut.operator === operator),
    );
    setText("standing-gap", gap);
    fillTable(
      "standing-cuts",
      HEADINGS,
      cuts.map((cut) => this.#rowOf(cut, false)),
    );
    byId("standing").hidden = false;
  }

  /** @param {LoggedCut} cut @param {boolean} isKept Only its sound was cut. */
  #rowOf(cut, isKept) {
    const { frame, output, cameras, heard = [], operator, notice } = cut;
    return [
      this.#desk.timeOf(cut),
      String(frame),
      output,
      `${cameras.join(" + ")}${isKept ? " (unchanged)" : ""}${cut.off_air ? ` (fell due off air${cut.unsure ? ", as far as the routers can tell" : ""})` : ""}${cut.superseded ? " (only at a hub that had been replaced)" : ""}`,
      heard.map((sound) => sound ?? "silence").join(" + "),
      operator ?? `(${notice?.replace("_", " ")})`,
    ];
  }

  /** @param {LogPage} page */
  #show({ cuts, missing, next }) {
    const notes = [
      missing.length > 0
        ? `Without ${missing.join(", ")}, or some of its cuts: no router that answers is sure to have them all. After an order to start, search from the row that marks it.`
        : "",
      next && this.#search.size > 0 ? `These are the newest ${cuts.length}. The download has all.` : "",
    ];
    setText("as-run-gap", notes.join(" ").trim());
    // A search for a camera or an operator leaves out cuts in between.
    const hasEveryCut = !this.#search.has("camera") && !this.#search.has("operator");
    /** @type {Map<string, LoggedCut>} */
    const before = new Map();
    const rows = cuts.map((cut) => {
      const { output_id: id, heard = [] } = cut;
      const isKept = hasEveryCut && heard.length > 0 && keepsPicture(cut, before.get(id));
      before.set(id, cut);
      return this.#rowOf(cut, isKept);
    });
    if (rows.length === 0 && this.#search.has("since"))
      byId("as-run").replaceChildren(styled("note", "No such cut was made in that time."));
    else fillTable("as-run", HEADINGS, rows.reverse());
  }

  async #download() {
    const button = byId("download", HTMLButtonElement);
    /** @param {string} className @param {string} text */
    const say = (className, text) => byId("downloaded").replaceChildren(styled(className, text));
    button.disabled = true;
    try {
      const { file, headers } = await this.#desk.download(target("as-run.csv", this.#search), (bytes) =>
        say("note", `${(bytes / 1e6).toFixed(1)} MB so far`),
      );
      const link = make("a", { href: URL.createObjectURL(file), download: "as-run.csv" });
      link.click();
      URL.revokeObjectURL(link.href);
      if (headers.has("as-run-missing")) say("warning", "Saved, but incomplete: see its last row.");
      else say("note", "Saved.");
    } catch (error) {
      say("bad", `The download failed: ${causeOf(error)}`);
    }
    button.disabled = false;
  }
}

/** @param {HTMLFormElement} form */
function typedIn(form) {
  const search = new URLSearchParams();
  for (const { name, type, value, validity } of form.querySelectorAll("input")) {
    if (value.trim() && !validity.rangeOverflow)
      search.set(name, type === "text" ? value.trim() : inUtc(value));
  }
  return search;
}

/** A field for a time has no zone, and every time on the page is in UTC. @param {string} value */
const inUtc = (value) => new Date(`${value}Z`).toISOString();

/** @param {string} route @param {URLSearchParams} search @param {Record<string, string>} more */
function target(route, search, more = {}) {
  const parameters = [...search, ...Object.entries({ ...more, partial: "1" })];
  return `/v1/${route}?${parameters.map(([name, value]) => `${name}=${encodeURIComponent(value)}`).join("&")}`;
}
