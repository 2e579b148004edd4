// The console keeps what the operator made, and says plainly what became of it.
import assert from "node:assert/strict";
import fs from "node:fs";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { launchBrowser, Tab } from "./browser.js";
import { eventually, Show } from "./show.js";

const show = new Show();
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {import("playwright-core").BrowserContext} */
let context;
let token = "";

before(async () => {
  show.write({
    venues: {
      v1: `cameras = 8\nsound = [{ name = "mix", format = "L24/48000/2", test_tone = true }]`,
      v2: `camera = [{ name = "cam1", rtp = "${show.ip}:5004", format = "jpeg 320x176" }]`,
    },
    productions: `[[production]]\nname = "world"
      [[production.output]]\nname = "main"\nsound = { format = "L24/48000/2", follow = "venue" }
      [[production.output]]\nname = "clean"\nfollows = "main"
      [[production.output]]\nname = "slate"\nformat = "jpeg 320x176"\ninitial = "v2/cam1"
      fallback = "bars"\nfallback_after_ms = 60000`,
  });
  token = show.addToken("anna", "--production", "world");
  [browser] = await Promise.all([launchBrowser(), show.up()]);
});
after(() => Promise.all([browser.close(), show.down()]));
beforeEach(async () => void (context = await browser.newContext()));
afterEach(() => context.close());

const open = async () => new Tab(await context.newPage()).open(`${show.url}/#token=${token}`);
/** @param {Record<string, number[]>} pages */
async function save(pages) {
  const named = Object.entries(pages).map(([name, numbers]) => [name, numbers.map((n) => `v1/cam${n}`)]);
  assert.equal((await show.call("/v1/page-edits", { pages: Object.fromEntries(named) }, token)).status, 200);
}
const saved = async () => (await show.call("/v1/pages", undefined, token)).body.pages;
/** @param {Tab} tab @param {string} name */
async function edit(tab, name) {
  await tab.page.locator("#pages button", { hasText: name }).click();
  await tab.page.click("#edit-page");
}
/** @param {Tab} tab @param {string} button */
async function finish(tab, button) {
  await tab.page.click(button);
  await tab.page.waitForSelector("#page-editor", { state: "hidden" });
}
/** @param {string} from @param {string} to */
function change(from, to) {
  fs.writeFileSync(show.file, fs.readFileSync(show.file, "utf8").replace(from, to));
  show.succeed("apply", show.file, "--desk", show.url, "--force");
}

test("a deleted page can be brought back after a reload", async () => {
  await save({ Gone: [2, 1] });
  const tab = await open();
  await edit(tab, "Gone");
  await finish(tab, "#delete-page");
  await tab.reload();
  await tab.page.click("#new-page");
  await tab.page.click("#restore-page");
  await finish(tab, "#save-page");
  assert.deepEqual((await saved()).Gone, ["v1/cam2", "v1/cam1"]);
});

test("a new order outlasts a camera that another tab adds", async () => {
  await save({ Order: [1, 2, 3] });
  const tab = await open();
  await edit(tab, "Order");
  await tab.page.uncheck("#page-cameras [aria-label='v1/cam1']");
  await tab.page.check("#page-cameras [aria-label='v1/cam1']");
  await save({ Order: [1, 2, 3, 4] });
  await tab.page.click("#save-page");
  await tab.says("#page-refusal", "Both edits");
  await finish(tab, "#save-page");
  assert.deepEqual((await saved()).Order, ["v1/cam2", "v1/cam3", "v1/cam1", "v1/cam4"]);
});

test("a removed camera keeps its place through a rename of the page, and is not booked by its id", async () => {
  await save({ Gap: [1, 8, 2] });
  const tab = await open();
  await tab.press("8", "b");
  await tab.says("#booking-cuts", "v1/cam8");
  change("cameras = 8", "cameras = 7");
  await tab.says("#booking-cuts", "world/main → (has left the show)");
  await tab.ready();
  await tab.page.fill("#booking-timecode", "12:00:00:00");
  await tab.press("Enter");
  await tab.says("#booking-refusal", "has left the show");

  await tab.reload();
  await edit(tab, "Gap");
  await tab.page.fill("#page-name", "Kept");
  await finish(tab, "#save-page");
  assert.deepEqual((await saved()).Kept, ["v1/cam1", null, "v1/cam2"]);
});

test("a follower says when it is not with its leader, and Book lists it", async () => {
  const tab = await open();
  await show.take("world/main", ["v1/cam2"]);
  await show.take("world/clean", ["v1/cam3"]);
  await tab.says("#outputs", "not with main");
  await show.take("world/main", ["v1/cam4"]);
  await tab.says("#outputs", "follows main");
  await tab.press("5", "b");
  await tab.says("#booking-cuts", "world/clean → follows world/main");
});

test("a broken lock is told on the wall, and after a visit to another address", async () => {
  const tab = await open();
  const lock = async () => {
    await show.call("/v1/locks", { output: "world/main", locked: true, patience_ms: 20_000 }, token);
    await tab.page.locator("#holder", { hasText: "anna" }).waitFor({ state: "attached" });
  };
  const unlock = () =>
    show.call("/v1/locks", { output: "world/main", locked: false, force: true, patience_ms: 20_000 });
  await lock();
  await tab.page.goto("about:blank");
  await unlock();
  await tab.open(show.url);
  await tab.says("#refusal-cause", "Your lock was ended");
  await tab.page.click("#dismiss");
  await tab.page.click("a[href='#wall']");
  await lock();
  await unlock();
  await tab.says("header", "Your lock was ended elsewhere: world/main");
});

test("Space takes after a sound or a still has been chosen", async () => {
  const tab = await open();
  const space = async () => {
    await tab.page.waitForSelector("#take:not(.keyless)");
    await tab.press(" ");
  };
  await tab.press("6");
  await tab.page.click("#levels .level");
  await tab.page.click("#sounds [value=follow]");
  await space();
  assert.deepEqual((await tab.takes()).at(-1), { "world/main": ["v1/cam6"] });
  await tab.row("world/slate").click({ position: { x: 20, y: 10 } });
  await tab.page.click("#open-stills");
  await tab.page.click("#still-list button");
  await space();
  assert.deepEqual((await tab.takes()).at(-1), { "world/slate": ["still/bars"] });
});

test("a long refusal can be read and dismissed, and a phone starts with its monitors in sight", async () => {
  const tab = await open();
  for (const width of [1280, 390]) {
    await tab.page.setViewportSize({ width, height: 720 });
    await tab.reload();
    assert.equal(await tab.page.locator("#gallery").evaluate((gallery) => gallery.scrollTop), 0);
    await tab.press("s", "ArrowDown", " ", " ", "Escape", "ArrowUp");
    await tab.says("#refusal-time", "after 1 more");
    await tab.page.locator("#refusal-cause").evaluate((cause) => cause.append(" and so on".repeat(20)));
    assert.ok(await tab.page.locator("#refusal").evaluate((bar) => bar.scrollHeight <= bar.clientHeight));
    await tab.page.click("#dismiss");
  }
});

test("a take that turns out to have aired is no longer called unknown", async () => {
  /** @type {(() => void)[] | null} */
  let held = null;
  await context.routeWebSocket(/events/, (page) => {
    const desk = page.connectToServer();
    page.onMessage((text) => {
      const { type, id } = JSON.parse(String(text));
      if (type !== "take") return desk.send(text);
      page.send(JSON.stringify({ type: "answer", id, result: "unknown", reason: "no router answered" }));
      held = [() => desk.send(JSON.stringify({ ...JSON.parse(String(text)), patience_ms: 20_000 }))];
    });
  });
  const tab = await open();
  await tab.press("7", " ");
  await tab.says("#refusal-cause", "Outcome unknown");
  for (const send of await eventually(() => held)) send();
  await tab.says("#log li", /world\/main → v1\/cam7.*by anna/s);
  assert.ok(await tab.page.locator("#refusal").isHidden());
  assert.doesNotMatch(await tab.page.innerText("#log"), /unknown/);
});

test("a search says that Until is left out, and text in a table stays selected", async () => {
  const tab = await open();
  await tab.page.click("a[href='#engineer']");
  await tab.page.locator("#delays td").first().selectText();
  await sleep(2500);
  assert.equal(await tab.page.evaluate(() => String(getSelection()).trim()), "world");
  for (const name of ["since", "until"]) await tab.page.fill(`[name=${name}]`, "2027-01-01T12:00:05");
  assert.match(
    await tab.page
      .locator("[name=until]")
      .evaluate((/** @type {HTMLInputElement} */ field) => field.validationMessage),
    /left out/,
  );
});

test("a page too many is not saved, and a token that is withdrawn is named as the cause", async () => {
  const count = 32 - Object.keys(await saved()).length;
  await save(Object.fromEntries(Array.from({ length: count }, (_, n) => [`P${n}`, [1]])));
  const tab = await open();
  await tab.page.click("#new-page");
  await tab.page.fill("#page-name", "One more");
  await tab.page.check("#page-cameras [aria-label='v1/cam1']");
  await tab.page.click("#save-page");
  await tab.says("#page-refusal", "Not saved: pages: an operator may have 32");
  show.succeed("token", "withdraw", "anna");
  await tab.says("#state", "the desk refuses your token");
});
