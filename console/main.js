import { fromAddress, putInAddress } from "./address.js";
import { countTroubles } from "./air.js";
import { Desk } from "./desk.js";
import { byId, oncePerRefresh, setText } from "./dom.js";
import { Engineer } from "./engineer.js";
import { Gallery } from "./gallery.js";
import { Sound } from "./sound.js";
import { Wall } from "./wall.js";

/** Staleness has no event of its own, so the page looks for it this often. */
const UPDATE_PERIOD_MS = 100;
const SIGN_IN_TIMEOUT_MS = 5000;
/** The address names one of these, or else it is the gallery's. */
const OTHER_PAGES = ["wall", "engineer"];

/** Whoever signs in does not inherit the shots or the salvo that another lined up. @param {string} token */
function useToken(token) {
  if (token !== sessionStorage.getItem("token"))
    for (const key of ["previews", "salvo", "locks", "bookings"]) sessionStorage.removeItem(key);
  sessionStorage.setItem("token", token);
}

/** A link may carry a token after its '#', which no server sees. It is taken out of the address at once. */
function findToken() {
  const linked = fromAddress("token");
  if (linked) useToken(linked);
  putInAddress("token", null);
  return sessionStorage.getItem("token");
}

/** Anything else would not even be let into a header. @param {string} text */
const isToken = (text) => /^\w+$/.test(text);

/** @param {string} cause */
function signIn(cause) {
  const dialog = byId("sign-in", HTMLDialogElement);
  if (dialog.open) return;
  setText("sign-in-cause", cause);
  dialog.onclose = () => dialog.showModal();
  // A token is tried before the page is loaded again, since that would drop whatever is typed meanwhile.
  dialog.onsubmit = async (event) => {
    event.preventDefault();
    const field = byId("token", HTMLInputElement);
    const token = field.value.trim();
    field.value = "";
    setText("sign-in-cause", isToken(token) ? "Asking the desk…" : "That is not a token.");
    if (!isToken(token)) return;
    try {
      const response = await fetch("/v1/show", {
        headers: { authorization: `Bearer ${token}` },
        signal: AbortSignal.timeout(SIGN_IN_TIMEOUT_MS),
      });
      if (!response.ok) return setText("sign-in-cause", (await response.json()).error);
      useToken(token);
      location.reload();
    } catch {
      setText("sign-in-cause", "The desk cannot be reached.");
    }
  };
  dialog.showModal();
}

function showChosenPage() {
  const chosen = OTHER_PAGES.find((page) => fromAddress(page) !== null) ?? "gallery";
  for (const page of document.querySelectorAll("main")) page.hidden = page.id !== chosen;
  for (const link of document.querySelectorAll("a")) link.ariaCurrent = String(link.hash === `#${chosen}`);
}

/** @param {string} token */
function run(token) {
  const desk = new Desk(token);
  const sound = new Sound(desk);
  const gallery = new Gallery(desk, sound);
  const wall = new Wall(desk, sound);
  const engineer = new Engineer(desk);
  const update = () => {
    showChosenPage();
    gallery.update();
    wall.update();
    const isAtGallery = !byId("gallery").hidden && !document.hidden;
    const { output, production } = gallery.switcher;
    sound.update((isAtGallery && output ? [output] : wall.inSight).map(({ name }) => name));
    engineer.update();
    // The wall and the engineer's page are of every production, whichever the gallery has.
    const isOfAll = byId("gallery").hidden;
    const isLive = isOfAll ? desk.isAllLive : gallery.switcher.isLive;
    const mayCut = production && !isOfAll ? gallery.switcher.mayCut : desk.grant?.productions.length;
    const cause = production || isOfAll ? "no router confirms this" : "choose a production";
    const absence = desk.isDenied ? "the desk refuses your token" : "reconnecting to the desk";
    const trouble = `Not live: ${desk.connected ? cause : absence}`;
    document.body.dataset.state = isLive ? "live" : "stale";
    const outputs = isOfAll ? desk.shownOutputs : gallery.switcher.outputs;
    const offAir = desk.connected ? countTroubles(outputs) : "";
    const isAsking = outputs.some(({ air }) => !air);
    const isRigging = !isOfAll && production && desk.show?.states[production.name] === "rigging";
    const calm = offAir ? "" : isAsking ? "Asking the receivers" : "Live";
    const verdict = isLive ? (isRigging ? "Rigging: no alarms" : calm) : trouble;
    const hasFallback = outputs.some(({ lost }) => lost.length > 0);
    document.body.dataset.air = offAir ? "off" : isAsking ? "unknown" : hasFallback ? "fallback" : "on";
    setText("state", [verdict, offAir].filter(Boolean).join(" · "));
    setText("show-name", desk.show ? `${desk.show.name} · ${desk.show.desk}` : "");
    setText("operator", desk.grant ? `${desk.grant.operator}${mayCut ? "" : " (view only)"}` : "");
  };
  // A burst of events makes one update.
  const updateSoon = oncePerRefresh(update);
  sound.onMeters = () => (byId("wall").hidden ? gallery : wall).drawSoon();
  desk.onChange = updateSoon;
  desk.onShow = update;
  desk.onDenied = signIn;
  for (const type of ["keydown", "pointerdown", "click", "change", "input"])
    addEventListener(type, updateSoon);
  setInterval(update, UPDATE_PERIOD_MS);
}

byId("sign-out").onclick = () => {
  sessionStorage.clear();
  putInAddress("pages", null);
  location.reload();
};
for (const link of document.querySelectorAll("a")) {
  link.onclick = (event) => {
    event.preventDefault();
    // So that Back returns to this view.
    if (link.ariaCurrent !== "true") history.pushState(null, "");
    for (const page of OTHER_PAGES) putInAddress(page, link.hash === `#${page}` ? "" : null);
  };
}
addEventListener("hashchange", () => fromAddress("token") && location.reload());
const token = findToken();
if (token && isToken(token)) run(token);
else signIn(token ? "That is not a token." : "");
