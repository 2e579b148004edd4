// A press acts on what the operator chose, whatever has been renamed, moved, refused or reloaded since.
import assert from "node:assert/strict";
import fs from "node:fs";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { launchBrowser, Tab } from "./browser.js";
import { eventually, Show } from "./show.js";

/** @import {Browser, BrowserContext, Locator} from "playwright-core" */

const PLAIN = {
  cameras: ["cam1", "cam2", "cam3", "cam4"],
  outputs: ["out1", "out2", "out3", "out4"],
  /** @type {Record<string, string>} */
  venues: {},
  /** Outputs after the split screen. @type {string[]} */
  last: [],
  /** Each cuts the first output to the camera of its name. @type {string[]} */
  salvos: [],
};
/** The console holds back a second take for this long. */
const DOUBLE_CLICK_MS = 500;

const show = new Show();
/** @type {Record<string, string>} */
const tokens = {};
/** @type {Browser} */
let browser;
/** @type {BrowserContext} */
let context;
/** @type {Tab} */
let anna;

/** Each entry is a name, or NAME=ID. @param {string[]} entries @param {string} more */
const list = (entries, more = "") =>
  entries
    .map((entry) => entry.split("="))
    .map(([name, id = name]) => `{ name = "${name}", id = "${id}"${more} }`)
    .join(", ");

/** @param {Partial<typeof PLAIN>} change */
function write(change) {
  const { cameras, outputs, venues, last, salvos } = { ...PLAIN, ...change };
  return show.write({
    venues: { v1: `camera = [${list(cameras)}]`, v2: "cameras = 2", ...venues },
    productions: `[[production]]\nname = "world"
      output = [${list(outputs, ', initial = "v2/cam1"')}, { name = "split", layers = 2, initial = ["v2/cam1", "v2/cam2"] }, ${list(last, ', initial = "v2/cam1"')}]
      ${salvos.map((name) => `[[production.salvo]]\nname = "${name}"\ncuts = [{ output = "out1", camera = "v1/${name}" }]`).join("\n")}
      [[production]]\nname = "news"\noutput = [{ name = "main", initial = "v2/cam1" }]`,
  });
}

/** Returns once the desk has the new file. @param {Partial<typeof PLAIN>} change */
async function reloadShow(change) {
  const described = async () => JSON.stringify((await show.call("/v1/show")).body);
  const [text, old] = [fs.readFileSync(show.file, "utf8"), await described()];
  if (fs.readFileSync(write(change).file, "utf8") === text) return;
  for (const name of show.roles.keys()) show.signal(name, "SIGHUP");
  await eventually(async () => (await described()) !== old);
}

/** @param {string} operator */
const openTab = async (operator) => {
  return new Tab(await context.newPage()).open(`${show.url}/#token=${tokens[operator]}`);
};
/** @param {string} output */
const choose = (output, tab = anna) => tab.row(output).locator("b").click();
/** @param {string} output @param {(string | null)[]} cameras */
const isPreviewed = (output, ...cameras) =>
  eventually(async () => JSON.stringify((await show.output(output)).preview) === JSON.stringify(cameras));
/** Until the tab has had that many answers to its takes. @param {number} count */
const answered = (count) =>
  anna.page
    .locator("#log li[data-result]")
    .nth(count - 1)
    .waitFor();

/** Presses keys as soon as an element's children change, however slow the machine is. @param {string} id @param {string[]} keys */
const pressOnChange = (id, ...keys) =>
  anna.page.evaluate(
    ({ id, keys }) =>
      new MutationObserver((_, observer) => {
        observer.disconnect();
        for (const key of keys) dispatchEvent(new KeyboardEvent("keydown", { key, code: `Digit${key}` }));
      }).observe(/** @type {Node} */ (document.getElementById(id)), { childList: true }),
    { id, keys },
  );

/**
 * Clicks where an element is now, if one is given, and presses keys, in the instant that another's children change.
 * @param {string} id @param {string} selector @param {string[]} keys
 */
const actOnChange = (id, selector, ...keys) =>
  anna.page.evaluate(
    ({ id, selector, keys }) => {
      const box = selector ? document.querySelector(selector)?.getBoundingClientRect() : undefined;
      const [clientX, clientY] = box ? [box.right - 6, box.top + box.height / 2] : [0, 0];
      const pointer = { clientX, clientY, pointerType: "mouse", detail: 1, bubbles: true };
      const clicks = box ? ["pointerdown", "click"].map((type) => new PointerEvent(type, pointer)) : [];
      const then = performance.now();
      new MutationObserver((_, observer) => {
        observer.disconnect();
        const { now } = performance;
        performance.now = () => then;
        for (const click of clicks) document.elementFromPoint(clientX, clientY)?.dispatchEvent(click);
        for (const key of keys) dispatchEvent(new KeyboardEvent("keydown", { key, code: `Digit${key}` }));
        performance.now = now;
      }).observe(/** @type {Node} */ (document.getElementById(id)), { childList: true });
    },
    { id, selector, keys },
  );

/** From now on, whatever moves has only just moved, however slow the machine is. */
const stopClock = () =>
  anna.page.evaluate(() => {
    const then = performance.now();
    performance.now = () => then;
  });

/**
 * Sends the events of a press, and returns what sends those of its end. A slow machine would make a real touch too
 * long for a tap.
 * @param {Locator} button @param {"mouse" | "touch"} pointerType
 */
async function holdDown(button, pointerType) {
  const downs = pointerType === "mouse" ? ["pointerdown", "mousedown"] : ["pointerdown"];
  const ups = ["pointerup", ...(pointerType === "mouse" ? [] : ["mousedown"]), "mouseup", "click"];
  const pointer = await button.evaluate(
    (element, { pointerType, downs }) => {
      const { x, y } = element.getBoundingClientRect();
      const pointer = { clientX: x + 9, clientY: y + 9, pointerType, detail: 1, bubbles: true };
      for (const type of downs) element.dispatchEvent(new PointerEvent(type, pointer));
      return pointer;
    },
    { pointerType, downs },
  );
  return () =>
    button.evaluate(
      (element, { pointer, ups }) =>
        ups.forEach((type) => element.dispatchEvent(new PointerEvent(type, pointer))),
      { pointer, ups },
    );
}

/** Makes the tab one that is worked by touch. */
async function useTouch() {
  await context.close();
  context = await browser.newContext({ viewport: { width: 1280, height: 800 }, hasTouch: true });
  anna = await openTab("anna");
}

/** Opens the dialog, and types a time that no test reaches. @param {string} minutes */
async function typeBooking(minutes) {
  const hour = new Date(Date.now() + 7_200_000).toISOString().slice(11, 13);
  await anna.press("b");
  await anna.page.fill("#booking-timecode", `${hour}${minutes}0000`);
}
/** @param {Record<string, string[]>} pages */
const savePages = (pages) => show.call("/v1/page-edits", { pages }, tokens.ben);
const savedPages = async () => (await show.call("/v1/pages", undefined, tokens.ben)).body.pages;
/** Makes the tab one of an operator who has a page, and shows that. @param {string[]} cameras */
async function openOwnPage(cameras) {
  await savePages({ Own: cameras });
  anna = await openTab("ben");
  await anna.page.click("text=★ Own");
  await anna.says("#pages [aria-pressed=true]", "Own");
}

describe("a press acts on what the operator chose", () => {
  before(async () => {
    await write({}).up();
    browser = await launchBrowser();
    for (const name of ["anna", "ben"]) tokens[name] = await show.admit(name, "-p", "*");
    tokens.nina = await show.admit("nina", "-p", "news");
  });
  beforeEach(async () => {
    await reloadShow({});
    context = await browser.newContext({ viewport: { width: 1280, height: 800 } });
    anna = await openTab("anna");
  });
  afterEach(() => context.close());
  after(() => Promise.all([browser.close(), show.down()]));

  test("a preview stays with its camera when two cameras swap names", async () => {
    await anna.press("4");
    await reloadShow({ cameras: ["cam1", "cam2", "cam4=cam3", "cam3=cam4"] });
    await anna.page.waitForSelector(".tile:nth-child(4)[aria-label='v1/cam3']");
    await anna.press(" ");
    assert.deepEqual(await anna.takes(), [{ "world/out1": ["v1/cam3"] }]);
  });

  test("the chosen output stays chosen when two outputs swap names", async () => {
    await anna.press("ArrowDown", "2");
    await reloadShow({ outputs: ["out2=out1", "out1=out2", "out3", "out4"] });
    await anna.page.waitForSelector("#outputs li:nth-child(2)[aria-label='world/out1']");
    await anna.press(" ");
    assert.deepEqual(await anna.takes(), [{ "world/out1": ["v1/cam2"] }]);
  });

  test("a salvo follows renames that came while its page was closed", async () => {
    await anna.press("3", "s", "ArrowDown", "4", "s");
    await anna.page.goto("about:blank");
    await reloadShow({
      cameras: ["cam1", "cam2", "goal=cam3", "cam4"],
      outputs: ["out1", "clean=out2", "out3", "out4"],
    });
    await anna.open(show.url);
    await anna.says("#output-name", /^world\/clean$/);
    await anna.press(" ");
    assert.deepEqual(await anna.takes(), [{ "world/out1": ["v1/goal"], "world/clean": ["v1/cam4"] }]);
  });

  test("a booking that is being typed follows a swap of names", async () => {
    await anna.press("ArrowDown", "ArrowDown", "4", "b");
    await reloadShow({ cameras: ["cam1", "cam2", "cam4=cam3", "cam3=cam4"] });
    await anna.says("#booking-cuts", "world/out3 → v1/cam3");
    await anna.page.fill("#booking-date", "2100-01-01");
    await anna.page.fill("#booking-timecode", "12000000");
    await anna.press("Enter");
    assert.deepEqual(await anna.takes(), [{ "world/out3": ["v1/cam3"] }]);
  });

  test("an output that leaves the show leaves the salvo, and the page says so", async () => {
    await anna.press("1", "s");
    await anna.row("world/out4").getByRole("button", { name: "Salvo" }).click();
    await anna.says("#take", "Salvo of 2");
    await reloadShow({ outputs: ["out1", "out2", "out3"] });
    await anna.says("#refusal", "1 of its outputs left the show");
    await anna.says("#take", "Salvo of 1");
  });

  test("a salvo is spent by its booking", async () => {
    await anna.press("3", "s", "ArrowDown", "3", "s", "b");
    const hour = new Date(Date.now() + 7_200_000).toISOString().slice(11, 13);
    await anna.page.fill("#booking-timecode", `${hour}000000`);
    await anna.press("Enter");
    await anna.page.waitForSelector("#booking", { state: "hidden" });
    await anna.page.click(".tile[aria-label='v1/cam4']", { position: { x: 5, y: 5 } });
    await anna.press(" ");
    assert.deepEqual((await anna.takes()).slice(1), [{ "world/out2": ["v1/cam4"] }]);
  });

  test("a layer that is booked does not air with the next take of another", async () => {
    await choose("world/split");
    await anna.press("3");
    await typeBooking("10");
    await anna.press("Enter");
    await anna.page.waitForSelector("#booking", { state: "hidden" });
    await anna.press("y", "4", " ");
    assert.deepEqual((await anna.takes()).slice(1), [{ "world/split": [null, "v1/cam4"] }]);
    await eventually(async () => !(await show.output("world/split")).preview[0]);
  });

  test("what is booked cannot be taken, even before the booking's answer", async () => {
    await anna.press("3");
    await isPreviewed("world/out1", "v1/cam3");
    await typeBooking("20");
    await anna.page.evaluate(() => {
      for (const id of ["confirm-booking", "leave-booking"]) document.getElementById(id)?.click();
      document.getElementById("take")?.dispatchEvent(new MouseEvent("click", { clientX: 500 }));
    });
    assert.equal((await anna.takes()).length, 1);
    await anna.says("#log", "you have nothing on its preview");
  });

  test("a booking that is refused in its dialog leaves its preview", async () => {
    await anna.press("3");
    await typeBooking("99");
    await anna.press("Enter");
    await anna.says("#booking-refusal", "Refused");
    await anna.page.click("#leave-booking");
    await anna.page.evaluate(() => document.getElementById("take")?.click());
    assert.deepEqual((await anna.takes()).slice(1), [{ "world/out1": ["v1/cam3"] }]);
  });

  test("a booking that is refused does not bring back a camera that has left the show", async () => {
    await reloadShow({ venues: { v3: "cameras = 1" } });
    await anna.says("#pages", "v3");
    // The booking is held up. The preview is lost, since a camera that the schedule has cannot be removed.
    await anna.page.evaluate(() => {
      const { send } = WebSocket.prototype;
      WebSocket.prototype.send = function (/** @type {string} */ message) {
        if (message.includes('"take"')) addEventListener("release", () => send.call(this, message));
        else if (!message.includes('"preview"')) send.call(this, message);
      };
    });
    await anna.press("7");
    await typeBooking("99");
    await anna.press("Enter");
    await reloadShow({});
    await anna.page.waitForSelector(".tile[aria-label='v3/cam1']", { state: "detached" });
    await anna.page.evaluate(() => dispatchEvent(new Event("release")));
    await anna.page.waitForSelector("#booking-refusal:not(:empty)");
    assert.equal(await anna.page.evaluate(() => sessionStorage.getItem("previews")), "[]");
  });

  test("a booking leaves the preview that another tab of its operator has made since", async () => {
    const other = await openTab("anna");
    await anna.press("2");
    await typeBooking("30");
    await isPreviewed("world/out1", "v1/cam2");
    await other.press("3");
    await isPreviewed("world/out1", "v1/cam3");
    // The desk tells of outputs in order, so the tab has heard of that preview once it shows this one.
    await choose("world/out4", other);
    await other.press("3");
    await anna.says("#outputs li[aria-label='world/out4'] .note", "cam3");
    await anna.press("Enter");
    await anna.page.waitForSelector("#booking", { state: "hidden" });
    assert.equal((await anna.takes()).length, 1);
    assert.equal(anna.sent.at(-1).type, "take");
  });

  test("a tap on a tile that is greyed leaves no other camera for Take", async () => {
    await useTouch();
    await reloadShow({ venues: { v3: "cameras = 1" } });
    await openOwnPage(["v1/cam1", "v3/cam1"]);
    await anna.press("1");
    await reloadShow({});
    await anna.page.locator(".tile.gone").tap({ force: true });
    await anna.page.tap("#take");
    await savePages({ Own: [] });
    assert.deepEqual(await anna.takes(), []);
    await anna.says("#log", "so your preview is empty now");
  });

  test("a tap on a Salvo button that is greyed leaves no part of the salvo for Take", async () => {
    await useTouch();
    await anna.press("2", "ArrowDown", "3", "s");
    await stopClock();
    await reloadShow({ outputs: ["out1", "out2", "out4", "out3"] });
    await anna.page.waitForSelector("#outputs li:nth-child(3)[aria-label='world/out4']");
    await anna.row("world/out1").getByText("Salvo").tap({ force: true });
    await anna.page.tap("#take");
    assert.deepEqual(await anna.takes(), []);
    await anna.says("#log", "the outputs have just moved");
  });

  test("a click on a button that is made anew while the mouse is down is refused, since it may now do something else", async () => {
    await anna.row("world/out1").getByText("Lock", { exact: true }).hover();
    await anna.page.mouse.down();
    await show.call("/v1/locks", { output: "world/out1", locked: true }, tokens.anna);
    await anna.row("world/out1").getByRole("button", { name: "Lock", pressed: true }).waitFor();
    await anna.page.mouse.up();
    try {
      await anna.says("#log", "just moved");
      assert.equal((await show.output("world/out1")).locked_by, "anna");
    } finally {
      show.succeed("unlock", "world/out1", "--force");
    }
  });

  test("a tap on a button that is made anew while the finger is down is refused, and the next one counts", async () => {
    const lock = anna.row("world/out1").getByRole("button", { name: "Lock", disabled: false });
    try {
      const lift = await holdDown(lock, "touch");
      await show.call("/v1/locks", { output: "world/out1", locked: true }, tokens.anna);
      await anna.row("world/out1").getByRole("button", { name: "Lock", pressed: true }).waitFor();
      await lift();
      await anna.says("#log", "just moved");
      assert.equal(anna.sent.filter(({ type }) => type === "lock").length, 0);
      const liftAgain = await holdDown(lock, "touch");
      await liftAgain();
      await anna.says("#log", "unlock world/out1");
    } finally {
      show.succeed("unlock", "world/out1", "--force");
    }
  });

  test("a mouse that slides off a row's button does not choose that row", async () => {
    await anna.press("ArrowDown", "2", "ArrowUp", "3");
    await anna.row("world/out2").getByText("Lock", { exact: true }).hover();
    await anna.page.mouse.down();
    await anna.row("world/out2").locator("b").hover();
    await anna.page.mouse.up();
    await anna.press(" ");
    assert.deepEqual(await anna.takes(), [{ "world/out1": ["v1/cam3"] }]);
  });

  test("a click on Cancel counts, though a later booking comes while the mouse is down", async () => {
    anna = await openTab("nina");
    const { frame } = (await show.call("/v1/clock")).body;
    /** @param {string} camera @param {number} ahead */
    const book = async (camera, ahead) => {
      await show.call("/v1/takes", { changes: { "news/main": [camera] }, frame: frame + ahead });
      await anna.says("#bookings", camera);
    };
    try {
      await book("v1/cam3", 50_000);
      const lift = await holdDown(
        anna.page.locator("#bookings button[aria-disabled=false]").first(),
        "mouse",
      );
      await book("v1/cam4", 60_000);
      await lift();
      await anna.says("#log", /cancel .*cam3/);
    } finally {
      for (const { sender, sequence } of (await show.output("news/main")).bookings)
        await show.call("/v1/cancels", { production: "news", booking: { sender, sequence } });
    }
  });

  for (const [what, outputs] of Object.entries({
    greyed: ["out1", "out2", "out4", "out3"],
    "moved away": ["out3", "out2", "out1", "out4"],
  })) {
    test(`a click on a Salvo button that is ${what} while the mouse is down leaves no part of the salvo for Take`, async () => {
      await anna.press("2", "ArrowDown", "3", "s");
      await anna.row("world/out1").getByText("Salvo").hover();
      await anna.page.mouse.down();
      await stopClock();
      await reloadShow({ outputs });
      await anna.page.waitForSelector(`#outputs li:nth-child(3)[aria-label='world/${outputs[2]}']`);
      await anna.page.mouse.up();
      await anna.press(" ");
      assert.deepEqual(await anna.takes(), []);
      await anna.says("#log", "just moved");
    });
  }

  test("a double click on Salvo counts once, though its first click makes the button anew", async () => {
    await anna.row("world/out1").getByText("Salvo").click();
    await anna.page.mouse.down({ clickCount: 2 });
    await reloadShow({ last: ["out5"] });
    await anna.row("world/out5").waitFor({ state: "attached" });
    await anna.page.mouse.up({ clickCount: 2 });
    await anna.press("ArrowDown", "s");
    await anna.says("#take", "Salvo of 2");
  });

  test("a tap on a greyed Edit, Fire or Cancel says why it does nothing", async () => {
    await useTouch();
    await reloadShow({ salvos: ["cam1", "cam2"] });
    await anna.page.waitForSelector("#open-salvos");
    // The buttons beside the pages may have moved.
    await sleep(1100);
    await anna.page.locator("#edit-page").tap({ force: true });
    await anna.says("#refusal", "not a page of your own");

    await stopClock();
    const { frame } = (await show.call("/v1/clock")).body;
    const book = (/** @type {number} */ ahead) =>
      show.call("/v1/takes", { changes: { "world/out4": ["v1/cam1"] }, frame: frame + ahead });
    const rows = await anna.page.locator("#bookings li").count();
    await book(9000);
    await anna.page.waitForSelector(`#bookings li:nth-child(${rows + 1})`, { state: "attached" });
    await book(8000);
    // The first row's button is replaced when the page hears of that booking.
    await anna.page.waitForSelector(`#bookings li:nth-child(${rows + 2})`, { state: "attached" });
    await anna.page
      .locator("#bookings button:is(:disabled, [aria-disabled=true])")
      .first()
      .tap({ force: true });
    await anna.says("#refusal", "the bookings have just moved");
    for (const ahead of [8000, 9000]) {
      const { body } = await show.call("/v1/cancels", { production: "world", frame: frame + ahead });
      assert.equal(body.result, "ack");
    }

    await anna.press("n");
    await anna.says("#salvo-list", "cam2");
    await reloadShow({ salvos: ["cam1", "cam3"] });
    await anna.says("#salvo-list", "cam3");
    await anna.page.locator(".fire").first().tap({ force: true });
    await anna.says("#refusal", "the salvos have just moved");
    assert.deepEqual(await anna.takes(), []);
  });

  test("a change of page moves no tile unawares, though the pages are read again with it", async () => {
    await openOwnPage(["v1/cam3"]);
    await stopClock();
    await anna.page.evaluate(() => {
      const { json } = Response.prototype;
      Response.prototype.json = async function () {
        const answer = await json.call(this);
        if (this.url.includes("/v1/pages"))
          /** @type {HTMLElement} */ (document.querySelector("#pages button:last-child")).click();
        return answer;
      };
      dispatchEvent(new Event("focus"));
    });
    await anna.page.waitForSelector(".tile[aria-label='v1/cam1']");
    await anna.page.evaluate(() => {
      const tile = /** @type {Element} */ (document.querySelector(".tile"));
      const { x, y } = tile.getBoundingClientRect();
      const pointer = { clientX: x + 9, clientY: y + 9, pointerType: "mouse", bubbles: true };
      const press = new PointerEvent("pointerdown", pointer);
      tile.dispatchEvent(Object.defineProperty(press, "timeStamp", { value: performance.now() }));
    });
    await anna.press(" ");
    await savePages({ Own: [] });
    assert.deepEqual(await anna.takes(), [{ "world/out1": ["v1/cam1"] }]);
  });

  test("a double click on Save saves once, and closes the editor", async () => {
    await openOwnPage(["v1/cam1"]);
    await anna.page.click("#edit-page");
    await anna.page.getByRole("checkbox", { name: "v1/cam3" }).check();
    await anna.page.route("**/v1/page-edits", async (route) => {
      const response = await route.fetch();
      await anna.page.evaluate(() => document.getElementById("save-page")?.click());
      await route.fulfill({ response });
    });
    await anna.page.click("#save-page");
    await anna.page.waitForFunction(() =>
      document.querySelector("#page-editor:not([open]), #page-refusal:not(:empty)"),
    );
    const pages = await savedPages();
    await savePages({ Own: [] });
    assert.deepEqual(pages, { Own: ["v1/cam1", "v1/cam3"] });
    assert.equal(await anna.page.isVisible("#page-editor"), false);
  });

  test("what is ticked while Save waits stays in the editor, and a second press saves it", async () => {
    await openOwnPage(["v1/cam1"]);
    await anna.page.click("#edit-page");
    await anna.page.getByRole("checkbox", { name: "v1/cam3" }).check();
    await anna.page.route(
      "**/v1/page-edits",
      async (route) => {
        await anna.page.getByRole("checkbox", { name: "v1/cam4" }).check();
        await route.continue();
      },
      { times: 1 },
    );
    await anna.page.click("#save-page");
    await anna.page.waitForFunction(() =>
      document.querySelector("#page-editor:not([open]), #page-refusal:not(:empty)"),
    );
    if (await anna.page.isVisible("#page-editor")) await anna.page.click("#save-page");
    await anna.page.waitForSelector("#page-editor", { state: "hidden" });
    const pages = await savedPages();
    await savePages({ Own: [] });
    assert.deepEqual(pages, { Own: ["v1/cam1", "v1/cam3", "v1/cam4"] });
  });

  test("Save keeps the keyboard's focus through a save that fails", async () => {
    await openOwnPage(["v1/cam1"]);
    await anna.page.click("#edit-page");
    await anna.page.route("**/v1/page-edits", (route) => sleep(100).then(() => route.abort()));
    await anna.page.click("#save-page");
    await anna.says("#page-refusal", "may not be saved");
    await savePages({ Own: [] });
    assert.equal(await anna.page.evaluate(() => document.activeElement?.id), "save-page");
  });

  test("a click for a tile that more cameras have pushed aside cuts nothing", async () => {
    await anna.press("1");
    await actOnChange("tiles", ".tile:nth-child(2)", " ");
    await reloadShow({ venues: { v3: "cameras = 9" } });
    await anna.page.waitForSelector(".tile[aria-label='v3/cam9']");
    assert.deepEqual(await anna.takes(), []);
    await anna.says("#log", "the tiles have just moved, so your preview is empty now");
  });

  test("a click for a tile that is still under the pointer previews it", async () => {
    await actOnChange("tiles", ".tile:nth-child(3)", " ");
    await reloadShow({ cameras: ["cam1", "cam2", "goal=cam3", "cam4"] });
    await anna.page.waitForSelector(".tile[aria-label='v1/goal']");
    assert.deepEqual(await anna.takes(), [{ "world/out1": ["v1/goal"] }]);
  });

  test("a click for a salvo that more salvos have lifted fires no other", async () => {
    await reloadShow({ salvos: ["cam1", "cam2"] });
    await anna.page.waitForSelector("#open-salvos");
    await anna.press("n");
    await anna.says("#salvo-list", "cam2");
    await actOnChange("salvo-list", ".fire");
    await reloadShow({ salvos: PLAIN.cameras });
    await anna.says("#salvo-list", "cam4");
    assert.deepEqual(await anna.takes(), []);
    await anna.says("#refusal", "what you pressed has just moved");
  });

  for (const [how, selector, keys] of /** @type {const} */ ([
    ["a click", "#pages button:nth-child(2)", []],
    ["Page Down", "", ["PageDown"]],
  ])) {
    test(`${how} for a page that has just moved shows no other, and what follows cuts nothing`, async () => {
      await reloadShow({ venues: { v3: "cameras = 24" } });
      await anna.says("#pages", "v3");
      await actOnChange("pages", selector, ...keys, "2", " ");
      await reloadShow({ venues: { v4: "cameras = 24", v3: "cameras = 24" } });
      await anna.says("#pages", "v4");
      assert.deepEqual(await anna.takes(), []);
      await anna.says("#pages [aria-pressed=true]", "v1 · v2");
    });
  }

  test("the key of the last tile, once that is removed, leaves no other camera for Space", async () => {
    await reloadShow({ venues: { v3: "cameras = 1" } });
    await anna.says("#pages", "v3");
    await anna.press("1");
    await reloadShow({});
    await anna.page.waitForSelector(".tile[aria-label='v3/cam1']", { state: "detached" });
    await anna.press("7", " ");
    assert.deepEqual(await anna.takes(), []);
    await anna.says("#log", "this page has no such tile, so your preview is empty now");
  });

  test("the key of a removed camera on one's own page cuts no other, though that has its name", async () => {
    await reloadShow({ venues: { v3: `camera = [${list(["a", "b"])}]` } });
    await openOwnPage(["v1/cam1", "v3/a"]);
    await anna.press("1");
    await anna.page.route("**/v1/pages*", (route) => route.abort());
    await reloadShow({ venues: { v3: `camera = [${list(["a=b"])}]` } });
    await anna.page.waitForSelector(".tile.gone");
    await anna.press("2", " ");
    assert.deepEqual(await anna.takes(), []);
    await savePages({ Own: [] });
  });

  test("an arrow for an output that has just been removed leaves no other to be cut", async () => {
    await reloadShow({ last: ["extra"] });
    await anna.row("world/extra").waitFor();
    await choose("world/split");
    await actOnChange("outputs", "", "ArrowDown", "2", " ");
    await reloadShow({});
    await anna.row("world/extra").waitFor({ state: "detached" });
    assert.deepEqual(await anna.takes(), []);
  });

  test("keys do not change the production while its menu is shut", async () => {
    for (const key of ["End", "PageDown", "ArrowDown"]) {
      await anna.page.focus("#production");
      await anna.press(key);
    }
    await anna.press("2", " ");
    assert.deepEqual(await anna.takes(), [{ "world/out2": ["v1/cam2"] }]);
  });

  test("the production's menu is still worked by keys once it is open", async () => {
    await anna.page.focus("#production");
    await anna.press(" ");
    await anna.page.waitForSelector("#production:open");
    await anna.press("ArrowDown", "Enter");
    await anna.says("#output-name", "news/main");
  });

  test("a page that is being edited keeps its cameras through a swap of names", async () => {
    await openOwnPage(["v1/cam1"]);
    await anna.page.click("#edit-page");
    await anna.page.getByRole("checkbox", { name: "v1/cam3" }).check();
    await reloadShow({ cameras: ["cam1", "cam2", "cam4=cam3", "cam3=cam4"] });
    await anna.page.waitForFunction(
      () => document.querySelectorAll("#page-cameras :checked")[1]?.ariaLabel === "v1/cam4",
    );
    await anna.page.evaluate(() => document.getElementById("save-page")?.click());
    await anna.page.waitForSelector("#page-editor", { state: "hidden" });
    assert.deepEqual(await savedPages(), { Own: ["v1/cam1", "v1/cam4"] });
    await savePages({ Own: [] });
  });

  test("a save that is held up on its way does not replace a newer one", async () => {
    await openOwnPage(["v1/cam1"]);
    await anna.page.click("#edit-page");
    await anna.page.getByRole("checkbox", { name: "v1/cam3" }).check();
    await anna.page.route("**/v1/page-edits", async (route) => {
      await savePages({ Own: ["v1/cam1", "v1/cam2"] });
      await route.continue();
    });
    await anna.page.click("#save-page");
    await anna.page.waitForSelector("#page-editor:not([open]), #page-refusal:not(:empty):has-text('saved')", {
      state: "attached",
    });
    assert.deepEqual(await savedPages(), { Own: ["v1/cam1", "v1/cam2"] });
    await anna.says("#page-refusal", "changed elsewhere");
    await savePages({ Own: [] });
  });

  test("a salvo outlasts a reload of the page, and a look at another production", async () => {
    await anna.press("ArrowDown", "1", "s", "ArrowDown", "2", "s", "ArrowDown", "3", "s");
    await anna.reload();
    await anna.page.selectOption("#production", "news");
    await anna.says("#output-name", "news/main");
    await anna.says("#take", "Take");
    await anna.page.selectOption("#production", "world");
    await anna.page.click("#take");
    assert.deepEqual(await anna.takes(), [
      { "world/out2": ["v1/cam1"], "world/out3": ["v1/cam2"], "world/out4": ["v1/cam3"] },
    ]);
  });

  test("what a take left on one layer is not offered with the next preview of another", async () => {
    assert.equal((await show.take("world/split", ["v2/cam1", "v2/cam2"])).result, "ack");
    await choose("world/split");
    await anna.press("1", "y", "2", " ");
    await isPreviewed("world/split", "v2/cam1", "v2/cam2");
    await anna.press("3");
    await eventually(async () => (await show.output("world/split")).preview[1] === "v1/cam3");
    const ben = await openTab("ben");
    await choose("world/split", ben);
    await ben.page.getByRole("button", { name: "Use" }).click();
    await ben.press(" ");
    assert.deepEqual(await ben.takes(), [{ "world/split": [null, "v1/cam3"] }]);
  });

  test("a preview whose layers two operators chose is credited to both", async () => {
    await choose("world/split");
    await anna.press("4");
    await eventually(async () => (await show.output("world/split")).preview[0] === "v1/cam4");
    await show.call("/v1/previews", { changes: { "world/split": [null, "v2/cam1"] } }, tokens.ben);
    await anna.says("#other-preview", "anna + ben has lined up v1/cam4 + v2/cam1");
  });

  test("choosing a layer after a reload of the page clears nobody else's preview", async () => {
    assert.equal((await show.take("world/split", ["v2/cam1", "v2/cam2"])).result, "ack");
    await choose("world/split");
    await anna.press("3", " ");
    await eventually(async () => (await show.output("world/split")).preview[0] === "v2/cam1");
    await anna.reload();
    await show.call("/v1/previews", { changes: { "world/split": [null, "v1/cam2"] } }, tokens.ben);
    await anna.says("#other-preview", "ben has lined up");
    // The lock is decided after whatever the key sends.
    await anna.press("y", "l");
    await eventually(async () => (await show.output("world/split")).locked_by === "anna");
    const { preview } = await show.output("world/split");
    show.succeed("unlock", "world/split", "--force");
    assert.equal(preview[1], "v1/cam2");
  });

  /** Anna drops her preview of the split screen's first layer, after a second console of hers has previewed. @param {(string | null)[]} shot */
  async function previewLeftOf(shot) {
    await show.call("/v1/previews", { changes: { "world/split": [] }, sender: `clear${Date.now()}` });
    await choose("world/split");
    await anna.press("3");
    await isPreviewed("world/split", "v1/cam3", null);
    // As a new sender, the tab stands where it would once the schedule has forgotten a replaced preview.
    await anna.reload();
    await show.call("/v1/previews", { changes: { "world/split": shot }, sender: "second" }, tokens.anna);
    // The lock is decided after whatever a key sends, and is told after the second console's preview.
    await anna.press("l");
    await anna.says("#holder", "anna");
    await anna.press("0", "l");
    await anna.says("#log", "so your preview is empty now");
    await eventually(async () => !(await show.output("world/split")).locked_by);
    return (await show.output("world/split")).preview;
  }

  test("a console that drops its preview leaves that of another under the same name", async () => {
    assert.deepEqual(await previewLeftOf(["v1/cam2", null]), ["v1/cam2", null]);
  });

  test("a console that drops its layer leaves the other layer of one under the same name", async () => {
    assert.deepEqual(await previewLeftOf([null, "v1/cam2"]), [null, "v1/cam2"]);
  });

  test("the schedule keeps a tab's preview beside another operator's", async () => {
    await anna.press("ArrowDown", "ArrowDown", "1");
    await isPreviewed("world/out3", "v1/cam1");
    await show.call("/v1/previews", { changes: { "world/out3": ["v2/cam2"] } }, tokens.ben);
    await anna.says("#other-preview", "ben has lined up");
    const beside = async () => String((await show.output("world/out3")).side_previews);
    await eventually(async () => (await beside()) === "v1/cam1");
    await sleep(6000);
    assert.equal(await beside(), "v1/cam1");
    assert.deepEqual((await show.output("world/out3")).preview, ["v2/cam2"]);
  });

  test("a take that is refused leaves both layers lined up, and a lock names its holder", async () => {
    await choose("world/split");
    await anna.press("3", "y", "4");
    await isPreviewed("world/split", "v1/cam3", "v1/cam4");
    show.succeed("lock", "world/split");
    await anna.says("#holder", "engineer");
    await anna.press(" ");
    await answered(1);
    await anna.press("l");
    await answered(2);
    const cause = await anna.page.textContent("#refusal-cause");
    show.succeed("unlock", "world/split");
    await anna.press("y", "y", "1", " ");
    assert.deepEqual((await anna.takes()).at(-1), { "world/split": ["v1/cam3", "v1/cam1"] });
    assert.equal(cause, "Refused: world/split is locked by engineer");
  });

  test("a key for a tile that has just moved previews nothing, and Space then cuts nothing", async () => {
    await anna.press("1");
    await pressOnChange("tiles", "2", " ");
    await reloadShow({ cameras: [...PLAIN.cameras].reverse() });
    await anna.page.waitForSelector(".tile:first-child[aria-label='v1/cam4']");
    assert.deepEqual(await anna.takes(), []);
    await anna.says("#log li", "the tiles have just moved, so your preview is empty now");
  });

  test("the tiles of a search are guarded likewise when they move", async () => {
    await anna.page.fill("#search", "v1 cam");
    await anna.press("Enter");
    await anna.says("#found", "4 of 4");
    await pressOnChange("tiles", "2", " ");
    await reloadShow({ cameras: [...PLAIN.cameras].reverse() });
    await anna.page.waitForSelector(".tile:first-child[aria-label='v1/cam4']");
    assert.deepEqual(await anna.takes(), []);
    await anna.says("#log", "the tiles have just moved");
  });

  test("an arrow chooses no output that has just moved, and what follows cuts no other", async () => {
    await anna.press("1");
    await pressOnChange("outputs", "ArrowDown", "2", " ");
    await reloadShow({ outputs: ["out1", "out3", "out2", "out4"] });
    await anna.page.waitForSelector("#outputs li:nth-child(2)[aria-label='world/out3']");
    assert.deepEqual(await anna.takes(), []);
    await anna.says("#output-name", "world/out1");
  });

  test("a double click with Shift cuts once, and a later click cuts again", async () => {
    await anna.page.evaluate(() => {
      const click = () => new PointerEvent("pointerdown", { pointerType: "mouse", shiftKey: true });
      for (const event of [click(), click()]) document.querySelector(".tile")?.dispatchEvent(event);
    });
    assert.equal((await anna.takes()).length, 1);
    await sleep(DOUBLE_CLICK_MS);
    await anna.press("Shift+Digit1");
    assert.equal((await anna.takes()).length, 2);
  });

  test("the page of all venues keeps its cameras when a venue is added", async () => {
    await reloadShow({ venues: { v3: "cameras = 1" } });
    await anna.says("#pages [aria-pressed=true]", "v1 · v2 · v3");
    await anna.press("2", " ");
    assert.deepEqual(await anna.takes(), [{ "world/out1": ["v1/cam2"] }]);
  });

  test("Space after a dialog says why it does not cut", async () => {
    await anna.press("2", "b", "Escape");
    await anna.page.waitForSelector("#booking", { state: "hidden" });
    await anna.press(" ");
    await anna.says("#refusal-cause", "the keys were with a dialog");
    assert.deepEqual(await anna.takes(), []);
  });

  test("a token for another production finds its own", async () => {
    await anna.page.goto("about:blank");
    await anna.page.goto(`${show.url}/#token=${tokens.nina}`);
    await anna.says("#output-name", "news/main");
    await anna.says("#operator", /^nina$/);
  });
});
