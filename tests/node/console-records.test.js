// The console keeps what an operator has made, and says what became of it.
import assert from "node:assert/strict";
import fs from "node:fs";
import { after, afterEach, before, test } from "node:test";
import { launchBrowser, Tab } from "./browser.js";
import { eventually, ROUTERS, Show } from "./show.js";

const SPARES = ["london/r4", "london/r5"];
const FALLING = Array.from({ length: 9 }, (_, at) => at + 1);
const show = new Show();
/** @type {import("playwright-core").Browser} */
let browser;
let token = "";
/** @type {Tab[]} */
const tabs = [];

before(async () => {
  const falling = FALLING.map(
    (at) =>
      `{ name = "Broadcaster ${at} clean feed", initial = "Estadio Santiago Bernabeu/cam${at}", fallback = "v1/cam1" }`,
  );
  const sound = 'sound = { format = "L24/48000/2" }';
  show.write({
    routers: [...ROUTERS, ...SPARES],
    venues: { v1: "cameras = 4", "Estadio Santiago Bernabeu": "cameras = 9" },
    productions: `[[production]]\nname = "world"\nrouters = ${JSON.stringify(ROUTERS)}\nspares = []
      output = [{ name = "main", initial = "v1/cam1", ${sound} }, { name = "second", initial = "v1/cam1" }, ${falling}]
      [catalogue]\nspares = []`,
  });
  [browser] = await Promise.all([launchBrowser(), show.up()]);
  token = await show.admit("anna", "--production", "*");
});
afterEach(async () => {
  const errors = tabs.flatMap((tab) => tab.errors);
  await Promise.all(tabs.splice(0).map(({ page }) => page.close()));
  assert.deepEqual(errors, []);
});
after(() => Promise.all([browser.close(), show.down()]));

/** Each is a browser of its own. */
async function open(view = "") {
  const tab = new Tab(await browser.newPage({ viewport: { width: 1280, height: 800 } }));
  tabs.push(tab);
  tab.page.setDefaultTimeout(90_000);
  await tab.page.goto(`${show.url}/#token=${token}${view && `&${view}`}`);
  return view ? tab : tab.ready();
}

/** @param {Record<string, string[]>} pages */
const save = (pages) => show.call("/v1/page-edits", { pages }, token);
const pages = async () => (await show.call("/v1/pages", undefined, token)).body;
const frameNow = async () => (await show.call("/v1/clock")).body.frame;

/** Returns its row of the log. @param {string} output @param {string} camera */
async function cut(output, camera) {
  const { frame, reason } = await show.take(output, [camera]);
  assert.ok(frame, reason);
  return eventually(async () => (await show.call(`/v1/as-run?from=${frame}`)).body.cuts?.[0]);
}

test("every deleted page can be brought back, in another browser, though its name is taken", async () => {
  await save({ Goals: ["v1/cam2", "v1/cam1"], Benches: ["v1/cam3"] });
  const [first, second] = [await open(), await open()];
  for (const name of ["Goals", "Benches"]) {
    await first.page.click(`#pages >> text=${name}`);
    await first.page.click("#edit-page");
    // The routers get it, and the page never hears.
    await first.page.route("**/v1/page-edits", (route) => route.fetch().then(() => route.abort()));
    await first.page.click("#delete-page");
    await first.says("#page-refusal", "It may not be saved");
    await first.page.unrouteAll({ behavior: "wait" });
    await first.reload();
  }
  assert.deepEqual((await pages()).pages, {});
  await save({ Goals: ["v1/cam4"] });
  for (const label of ["Goals (2)", "Benches (1)"]) {
    await second.page.click("#new-page");
    await second.page.selectOption("#deleted-pages", { label });
    await second.says("#pages", "Goals");
    await second.page.click("#restore-page");
    await second.page.click("#save-page");
    await second.page.waitForSelector("#page-editor", { state: "hidden" });
  }
  const { pages: all, deleted } = await pages();
  assert.deepEqual(all, { Benches: ["v1/cam3"], Goals: ["v1/cam4"], "Goals (2)": ["v1/cam2", "v1/cam1"] });
  assert.deepEqual(deleted, []);
  await save({ Benches: [], Goals: [], "Goals (2)": [] });
});

test("Escape in the editor's filter clears only that", async () => {
  const { page } = await open();
  await page.click("#new-page");
  await page.check('#page-cameras [aria-label="v1/cam2"]');
  for (const typed of ["bernabeu", ""]) {
    await page.fill("#page-filter", typed);
    await page.press("#page-filter", "Escape");
    assert.equal(await page.inputValue("#page-filter"), "");
    assert.ok(await page.isVisible('#page-cameras [aria-label="v1/cam2"]:checked'));
  }
});

test("a search says what was on air between two cuts, and a download has what is typed", async () => {
  await cut("world/second", "v1/cam4");
  const { time } = await cut("world/main", "v1/cam3");
  const secondAfter = (/** @type {number} */ seconds) =>
    new Date(Date.parse(time) + 1000 * seconds).toJSON().slice(0, 19).replace(/:00$/, "");
  const tab = await open("engineer");
  await tab.page.fill("[name=since]", secondAfter(1));
  await tab.page.fill("[name=until]", secondAfter(2));
  await tab.page.click("#as-run-search >> text=Search");
  await tab.says("#as-run", "No such cut");
  await tab.says("#standing tr", /world\/mainv1\/cam3/);
  await tab.says("#standing tr", /world\/secondv1\/cam4/);

  await tab.page.click("#as-run-search [type=reset]");
  await tab.says("#as-run", "world/second");
  await tab.page.fill("[name=output]", "world/main");
  const [download] = await Promise.all([tab.page.waitForEvent("download"), tab.page.click("#download")]);
  const rows = fs.readFileSync(await download.path(), "utf8");
  assert.match(rows, /world\/main/);
  assert.doesNotMatch(rows, /world\/second/);
});

test("the repeats before an output's first picture are not listed", async () => {
  const tab = await open("engineer");
  assert.ok((await show.metric("london/receiver", "output_starting_frames_total")) > 0);
  // A busy machine may have repeated others since.
  await tab.page.route("**/v1/status*", async (route) => {
    const json = await (await route.fetch()).json();
    const { metrics } = json.nodes.find((/** @type {any} */ { name }) => name === "london/receiver");
    const starting = metrics.filter((/** @type {any} */ { name }) => name === "output_starting_frames_total");
    const all = starting.map((/** @type {any} */ { labels, value }, /** @type {number} */ at) => ({
      name: "output_frames_total",
      labels,
      value: value + (at === 0 ? 1007 : 0),
    }));
    metrics.splice(0, Infinity, ...starting, ...all);
    await route.fulfill({ json });
  });
  await tab.says("#repeats td", /^1007$/);
  assert.equal(await tab.page.locator("#repeats tr").count(), 2);
  await tab.page.unrouteAll({ behavior: "wait" });
});

test("a path that has lately lost packets is first", async () => {
  const tab = await open("engineer");
  await tab.page.route("**/v1/status*", async (route) => {
    const json = await (await route.fetch()).json();
    for (const path of json.paths) Object.assign(path, { up: true, delay_ms: 1, jitter_ms: 0, loss: 0 });
    const { node, peer, path } = json.paths.findLast((/** @type {any} */ each) => each.path === 2);
    const metrics = [{ name: "path_worst_loss_ratio", labels: { peer, path: String(path) }, value: 0.3 }];
    const isAsked = route.request().url().includes(metrics[0].name);
    for (const each of json.nodes)
      Object.assign(each, { up: true, metrics: isAsked && each.name === node ? metrics : [] });
    await route.fulfill({ json });
  });
  await tab.says("#ranking tr:nth-child(2)", /Path 2.*0\.0% lost, lately 30\.0%/);
  await tab.page.unrouteAll({ behavior: "wait" });
});

test("an operator is told when another cancels her booking, and not when she does", async () => {
  const tab = await open();
  const book = async (/** @type {string} */ camera) => {
    const { sender, sequence } = await show.take(
      "world/main",
      [camera],
      { frame: (await frameNow()) + 90_000 },
      token,
    );
    await tab.says("#bookings li", camera.split("/")[1]);
    return { sender, sequence };
  };
  await book("v1/cam2");
  await tab.page.click('#bookings button:not([aria-disabled="true"])');
  await tab.page.waitForSelector("#booked", { state: "hidden" });
  assert.ok(await tab.page.isHidden("#refusal"));

  const booking = await book("v1/cam4");
  const cancel = { production: "world", booking, patience_ms: 20_000 };
  assert.equal((await show.call("/v1/cancels", cancel)).body.result, "ack");
  await tab.says("#refusal", /Your booking was called off elsewhere.*cam4/);
});

test("nine fallbacks leave the monitors their room, and a booking of a dead camera warns", async () => {
  const tab = await open();
  await show.stop("Estadio Santiago Bernabeu");
  await eventually(async () => (await tab.page.locator("#outputs .on-fallback").count()) === FALLING.length);
  for (const at of FALLING) await tab.says("#troubles", `Broadcaster ${at} clean feed`);
  const [strip, monitor, name] = await Promise.all(
    ["#troubles", "#program-monitor", "#output-name"].map((part) => tab.page.locator(part).boundingBox()),
  );
  assert.ok(strip && monitor && name);
  assert.ok(monitor.height >= 100, `the monitor is ${monitor.height} px high`);
  assert.ok(name.y >= strip.y + strip.height, "the strip covers the output's name");

  await eventually(async () => {
    const far = { frame: (await frameNow()) + 90_000 };
    return (await show.take("world/second", ["Estadio Santiago Bernabeu/cam1"], far)).warnings.length > 0;
  });
  await tab.page.click('#tiles [aria-label="Estadio Santiago Bernabeu/cam2"]');
  await tab.says("#preview-name", "cam2");
  await tab.page.click("#book");
  await tab.page.fill("#booking-timecode", `${new Date(Date.now() + 3_600_000).toJSON().slice(11, 19)}:00`);
  await tab.page.click("#confirm-booking");
  await tab.says("#refusal", /Booked, but a camera/);
});

test("the seats say which routers are silent, and which may be switched off", async () => {
  const tab = await open("engineer");
  await tab.says("#seats tr", /^world.*as the file wants/);
  assert.deepEqual(await tab.page.locator("#seats td:first-child").allInnerTexts(), ["catalogue", "world"]);
  const { nodes } = JSON.parse(show.run("check", show.file, "--json").stdout);
  for (const spare of SPARES) {
    const { timekeeper } = nodes.find((/** @type {{name: string}} */ { name }) => name === spare);
    await tab.says(
      "#seatless tr",
      `${spare}${timekeeper ? "Leave it running: it is a timekeeper" : "It may be switched off"}`,
    );
  }
});

test("each machine and line shows what it uses", async () => {
  const tab = await open("engineer");
  await tab.says("#machines tr", /^london\/r1\d+\.\d of [\d.]+ of [\d.]+$/);
  await tab.says("#lines tr", /^london1\d+/);
});

test("a booking that fell due while the routers were down is not listed as a cut", async () => {
  const [gallery, engineer] = [await open(), await open("engineer")];
  const frame = (await frameNow()) + 500;
  assert.equal((await show.take("world/main", ["v1/cam2"], { frame }, token)).result, "ack");
  await gallery.page.evaluate(() => {
    const log = /** @type {HTMLElement} */ (document.getElementById("log"));
    const note = () =>
      (log.dataset.wasPlain ||= log.querySelector(".note")?.textContent?.match(/booked by anna$/)?.[0] ?? "");
    new MutationObserver(note).observe(log, { childList: true });
  });
  await Promise.all(ROUTERS.slice(1).map((router) => show.stop(router)));
  assert.ok((await frameNow()) < frame, "the routers took 10 s to stop");
  await engineer.says("#seats .bad", "Silent: london/r2, london/r3. 1 of 3 answer");
  await eventually(async () => (await frameNow()) > frame + 50);
  for (const router of ROUTERS.slice(1)) show.start(router);
  await gallery.says("#log li", /cam2.*booked by anna, and fell due off air/);
  assert.equal(await gallery.page.getAttribute("#log", "data-was-plain"), "");
  await gallery.reload();
  await gallery.says("#log li", /cam2.*booked by anna, and fell due off air/);
});
