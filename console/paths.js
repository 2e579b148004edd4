// The engineer's two views of paths: all of them ranked, and those of one node.

/** @import {Desk} from "./desk.js" */
/** @import {Path, Status} from "./types.js" */
import { Charts } from "./charts.js";
import { byId, make, setOptions, setText, styled } from "./dom.js";
import { fillTable, MAX_ROWS } from "./tables.js";

/** Hundreds of canvases would freeze the page, so a row that is out of sight only keeps a chart's place. */
const CHARTED_ROWS = 12;
/** In the ranking, each percent of loss counts as this much delay. */
const MS_FOR_A_PERCENT = 25;
/** Paths that differ by less keep their order, so that rows stand still. */
const RANK_STEP_MS = 5;
const POOR_LOSS = 0.03;
const NOTABLE_LOSS = 0.002;

/** @param {string} node */
const siteOf = (node) => node.split("/")[0];
/** @param {number} path */
const nameOf = (path) => (path === 0 ? "LAN" : `Path ${path}`);
/** @param {Path} path */
function badness({ up, delay_ms: delayMs, jitter_ms: jitterMs, loss, worstLoss = 0 }) {
  const lossMs = 100 * Math.max(loss, worstLoss) * MS_FOR_A_PERCENT;
  return up ? Math.floor((delayMs + jitterMs + lossMs) / RANK_STEP_MS) : Number.MAX_VALUE;
}

/** An engineer looks after the trouble, by when the present figure may be back at nothing. @param {Status} status */
function withWorstLosses({ nodes, paths }) {
  const worst = new Map(
    nodes.flatMap(({ name: node, metrics }) =>
      metrics
        .filter(({ name }) => name === "path_worst_loss_ratio")
        .map(({ labels, value }) => [JSON.stringify([node, labels.peer, Number(labels.path)]), value]),
    ),
  );
  return paths.map((path) => ({
    ...path,
    worstLoss: worst.get(JSON.stringify([path.node, path.peer, path.path])),
  }));
}

/** @param {Path} path */
function figures({ up, delay_ms: delayMs, jitter_ms: jitterMs, loss, worstLoss = 0 }) {
  if (!up) return styled("bad", "down");
  const text = `${delayMs.toFixed(1)} + ${jitterMs.toFixed(1)} ms, ${(100 * loss).toFixed(1)}% lost`;
  const lately = worstLoss >= loss + NOTABLE_LOSS ? `, lately ${(100 * worstLoss).toFixed(1)}%` : "";
  return styled(Math.max(loss, worstLoss) >= POOR_LOSS ? "warning" : "note", text + lately);
}

/** @param {string} id @param {number} rows @returns {(row: number) => boolean} */
function inSight(id, rows) {
  const { scrollTop, scrollHeight } = byId(id);
  const top = Math.min(rows, MAX_ROWS) * (scrollTop / scrollHeight || 0);
  return (row) => row > top - 2 && row < top + CHARTED_ROWS;
}

export class Paths {
  #charts;
  /** @type {Status | null} */
  #status = null;
  /** Those that did not answer the desk. @type {Set<string>} */
  #silent = new Set();
  #isDue = false;

  /** @param {Desk} desk */
  constructor(desk) {
    const listSoon = () => {
      if (this.#isDue) return;
      this.#isDue = true;
      setTimeout(() => this.#list(), 100);
    };
    this.#charts = new Charts(desk, listSoon);
    byId("path-node").onchange = () => this.#list();
    byId("paths").onscroll = byId("ranking").onscroll = listSoon;
  }

  /** @param {Status} status */
  show(status) {
    this.#status = { ...status, paths: withWorstLosses(status) };
    this.#silent = new Set(status.nodes.flatMap(({ name, up }) => (up ? [] : name)));
    this.#list();
  }

  #list() {
    this.#isDue = false;
    if (!this.#status) return;
    this.#rank(this.#status.paths);
    this.#listOfNode(this.#status);
  }

  /** @param {Path} path @param {boolean} isInSight */
  #chart({ node, peer, path }, isInSight) {
    return make("div", { className: "chart" }, isInSight ? this.#charts.draw(node, peer, path) : "");
  }

  /** A row for each path between two sites, with the worst that any two of their nodes measure. @param {Path[]} paths */
  #rank(paths) {
    /** @type {Map<string, Path>} */
    const worst = new Map();
    for (const path of paths) {
      // A dead node would take the top rows with paths that may be sound.
      const sites = [siteOf(path.node), siteOf(path.peer)].sort();
      const key = JSON.stringify(this.#silent.has(path.peer) ? path.peer : [sites, path.path]);
      const known = worst.get(key);
      if (!known || badness(path) > badness(known)) worst.set(key, path);
    }
    const ranked = [...worst.values()].sort((a, b) => badness(b) - badness(a));
    const isInSight = inSight("ranking", ranked.length);
    const rows = ranked.map((path, row) => [
      path.node,
      path.peer,
      this.#silent.has(path.peer) ? "All" : nameOf(path.path),
      this.#silent.has(path.peer) ? styled("bad", "down: the node is silent") : figures(path),
      this.#chart(path, isInSight(row)),
    ]);
    setText("ranked-count", `${rows.length}`);
    fillTable("ranking", ["From", "To", "Path", "Delay + jitter, loss", "The last ten minutes"], rows);
  }

  /** @param {Status} status */
  #listOfNode({ nodes, paths }) {
    const names = nodes.map(({ name }) => name);
    const select = byId("path-node", HTMLSelectElement);
    const chosen = names.includes(select.value) ? select.value : names[0];
    setOptions(select, names, chosen);
    // A silent node's paths are shown from their other ends.
    const [near, far] = /** @type {("node" | "peer")[]} */ (
      this.#silent.has(chosen) ? ["peer", "node"] : ["node", "peer"]
    );
    const own = paths.filter((path) => path[near] === chosen);
    own.sort((a, b) => Number(a.path === 0) - Number(b.path === 0));
    const others = [...new Set(own.map((path) => path[far]))];
    const isInSight = inSight("paths", others.length);
    const rows = others.map((other, row) => {
      const silent = [chosen, other].find((name) => this.#silent.has(name));
      const cells = own
        .filter((path) => path[far] === other)
        .sort((a, b) => a.path - b.path)
        .map((path) =>
          make(
            "div",
            {},
            this.#chart(path, isInSight(row)),
            `${nameOf(path.path)}: `,
            silent && !path.up ? styled("bad", `down: ${silent} is silent`) : figures(path),
          ),
        );
      return [other, make("div", { className: "charts" }, ...cells)];
    });
    fillTable("paths", ["To", "The last ten minutes"], rows);
  }
}
