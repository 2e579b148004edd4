// The director's page, on a show of 192 cameras with the long names that real ones have.
import assert from "node:assert/strict";
import fs from "node:fs";
import { after, afterEach, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { launchBrowser, Tab } from "./browser.js";
import { launchFirefox } from "./firefox.js";
import { eventually, Show } from "./show.js";
import { camera, CAMERAS, OUTPUTS, VENUES } from "./tournament.js";

/** @import {Browser, BrowserContextOptions, Page} from "playwright-core" */

const [CLEAN, DIRTY, TACTICAL, SCREEN] = OUTPUTS.map((name) => `World feed/${name}`);
/** Few, so that 24 tiles leave a small machine time for the rest. */
const FPS = 10;

const show = new Show();
const otherDesk = `http://${show.ip}:8081`;
const tokens = { anna: "", ben: "" };
/** @type {Browser} */
let browser;
/** @type {Tab[]} */
const tabs = [];

/** @param {BrowserContextOptions} options */
async function newTab(options = {}) {
  const tab = new Tab(await browser.newPage({ viewport: { width: 1366, height: 768 }, ...options }));
  tabs.push(tab);
  return tab;
}
/** @param {BrowserContextOptions} [options] */
const openTab = async (options) => (await newTab(options)).open(`${show.url}/#token=${tokens.anna}`);
/** @param {Page} page @param {string[]} cameras */
const showsTiles = (page, cameras) =>
  page.waitForFunction(
    (names) => [...document.querySelectorAll(".tile")].map((tile) => tile.ariaLabel).join() === names,
    cameras.join(),
  );
/** @param {string} output @param {string} name */
const airs = (output, name) => eventually(async () => (await show.output(output)).program[0] === name);
/** @param {string} output @param {boolean} locked */
const lockAsBen = async (output, locked) =>
  assert.equal((await show.call("/v1/locks", { output, locked }, tokens.ben)).body.result, "ack");

describe("the director's page", () => {
  before(async () => {
    show.write({
      venues: Object.fromEntries(VENUES.map((name) => [name, `cameras = ${JSON.stringify(CAMERAS)}`])),
      desk: `[[hub.desk]]\nlisten = "${show.ip}:8081"\naddress = "${show.ip}:7900"`,
      productions: `[[production]]\nname = "World feed"\ndelay_ms = 400\noutputs = ${JSON.stringify(OUTPUTS)}
        [[production]]\nname = "Madrid"\ndelay_ms = 400\noutputs = 1\nvenues = ["${VENUES[0]}"]`,
    });
    fs.writeFileSync(
      show.file,
      fs.readFileSync(show.file, "utf8").replace("[video]", `[video]\nfps = ${FPS}`),
    );
    show.roles.set("london/desk2", "desk");
    tokens.anna = show.addToken("anna", "-p", "*", "--supervisor");
    tokens.ben = show.addToken("ben", "-p", "*");
    await show.up();
    browser = await launchBrowser();
  });
  afterEach(async () => {
    for (const { page, errors } of tabs.splice(0)) {
      await page.close();
      assert.deepEqual(errors, []);
    }
  });
  after(async () => {
    await browser.close();
    await show.down();
  });

  test("every caption has its camera's whole name, with room left for the picture", async () => {
    const { page } = await openTab();
    for (const venue of VENUES) {
      await showsTiles(
        page,
        CAMERAS.map((name) => `${venue}/${name}`),
      );
      const captions = await page.$$eval(".tile", (tiles) =>
        tiles.map((tile) => {
          const text = /** @type {HTMLElement} */ (tile.querySelector(".caption span"));
          const isWhole =
            text.scrollWidth <= text.clientWidth && text.getBoundingClientRect().bottom <= innerHeight;
          return isWhole && Number(tile.querySelector("canvas")?.clientHeight) > 50 && text.innerText.trim();
        }),
      );
      assert.deepEqual(captions, CAMERAS);
      await page.keyboard.press("PageDown");
    }
  });

  test("a search finds cameras of every venue, and what is typed in it cuts nothing", async () => {
    const anna = await openTab();
    await anna.press("2", "/");
    await anna.page.keyboard.type("steadicam 1 l s");
    await showsTiles(anna.page, []);
    await anna.page.fill("#search", "STEADI south left");
    await showsTiles(
      anna.page,
      VENUES.map((_, venue) => camera(venue, 10)),
    );
    assert.match(await anna.page.innerText(".tile:nth-child(2)"), /Estádio da Luz/);
    await anna.page.fill("#search", "bernabeu tight right");
    await showsTiles(anna.page, [camera(0, 5), camera(0, 7)]);
    await anna.press("Enter", "Enter");
    assert.deepEqual(await anna.takes(), []);
    await anna.press("2", " ");
    await airs(CLEAN, camera(0, 7));
    await anna.page.fill("#search", "gantry");
    await anna.says("#found", "24 of 64");
  });

  test("a personal page follows its operator to another desk and browser, and is no other's", async () => {
    const anna = await openTab();
    const { page } = anna;
    const picked = [camera(6, 13), camera(0, 2), camera(3, 20)];
    await page.click("#new-page");
    await page.fill("#page-name", "Goals & <replays>");
    for (const name of picked) await page.getByRole("checkbox", { name }).check();
    await page.click("#save-page");
    await showsTiles(page, picked);
    await page.click("text=Engineer");
    await page.click("text=Gallery");
    await anna.reload();
    await showsTiles(page, picked);
    assert.ok(!page.url().includes(tokens.anna));
    assert.deepEqual((await show.call("/v1/pages", undefined, tokens.ben)).body.pages, {});

    const elsewhere = await newTab();
    await elsewhere.page.goto(otherDesk);
    await elsewhere.page.fill("#token", tokens.anna);
    await elsewhere.press("Enter");
    await elsewhere.page.click("text=Goals & <replays>");
    await showsTiles(elsewhere.page, picked);
    await elsewhere.page.selectOption("#production", "Madrid");
    await elsewhere.page.click("text=Goals & <replays>");
    await elsewhere.page.waitForSelector(
      ".tile[aria-disabled=true] + .tile[aria-disabled=false]:not(.missing) + .tile[aria-disabled=true]",
    );

    await page.click("#edit-page");
    await page.getByRole("checkbox", { name: picked[0] }).uncheck();
    await page.click("#save-page");
    await showsTiles(page, picked.slice(1));
    await elsewhere.reload();
    await showsTiles(elsewhere.page, picked.slice(1));
    await page.click("#edit-page");
    await page.click("#delete-page");
    await page.waitForSelector("text=Goals & <replays>", { state: "detached" });
    assert.deepEqual((await show.call("/v1/pages", undefined, tokens.anna)).body.pages, {});
  });

  test("two tabs that edit one page, or make pages of one name, lose neither edit", async () => {
    const [first, mine, theirs] = [camera(0, 1), camera(0, 2), camera(0, 3)];
    const saved = async () => (await show.call("/v1/pages", undefined, tokens.anna)).body.pages;
    await show.call("/v1/page-edits", { pages: { Shared: [first] } }, tokens.anna);
    const [one, other] = [await openTab(), await openTab()];
    const both = /** @type {const} */ ([
      [one, theirs],
      [other, mine],
    ]);
    for (const [{ page }, name] of both) {
      await page.click("text=★ Shared");
      await page.click("#edit-page");
      await page.getByRole("checkbox", { name }).check();
    }
    await one.page.click("#save-page");
    await showsTiles(one.page, [first, theirs]);
    await other.page.click("#save-page");
    await other.says("#page-refusal", "changed elsewhere");
    assert.deepEqual(await saved(), { Shared: [first, theirs] });
    await other.page.click("#save-page");
    await showsTiles(other.page, [first, theirs, mine]);

    for (const [{ page }, name] of both) {
      await page.click("#new-page");
      await page.fill("#page-name", "New");
      await page.getByRole("checkbox", { name }).check();
    }
    await one.page.click("#save-page");
    await showsTiles(one.page, [theirs]);
    await other.page.click("#save-page");
    await other.says("#page-refusal", "a page of that name already");
    assert.deepEqual(await saved(), { New: [theirs], Shared: [first, theirs, mine] });
    await show.call("/v1/page-edits", { pages: { New: [], Shared: [] } }, tokens.anna);
  });

  test("a page that another tab renames or deletes keeps its tiles, and is not saved back unasked", async () => {
    const [first, second] = [camera(0, 1), camera(0, 2)];
    const edit = (/** @type {object} */ pages) => show.call("/v1/page-edits", { pages }, tokens.anna);
    const saved = async () => (await show.call("/v1/pages", undefined, tokens.anna)).body.pages;
    await edit({ Old: [first] });
    const tab = await openTab();
    const { page } = tab;
    await page.click("text=★ Old");
    await page.click("#edit-page");
    await page.getByRole("checkbox", { name: second }).check();
    await edit({ Old: [], Renamed: [first] });
    await page.click("#save-page");
    await tab.says("#page-refusal", "renamed or deleted");
    assert.deepEqual(await saved(), { Renamed: [first] });
    await tab.says("#pages [aria-pressed=true]", "Renamed");
    await showsTiles(page, [first]);
    await page.click("#save-page");
    await showsTiles(page, [first, second]);
    assert.deepEqual(await saved(), { Old: [first, second], Renamed: [first] });
    await edit({ Old: [], Renamed: [] });
  });

  test("pages that an earlier release left in the browser or a bookmark are taken over, once", async () => {
    const anna = await openTab();
    const old = (/** @type {string} */ name) => JSON.stringify([[name, 5, camera(2, 2), "no/such"]]);
    const bookmark = `${show.url}/#${new URLSearchParams({ pages: old("Bookmarked") })}`;
    await anna.page.evaluate((text) => localStorage.setItem("pages/anna", text), old("Stored"));
    const names = async () => (await show.call("/v1/pages", undefined, tokens.anna)).body.pages;
    for (const kept of [["Bookmarked", "Stored"], ["Stored"]]) {
      await anna.page.goto("about:blank");
      await anna.open(bookmark);
      await anna.page.waitForURL(`${show.url}/`);
      assert.deepEqual(await names(), Object.fromEntries(kept.map((name) => [name, [camera(2, 2)]])));
      await show.call("/v1/page-edits", { pages: { [kept[0]]: [] } }, tokens.anna);
    }
    // A link that was cut short neither stops the console nor makes a page.
    await anna.page.goto("about:blank");
    await anna.open(bookmark.slice(0, -9));
    assert.equal(await anna.page.locator("#pages button").count(), VENUES.length);
    assert.deepEqual(await names(), {});
  });

  test("it says who set a preview, which can be made one's own and is then back after a reload", async () => {
    const anna = await openTab();
    await anna.press("ArrowDown");
    await show.call("/v1/previews", { changes: { [DIRTY]: [camera(4, 17)] } }, tokens.ben);
    await anna.says("#other-preview", `ben has lined up ${camera(4, 17)}`);
    await anna.row(DIRTY).getByText("ben:").waitFor();
    await anna.page.click("#other-preview button");
    await eventually(async () => (await show.output(DIRTY)).previewed_by === "anna");
    await anna.reload();
    await anna.says("#preview-name", CAMERAS[17]);
    await anna.press(" ");
    await airs(DIRTY, camera(4, 17));
  });

  test("it says who holds a lock, and breaks it however long the question stays open", async () => {
    await lockAsBen(CLEAN, true);
    const anna = await openTab();
    await anna.says("#holder", "Locked by ben");
    await anna.row(CLEAN).getByText("locked by ben").waitFor();
    await anna.press("l");
    await anna.says("#question[open]", "Break ben's lock");
    await sleep(1500);
    await anna.page.click("text=Break the lock");
    await eventually(async () => (await show.output(CLEAN)).locked_by === null);
  });

  test("the right token is let in, however soon it follows a wrong one", async () => {
    const anna = await newTab();
    await anna.page.goto(`${show.url}/#token=withdrawn`);
    await anna.page.waitForSelector("#sign-in[open]");
    // The desk's no comes while the right one is half typed.
    const asked = new Promise((resolve) => anna.page.route("**/v1/show", resolve, { times: 1 }));
    await anna.page.keyboard.type(`wrong\n${tokens.anna.slice(0, 9)}`);
    await (await asked).continue();
    await anna.says("#sign-in-cause", /token/);
    await anna.page.keyboard.type(`${tokens.anna.slice(9)}\n`);
    await anna.ready();
  });

  test("bookings stand apart from what aired, with their zone, and their date if it is not today", async () => {
    const anna = await openTab({ timezoneId: "Pacific/Auckland" });
    const frame = (await show.call("/v1/outputs")).body.frame + 25 * 3600 * FPS;
    const changes = { [TACTICAL]: [camera(5, 1)], [SCREEN]: [camera(5, 2)] };
    const { timecode } = (await show.call("/v1/takes", { changes, frame }, tokens.ben)).body;
    const date = new Date((frame / FPS - 37) * 1000).toISOString().slice(0, 10);
    await anna.says("#bookings li", `${date} ${timecode} UTC by ben`);
    assert.equal(await anna.page.locator("#bookings li").count(), 1);

    const soon = (await show.call("/v1/outputs")).body.frame + 2 * FPS;
    const booked = await show.take(TACTICAL, [camera(5, 3)], { frame: soon }, tokens.ben);
    await anna.says("#log li", `${booked.timecode} UTC booked by ben`);
    assert.equal((await show.output(TACTICAL)).program[0], camera(5, 3));
    assert.ok(!(await anna.page.innerText("#log")).includes(camera(5, 1)));
  });

  test("the list of cuts has those made while the desk was away, once each, and again after a reload", async () => {
    const anna = await (await newTab()).open(`${otherDesk}/#token=${tokens.anna}`);
    await show.stop("london/desk2");
    await anna.says("#state", "reconnecting");
    const away = [camera(7, 0), camera(7, 1), camera(7, 2)];
    for (const name of away) await show.take(SCREEN, [name], {}, tokens.ben);
    await airs(SCREEN, away[2]);
    show.start("london/desk2");
    for (const isReloaded of [false, true]) {
      if (isReloaded) await anna.reload();
      await anna.says("#log li", away[0]);
      const lines = await anna.page.locator("#log li div", { hasText: VENUES[7] }).allInnerTexts();
      assert.deepEqual(
        lines.reverse(),
        away.map((name) => `${SCREEN} → ${name}`),
      );
    }
  });

  test("a refusal stays in sight until it is dismissed, and moves no tile", async () => {
    await lockAsBen(CLEAN, true);
    const anna = await openTab();
    const tilesBefore = await anna.page.locator("#tiles").boundingBox();
    await anna.press("Shift+Digit1");
    await anna.says("#refusal:visible", /Refused: .*locked/);
    await lockAsBen(CLEAN, false);
    for (const place of [1, 2, 3, 4, 5, 6, 7, 8]) await anna.press(`Shift+Digit${place}`);
    await airs(CLEAN, camera(0, 7));
    assert.deepEqual(await anna.page.locator("#tiles").boundingBox(), tilesBefore);
    await anna.page.click("#dismiss");
    await anna.page.waitForSelector("#refusal", { state: "hidden" });
  });

  test("on a tablet either way up, the monitors are large, buttons fit a finger, and taps cut", async () => {
    for (const [at, viewport] of [
      { width: 768, height: 1024 },
      { width: 1024, height: 768 },
    ].entries()) {
      const anna = await openTab({ viewport, hasTouch: true, isMobile: true });
      const boxes = await anna.page.$$eval("#gallery :is(.monitor, button), #sign-out", (all) =>
        all
          .filter((each) => each.checkVisibility())
          .map((each) => [each.className || each.parentElement?.id, each.getBoundingClientRect().toJSON()]),
      );
      for (const [kind, { width, height, right }] of boxes) {
        assert.ok(
          width >= (kind.includes("monitor") ? [350, 240][at] : 40) && height >= 40,
          `${kind} ${width}x${height}`,
        );
        assert.ok(right <= viewport.width || kind === "pages", "only the row of pages slides sideways");
      }
      await anna.row(DIRTY).locator("b").tap();
      await anna.page.tap(`#pages >> text=${VENUES[7]}`);
      await anna.page.tap(`.tile[aria-label="${camera(7, 23 - at)}"]`);
      await anna.page.tap("#take");
      await airs(DIRTY, camera(7, 23 - at));
    }
  });

  test("Firefox shows the pictures, and cuts by mouse and by key", async () => {
    const firefox = await launchFirefox(`${show.folder}/firefox`);
    try {
      await firefox.call("browsingContext.navigate", {
        url: `${show.url}/#token=${tokens.anna}`,
        wait: "complete",
      });
      await firefox.click(`[data-state=live] .tile[aria-label="${camera(0, 3)}"]:not(.missing)`);
      await firefox.type(" ");
      await firefox.find(`.tile.program[aria-label="${camera(0, 3)}"]`);
      await airs(CLEAN, camera(0, 3));
    } finally {
      await firefox.close();
    }
  });

  test("a page follows a renamed camera, keeps a removed one's place, and outlasts a router and its disk", async () => {
    const picked = [camera(6, 5), camera(6, 6), camera(1, 7)];
    await show.call("/v1/page-edits", { pages: { Favourites: picked } }, tokens.anna);
    const anna = await openTab();
    await anna.page.click("text=Favourites");
    await showsTiles(anna.page, picked);

    const cameras = JSON.stringify(CAMERAS.filter((_, place) => place !== 5 && place !== 6));
    const renamed = `cameras = ${cameras}\ncamera = [{ name = "Spider", id = "${CAMERAS[5]}" }]`;
    const text = fs.readFileSync(show.file, "utf8");
    fs.writeFileSync(
      show.file,
      text.replace(new RegExp(`(name = "${VENUES[6]}".*?)cameras = [^\\n]*`, "s"), `$1${renamed}`),
    );
    for (const name of show.roles.keys()) show.signal(name, "SIGHUP");
    const tiles = `.tile[aria-label="${VENUES[6]}/Spider"]:not(.missing) + .gone + .tile[aria-label="${picked[2]}"]`;
    await anna.page.waitForSelector(tiles);

    await show.stop("london/r1");
    fs.rmSync(`${show.folder}/stores/london/r1`, { recursive: true });
    await anna.reload();
    await anna.page.waitForSelector(tiles);
  });
});
