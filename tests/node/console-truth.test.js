// What the console says of cuts, faults and refusals is true, also while parts of the show are away.
import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { launchBrowser, Tab } from "./browser.js";
import { eventually, ROUTERS, Show } from "./show.js";

const STEREO = 'format = "L24/48000/2"';
const TONE = `${STEREO}, test_tone = true`;
const FORMAT = "raw 64x16 rgb 8-bit full-range";
const DESK = "london/desk";
const FALLING = ["Clean feed", "Dirty feed", "Highlights"];

const show = new Show();
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {Tab} */
let tab;

/** @param {(text: string) => string} change */
function reloadShow(change) {
  fs.writeFileSync(show.file, change(fs.readFileSync(show.file, "utf8")));
  for (const name of show.roles.keys()) show.signal(name, "SIGHUP");
}

/** @param {string} name */
async function kill(name) {
  const child = /** @type {import("node:child_process").ChildProcess} */ (show.processes.get(name));
  show.processes.delete(name);
  child.kill("SIGKILL");
  await once(child, "exit");
}

/** Returns once the as-run log has it. @param {object} body */
async function cut(body) {
  const { frame, reason } = (await show.call("/v1/takes", { ...body, patience_ms: 20_000 })).body;
  assert.ok(frame, reason);
  await eventually(async () => (await show.call(`/v1/as-run?from=${frame}`)).body.cuts?.length);
}

/** Reloads the page, and gives its list of cuts once that has a line which only the log can give. @param {string} logged */
async function linesAfterReload(logged) {
  await tab.reload();
  await tab.says("#log li", logged);
  return tab.page.locator("#log li div").allInnerTexts();
}

describe("the console says only what is true", () => {
  before(async () => {
    const falling = FALLING.map(
      (name, at) => `{ name = "${name}", initial = "far/cam${at + 1}", fallback = "bars" }`,
    );
    show.write({
      venues: {
        v1: `camera = [{ name = "cam1", sound = { ${TONE} } }, { name = "cam2", sound = { ${TONE} } }]
          sound = [{ name = "mix", ${TONE} }]`,
        far: "cameras = 3",
        real: `camera = [{ name = "dark", rtp = "${show.ip}:5004", format = "${FORMAT}" }]`,
      },
      productions: `[[production]]\nname = "world"
        output = [{ name = "main", initial = "v1/cam1", sound = [{ ${STEREO} }] }, { name = "out2", initial = "v1/cam1" },
          { name = "split", layers = 2, initial = ["v1/cam1", "v1/cam2"] }, ${falling}]
        [[production]]\nname = "news"\noutput = [{ name = "main", initial = "v1/cam1" },
          { name = "playout", format = "${FORMAT}", fallback = "bars", rtp = [{ to = "${show.ip}:5006" }] }]
        [[production]]\nname = "extra"\noutput = [{ name = "main", initial = "v1/cam1" }]`,
    });
    const receiver = "[[hub.receiver]]\n";
    const text = fs.readFileSync(show.file, "utf8");
    fs.writeFileSync(show.file, text.replace(receiver, `${receiver}nmos = { listen = "${show.ip}:8090" }\n`));
    await show.up();
    browser = await launchBrowser();
  });
  beforeEach(async () => {
    tab = new Tab(await browser.newPage({ viewport: { width: 1280, height: 800 } }));
    await tab.open(`${show.url}/#token=${show.token}`);
  });
  afterEach(() => tab.page.close());
  after(() => Promise.all([browser.close(), show.down()]));

  test("a logged cut of the sound alone is never told as one of the picture", async () => {
    await cut({ changes: { "world/main": ["v1/cam2"] } });
    for (const sound of ["v1/cam2/sound", "v1/mix", "follow"])
      await cut({ sound: { "world/main": [sound] } });
    await cut({ changes: { "world/main": ["v1/cam1"] } });
    assert.deepEqual((await linesAfterReload("v1/mix")).slice(1, 4), [
      "world/main → sound 1 carries v1/cam2/sound",
      "world/main → sound 1 carries v1/mix",
      "world/main → no change to what is seen or heard",
    ]);
  });

  test("the engineer's table tells a cut of sound", async () => {
    await cut({ changes: { "world/main": ["v1/cam2"] } });
    await cut({ sound: { "world/main": ["v1/mix"] } });
    await tab.page.click("nav >> text=Engineer");
    await tab.says("#as-run tr:nth-child(2)", /v1\/cam2 \(unchanged\)v1\/mix/);
  });

  test("a cut has one line after its output is renamed", async () => {
    await cut({ changes: { "world/out2": ["far/cam1"] } });
    await cut({ changes: { "world/out2": ["v1/cam2"] } });
    reloadShow((text) => text.replace('name = "out2"', 'name = "clean", id = "out2"'));
    await tab.row("world/clean").waitFor();
    const lines = await linesAfterReload("world/out2 → far/cam1");
    assert.equal(lines.filter((line) => /(out2|clean) → v1\/cam2/.test(line)).length, 1);
  });

  test("the list has the log's names after two cameras have swapped theirs", async () => {
    await cut({ changes: { "world/clean": ["far/cam2"] } });
    await cut({ changes: { "world/clean": ["far/cam3"] } });
    const before = fs.readFileSync(show.file, "utf8");
    const swapped = '[{ name = "cam1" }, { name = "cam3", id = "cam2" }, { name = "cam2", id = "cam3" }]';
    reloadShow((text) => text.replace("cameras = 3", `camera = ${swapped}`));
    await eventually(async () => (await show.output("world/clean")).program[0] === "far/cam2");
    const lines = await linesAfterReload("world/out2 → far/cam1");
    reloadShow(() => before);
    await eventually(async () => (await show.output("world/clean")).program[0] === "far/cam3");
    await cut({ changes: { "world/clean": ["v1/cam2"] } });
    assert.deepEqual(lines.slice(0, 2), ["world/clean → far/cam3", "world/clean → far/cam2"]);
  });

  test("a cut that was logged at another rate keeps its date", async () => {
    await cut({ changes: { "world/split": ["v1/cam2", "v1/cam2"] } });
    await cut({ changes: { "world/split": ["v1/cam1", "v1/cam2"] } });
    await tab.page.route("**/v1/as-run?*", async (route) => {
      const json = await (await route.fetch()).json();
      for (const row of json.cuts) row.frame = Math.floor(row.frame / 2);
      await route.fulfill({ json });
    });
    await linesAfterReload("v1/cam2 + v1/cam2");
    assert.doesNotMatch(await tab.page.innerText("#log"), /(19|200|201)\d+-\d\d-\d\d/);
  });

  test("the answer to a take is not listed among another production's cuts", async () => {
    await tab.page.evaluate(() => {
      dispatchEvent(new KeyboardEvent("keydown", { code: "Digit2", key: "2" }));
      dispatchEvent(new KeyboardEvent("keydown", { key: " " }));
      const menu = /** @type {HTMLSelectElement} */ (document.getElementById("production"));
      menu.value = "news";
      menu.dispatchEvent(new Event("change", { bubbles: true }));
    });
    // The answer makes the page preview what the take replaced.
    await eventually(() => tab.sent.filter(({ type }) => type === "preview").length === 2);
    await tab.says("#output-name", "news/main");
    assert.doesNotMatch(await tab.page.innerText("#log"), /world/);
  });

  test("a search with times that cannot be meant says which", async () => {
    await tab.page.click("nav >> text=Engineer");
    const [since, until] = ["since", "until"].map((name) => tab.page.locator(`[name=${name}]`));
    const objection = (/** @type {HTMLInputElement} */ field) => field.validationMessage;
    for (const year of ["1960", "20270"]) {
      await since.fill(`${year}-01-01T00:00`);
      assert.match(await since.evaluate(objection), /1971|2199/);
    }
    await since.fill("2030-01-02T00:00");
    await until.fill("2030-01-01T00:00");
    assert.equal(await until.evaluate(objection), "Until is before From.");
    await tab.page.click("#download");
    await tab.page.waitForSelector("[name=until]:focus");
    assert.equal(await tab.page.textContent("#downloaded"), "");
    await until.fill("2030-01-03T00:00");
    await tab.page.click("#download");
    await tab.says("#downloaded", "Saved");
    await tab.page.click("#as-run-search [type=reset]");
    await tab.page.waitForSelector("#downloaded:empty", { state: "attached" });
  });

  test("a search does not tell that a hidden production has an operator", async () => {
    await show.admit("wanda", "-p", "world");
    const nina = await show.admit("nina", "-p", "news");
    const ask = async (/** @type {string} */ name) =>
      JSON.stringify(await show.call(`/v1/as-run?operator=${name}`, undefined, nina)).replaceAll(name, "");
    assert.equal(await ask("wanda"), await ask("zelda"));
  });

  test("the wall is live, with the operator's true rights, after the chosen production has left", async () => {
    // Its camera is dark. Its own fallback takes ten seconds, which start again at each frame decided late.
    await cut({ changes: { "news/playout": ["still/bars"] } });
    await tab.page.selectOption("#production", "extra");
    reloadShow((text) => text.slice(0, text.lastIndexOf("[[production]]")));
    await tab.says("#state", "choose a production");
    await tab.page.click("nav >> text=Wall");
    await tab.says("#state", /^Live$/);
    await tab.says("#operator", /^engineer$/);
  });

  test("an output whose sender a control system has switched off is OFF AIR", async () => {
    const senders = `http://${show.ip}:8090/x-nmos/connection/v1.1/single/senders/`;
    const [sender] = await (await fetch(senders)).json();
    const enable = async (/** @type {boolean} */ isOn) => {
      const body = JSON.stringify({ master_enable: isOn, activation: { mode: "activate_immediate" } });
      assert.equal((await fetch(`${senders}${sender}staged`, { method: "PATCH", body })).status, 200);
    };
    const air = async () => (await show.output("news/playout")).air;
    await enable(false);
    // The promise is a second.
    await sleep(2000);
    const { state } = await air();
    await enable(true);
    assert.equal(state, "absent");
  });

  test("an output that is cut to a camera with no sound raises an alarm", async () => {
    await cut({ changes: { "world/main": ["far/cam1"] }, sound: { "world/main": ["follow"] } });
    await tab.says("#troubles", "SILENT: main");
    const alarms = async () => JSON.stringify((await show.call("/v1/status")).body.alarms);
    await eventually(async () =>
      /sound_missing[^}]*world\/main|world\/main[^}]*sound_missing/.test(await alarms()),
    );
    await cut({ changes: { "world/main": ["v1/cam1"] } });
  });

  test("three fallbacks are all in sight beside a refusal, and Live is not green", async () => {
    await tab.press("Shift+Digit9");
    await tab.says("#refusal", "no such tile");
    const take = await tab.page.locator("#take").boundingBox();
    await show.stop("far");
    for (const name of FALLING) await tab.says("#troubles mark", new RegExp(`FALLBACK.*${name}`));
    const isWhole = (/** @type {Element} */ strip) =>
      strip.scrollWidth <= strip.clientWidth && strip.scrollHeight <= strip.clientHeight;
    assert.ok(await tab.page.$eval("#troubles", isWhole));
    assert.deepEqual(await tab.page.locator("#take").boundingBox(), take);
    await tab.page.waitForSelector("body[data-air=fallback]");
  });

  test("a preview that a dying desk took with it is sent again", async () => {
    await tab.page.evaluate(() => {
      const { send } = WebSocket.prototype;
      WebSocket.prototype.send = function (/** @type {string} */ message) {
        if (message.includes('"preview"')) WebSocket.prototype.send = send;
        else send.call(this, message);
      };
    });
    await tab.press("ArrowDown", "1");
    await kill(DESK);
    show.start(DESK);
    await eventually(() => tab.sent.some(({ type }) => type === "preview"));
    await tab.ready();
    await tab.page.click("#take");
    assert.deepEqual((await tab.takes()).flatMap(Object.values), [["v1/cam1"]]);
  });

  test("while the desk is paused, a refusal has the time of its press, and a sign-in ends", async () => {
    const other = new Tab(await browser.newPage());
    await other.page.goto(show.url);
    await tab.press("Shift+Digit9");
    await tab.says("#refusal-time", "UTC");
    const timeOfRefusal = async () =>
      Date.parse(`1970-01-01T${(await tab.page.innerText("#refusal-time")).match(/\d\d:\d\d:\d\d/)}Z`);
    show.signal(DESK, "SIGSTOP");
    try {
      await tab.says("#state", "reconnecting");
      await tab.press("Shift+Digit1");
      await tab.says("#refusal-cause", "cannot be reached");
      const first = await timeOfRefusal();
      await other.page.fill("#token", show.token);
      await other.press("Enter");
      await other.says("#sign-in-cause", "The desk cannot be reached.");
      await tab.press("Shift+Digit2");
      assert.notEqual(await timeOfRefusal(), first);
    } finally {
      show.signal(DESK, "SIGCONT");
      await other.page.close();
    }
  });

  test("with two routers away, a new desk says FROZEN of each output, and none has slack", async () => {
    await tab.row("world/split").locator("b").click();
    await tab.press("2");
    await eventually(async () => (await show.output("world/split")).preview[0] === "v1/cam2");
    for (const name of [...ROUTERS.slice(0, 2), DESK]) await kill(name);
    await tab.says("#state", "reconnecting");
    show.start(DESK);
    await tab.says("#state", /no router confirms this.*6 of 6 outputs FROZEN/);
    assert.deepEqual(tab.errors, []);
    assert.equal(await tab.page.locator("#outputs li", { hasText: "FROZEN" }).count(), 6);
    assert.doesNotMatch(await tab.page.innerText("#outputs"), /BREAKAWAY/);

    await tab.page.click("nav >> text=Engineer");
    for (const name of ["main", "split", ...FALLING])
      await tab.says("#slack tr:has(.bad)", new RegExp(`world/${name}.*none`));
  });
});
