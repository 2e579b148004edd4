// No picture that the operator did not choose and see may go on air, whatever slip of the hand comes first.
import assert from "node:assert/strict";
import fs from "node:fs";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { launchBrowser, Tab } from "./browser.js";
import { eventually, Show } from "./show.js";

/** @import {Browser, BrowserContext} from "playwright-core" */

const PRODUCTIONS = `[[production]]\nname = "world"\noutputs = 20\n[[production.output]]\nname = "split"\nlayers = 2
[[production]]\nname = "news"\noutputs = ["main", "spare"]\n[[production]]\nname = "extra"\noutputs = 1`;
/** Longer than the console holds back a second take. */
const SETTLE_MS = 600;

const show = new Show();
let token = "";
/** @type {Browser} */
let browser;
/** @type {BrowserContext} */
let context;
/** @type {Tab} */
let anna;

const openTab = async () => new Tab(await context.newPage()).open(`${show.url}/#token=${token}`);
/** @param {string} output @param {string[]} cameras */
const airs = (output, ...cameras) =>
  eventually(async () => String((await show.output(output)).program) === String(cameras));
/** @param {string} output @param {string[]} cameras */
const putOnAir = async (output, ...cameras) => {
  assert.equal((await show.take(output, cameras)).result, "ack");
  await airs(output, ...cameras);
};
/** @param {string} output */
const book = async (output) =>
  show.take(output, ["v1/cam4"], { frame: (await show.call("/v1/outputs")).body.frame + 100_000 });
/** @param {string} output */
const choose = (output) => anna.row(output).locator("b").click();
/** @param {(text: string) => string} change */
async function reloadShow(change) {
  const before = JSON.stringify((await show.call("/v1/show")).body);
  fs.writeFileSync(show.file, change(fs.readFileSync(show.file, "utf8")));
  for (const name of show.roles.keys()) show.signal(name, "SIGHUP");
  await eventually(async () => JSON.stringify((await show.call("/v1/show")).body) !== before);
}

describe("the console makes no cut by accident", () => {
  before(async () => {
    await show.write({ productions: PRODUCTIONS }).up();
    token = await show.admit("anna", "-p", "*");
    browser = await launchBrowser();
  });
  beforeEach(async () => {
    context = await browser.newContext({ viewport: { width: 1280, height: 720 }, hasTouch: true });
    anna = await openTab();
  });
  afterEach(() => context.close());
  after(async () => {
    await browser.close();
    await show.down();
  });

  test("Enter and Space work the link, menu or button that has the focus", async () => {
    await book("world/out2");
    await anna.press("2");
    for (const key of ["Enter", " "]) {
      for (const control of ["nav a", "#pages button", "#production"]) {
        await anna.page.locator(control).first().focus();
        await anna.press(key, "Escape");
      }
    }
    // The button goes with its booking, and the focus with it, before the second Enter.
    await anna.page.getByRole("button", { name: "Cancel" }).focus();
    await anna.press("Enter");
    assert.deepEqual(await anna.takes(), []);
    await anna.page.getByRole("button", { name: "Cancel" }).waitFor({ state: "detached" });
    await anna.press("Enter");
    assert.deepEqual(await anna.takes(), []);

    await anna.page.click("#pages button");
    await anna.press(" ");
    assert.deepEqual(await anna.takes(), [{ "world/out1": ["v1/cam2"] }]);
    await anna.page.focus("#sign-out");
    await anna.press("Enter");
    await anna.page.waitForSelector("#sign-in[open]");
  });

  test("a salvo is spent by its take", async () => {
    await anna.press("3", "s", "ArrowDown", "3", "s", " ");
    await airs("world/out2", "v1/cam3");
    await sleep(SETTLE_MS);
    await anna.press("ArrowDown", "4", " ");
    assert.deepEqual(await anna.takes(), [
      { "world/out1": ["v1/cam3"], "world/out2": ["v1/cam3"] },
      { "world/out3": ["v1/cam4"] },
    ]);
  });

  test("a salvo that is refused stays armed, and the refusal names the output and its holder", async () => {
    const salvo = { "world/out5": ["v1/cam3"], "world/out6": ["v1/cam3"] };
    await choose("world/out6");
    await anna.press("3", "s", "ArrowUp", "3", "s");
    await eventually(async () => (await show.output("world/out6")).preview[0] === "v1/cam3");
    show.succeed("lock", "world/out6");
    await anna.says("#outputs li", "locked by engineer");
    await anna.press(" ");
    await anna.says("#refusal-cause", /^Refused: world\/out6 is locked by engineer$/);
    show.succeed("unlock", "world/out6");
    await sleep(SETTLE_MS);
    await anna.press(" ");
    assert.deepEqual(await anna.takes(), [salvo, salvo]);
    await airs("world/out6", "v1/cam3");
  });

  test("a click for a booking that has just gone does not cancel the one that takes its place", async () => {
    const { sender, sequence } = await book("world/out7");
    await book("world/out8");
    await anna.says("#booked-count", "2");
    // The click comes as the rows move, however slow the machine is.
    await anna.page.evaluate(() => {
      const list = /** @type {HTMLElement} */ (document.getElementById("bookings"));
      new MutationObserver((_, observer) => {
        observer.disconnect();
        list.querySelector("button")?.click();
      }).observe(list, { childList: true });
    });
    show.succeed("cancel", "world", sender, String(sequence));
    await anna.says("#booked-count", "1");
    await anna.takes();
    assert.deepEqual(
      anna.sent.filter(({ type }) => type === "cancel"),
      [],
    );
    await anna.page.getByRole("button", { name: "Cancel" }).click();
    await eventually(async () => (await show.output("world/out8")).bookings.length === 0);
  });

  test("a press that waited for a page that was held up is refused", async () => {
    await anna.page.evaluate(() => {
      const press = new KeyboardEvent("keydown", { code: "Digit2", shiftKey: true });
      setTimeout(() => dispatchEvent(press), 1500);
    });
    await anna.says("#refusal-cause", "too late");
    assert.deepEqual(await anna.takes(), []);
  });

  test("a salvo is not taken while the monitors show an output outside it", async () => {
    await anna.press("1", "s", "ArrowDown", "2", " ");
    assert.deepEqual(await anna.takes(), []);
    await anna.says("#log li", "not in the salvo");
  });

  test("a take on one layer leaves the others as they are", async () => {
    await putOnAir("world/split", "v1/cam1", "v1/cam2");
    await choose("world/split");
    await anna.press("3", " ");
    await airs("world/split", "v1/cam3", "v1/cam2");
    await anna.says("#preview-name", /cam1.*cam2/);
    await sleep(SETTLE_MS);
    await anna.press("y", " ");
    assert.equal((await anna.takes()).length, 1);
    await anna.press("4", " ");
    await airs("world/split", "v1/cam3", "v1/cam4");

    // Nor does it undo what another operator cut to meanwhile.
    await anna.press("1");
    await putOnAir("world/split", "v1/cam2", "v1/cam4");
    await anna.press(" ");
    await airs("world/split", "v1/cam2", "v1/cam1");
  });

  test("another operator's preview is never what a take airs", async () => {
    await anna.press("2");
    await eventually(async () => (await show.output("world/out1")).preview[0] === "v1/cam2");
    const changes = { "world/out1": ["v1/cam4"], "world/out2": ["v1/cam4"] };
    assert.equal((await show.call("/v1/previews", { changes })).body.result, "ack");
    await sleep(SETTLE_MS);
    await anna.press(" ", "ArrowDown", " ");
    assert.deepEqual(await anna.takes(), [{ "world/out1": ["v1/cam2"] }]);
  });

  test("a double click on Take, or a bounce of the space bar, cuts once", async () => {
    await putOnAir("world/out1", "v1/cam1");
    await anna.press("2");
    await anna.page.waitForSelector(".tile.preview[aria-label='v1/cam2']");
    // The later presses come as the old program reaches preview, however slow the machine is.
    await anna.page.evaluate(() => {
      const take = /** @type {HTMLElement} */ (document.getElementById("take"));
      const preview = /** @type {HTMLElement} */ (document.getElementById("preview-name"));
      new MutationObserver((_, observer) => {
        observer.disconnect();
        take.dispatchEvent(new PointerEvent("pointerdown", { pointerType: "mouse" }));
        dispatchEvent(new KeyboardEvent("keydown", { key: " " }));
      }).observe(preview, { childList: true });
    });
    await anna.page.click("#take");
    await anna.says("#preview-name", "cam1");
    assert.deepEqual(await anna.takes(), [{ "world/out1": ["v1/cam2"] }]);
    await sleep(SETTLE_MS);
    await anna.page.click("#take");
    await airs("world/out1", "v1/cam1");
  });

  test("a double click on a dialog's button does not press what is under it", async () => {
    await anna.press("2");
    await anna.page.click("#new-page");
    await anna.page.evaluate(() => {
      document.getElementById("leave-page")?.click();
      document
        .getElementById("take")
        ?.dispatchEvent(new PointerEvent("pointerdown", { pointerType: "mouse" }));
    });
    assert.deepEqual(await anna.takes(), []);
  });

  test("a reload keeps the choice, whatever another tab has chosen", async () => {
    await choose("world/split");
    await anna.press("y");
    const other = await openTab();
    await other.page.selectOption("#production", "news");
    await other.says("#output-name", "news/main");
    await other.page.close();
    await anna.reload();
    await anna.press("Shift+Digit3");
    assert.deepEqual(await anna.takes(), [{ "world/split": [null, "v1/cam3"] }]);
  });

  test("a row's buttons do not choose its output", async () => {
    await book("world/out2");
    await anna.page.getByRole("button", { name: "Cancel" }).click();
    for (const name of ["Lock", "Salvo"]) await anna.row("world/out3").getByRole("button", { name }).click();
    await anna.press("Shift+Digit1");
    assert.deepEqual(await anna.takes(), [{ "world/out1": ["v1/cam1"] }]);
  });

  test("a finger that slides chooses nothing and cuts nothing, and one that taps does", async () => {
    const touch = await context.newCDPSession(anna.page);
    await anna.press("2");
    for (const selector of ["#outputs li:nth-child(4) b", ".tile[aria-label='v1/cam3']", "#take"]) {
      const { x, y } = /** @type {{x: number, y: number}} */ (
        await anna.page.locator(selector).boundingBox()
      );
      for (const [step, type] of /** @type {const} */ (["touchStart", "touchMove", "touchMove"]).entries()) {
        await touch.send("Input.dispatchTouchEvent", {
          type,
          touchPoints: [{ x: x + 9, y: y + 9 - 40 * step }],
        });
      }
      await touch.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
    }
    assert.deepEqual(await anna.takes(), []);
    await anna.page.tap("#take");
    await eventually(async () => (await anna.takes()).length > 0);
    assert.deepEqual(await anna.takes(), [{ "world/out1": ["v1/cam2"] }]);
  });

  test("a direct cut is refused as a change of the show moves the tiles", async () => {
    await anna.page.evaluate(() => {
      const press = () => dispatchEvent(new KeyboardEvent("keydown", { code: "Digit1", shiftKey: true }));
      new MutationObserver(press).observe(/** @type {Node} */ (document.getElementById("tiles")), {
        childList: true,
      });
    });
    await reloadShow((text) =>
      text.replace("cameras = 4", 'cameras = ["new", "cam1", "cam2", "cam3", "cam4"]'),
    );
    await anna.says("#log li", "v1/new");
    assert.deepEqual(await anna.takes(), []);
  });

  test("an output that a change of the show has just moved is neither chosen nor locked", async () => {
    await anna.page.selectOption("#production", "news");
    await anna.row("news/spare").waitFor();
    await anna.page.evaluate(() => {
      const list = /** @type {HTMLElement} */ (document.getElementById("outputs"));
      new MutationObserver((_, observer) => {
        observer.disconnect();
        list.querySelectorAll("button")[1].click();
        list.children[0].dispatchEvent(new PointerEvent("pointerdown", { pointerType: "mouse" }));
      }).observe(list, { childList: true });
    });
    await reloadShow((text) => text.replace('["main"', '["first", "main"'));
    await anna.says("#refusal-cause", "the outputs have just moved");
    await anna.says("#output-name", "news/main");
    assert.deepEqual(
      anna.sent.filter(({ type }) => type === "lock"),
      [],
    );
  });

  test("nothing takes the place of an output or a production that leaves the show", async () => {
    await anna.page.selectOption("#production", "news");
    await choose("news/spare");
    await reloadShow((text) => text.replace(', "spare"', ""));
    await anna.row("news/spare").waitFor({ state: "detached" });
    await anna.press("Shift+Digit1", "2", " ");
    assert.deepEqual(await anna.takes(), []);
    await anna.says("#output-name", "news/spare has left the show");

    // The desk may drop a production before it has said that it is no longer live.
    await anna.page.routeWebSocket(/\/v1\//, (socket) =>
      socket.connectToServer().onMessage((message) => {
        if (!/"name":"extra"[^}]*"live":false/.test(String(message))) socket.send(message);
      }),
    );
    await anna.page.reload();
    await anna.page.selectOption("#production", "extra");
    await anna.says("#output-name", "extra/out1");
    await anna.says("#state", /^Live$/);
    await reloadShow((text) => text.slice(0, text.lastIndexOf("[[production]]")));
    await anna.says("#state", "choose a production");
    await anna.press("Shift+Digit1", "2", " ");
    assert.deepEqual(await anna.takes(), []);
    assert.deepEqual(anna.errors, []);
  });

  test("Back returns to the view before", async () => {
    for (const view of ["wall", "engineer"]) await anna.page.click(`a[href="#${view}"]`);
    await anna.page.goBack();
    await anna.page.waitForSelector("#wall");
    await anna.page.goBack();
    await anna.page.waitForSelector("#gallery");
  });

  test("a deleted page can be brought back", async () => {
    const pages = { Goals: ["v1/cam2", "v1/cam1"] };
    await show.call("/v1/page-edits", { pages }, token);
    await anna.reload();
    for (const button of [
      "#pages >> text=Goals",
      "#edit-page",
      "#delete-page",
      "#new-page",
      "#restore-page",
      "#save-page",
    ])
      await anna.page.click(button);
    await anna.page.waitForSelector("#page-editor", { state: "hidden" });
    assert.deepEqual((await show.call("/v1/pages", undefined, token)).body.pages.Goals, pages.Goals);
  });

  test("the holder of a lock is told when it is broken, in words that fit a laptop and a phone", async () => {
    const row = anna.page.locator("#outputs [aria-current=true]");
    const output = await row.getAttribute("aria-label");
    await anna.press("l");
    await row.getByText("locked by anna").waitFor();
    const supervisor = await show.admit("sam", "-p", "*", "--supervisor");
    await show.call("/v1/locks", { output, locked: false, force: true }, supervisor);
    await anna.says("#refusal", "Your lock was ended elsewhere");
    for (const width of [1280, 390]) {
      await anna.page.setViewportSize({ width, height: 720 });
      const cutOff = await anna.page.$$eval("html, #gallery, #refusal > *", (all) =>
        all.filter((each) => each.scrollWidth > each.clientWidth).map(({ id }) => id),
      );
      assert.deepEqual(cutOff, []);
    }
  });

  test("a take that no router answers says so at once", async () => {
    await anna.press("2");
    await anna.page.waitForSelector(".tile.preview");
    await sleep(SETTLE_MS);
    const routers = ["london/r1", "london/r2", "london/r3"];
    for (const name of routers) show.signal(name, "SIGSTOP");
    try {
      await anna.press("Space");
      await anna.says("#refusal", "No answer yet");
    } finally {
      for (const name of routers) show.signal(name, "SIGCONT");
    }
  });
});
