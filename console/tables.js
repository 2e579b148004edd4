import { byId, make, styled } from "./dom.js";

/** A table is laid out afresh each second, and ten times Kestrel has over a thousand rows of slack. */
export const MAX_ROWS = 200;

/** @param {string} id @param {string[]} headings @param {(Node | string)[][]} rows */
export function fillTable(id, headings, rows) {
  const table = make(
    "table",
    {},
    make("tr", {}, ...headings.map((heading) => make("th", {}, heading))),
    ...rows.slice(0, MAX_ROWS).map((cells) => make("tr", {}, ...cells.map((cell) => make("td", {}, cell)))),
  );
  const parts = [rows.length > 0 ? table : styled("note", "None.")];
  if (rows.length > MAX_ROWS)
    parts.push(styled("note", `And ${rows.length - MAX_ROWS} more, which framelock status --json lists.`));
  // Text that is replaced is no longer selected. Two charts pass for equal whatever they show.
  const old = byId(id).children;
  const isSame = old.length === parts.length && parts.every((part, at) => part.isEqualNode(old[at]));
  if (!isSame || table.querySelector("canvas")) byId(id).replaceChildren(...parts);
}
