// Timecodes, named salvos, the wall and its sound: 192 cameras and 30 outputs with long names, in drop frame.
import assert from "node:assert/strict";
import fs from "node:fs";
import { after, afterEach, before, describe, test } from "node:test";
import { launchBrowser, Tab } from "./browser.js";
import { launchFirefox } from "./firefox.js";
import { eventually, Show } from "./show.js";
import { camera, CAMERAS, OUTPUTS, VENUES } from "./tournament.js";

/** @import {BrowserContextOptions, Page} from "playwright-core" */

const PRODUCTIONS = ["World feed", "Unilateral for the Americas", "Digital and social platforms"];
const [CLEAN, DIRTY, TACTICAL, SCREEN] = OUTPUTS.map((name) => `World feed/${name}`);
const STEREO = `format = "L24/48000/2"`;
const SURROUND = `format = "L24/48000/8"`;
/** Each venue's first four cameras have sound, and the rest none. */
const MUTE = camera(1, 9);
const GOAL = "Goal at the north end in Madrid on all screens";
const TABLET = { viewport: { width: 768, height: 1024 }, hasTouch: true, isMobile: true };

const show = new Show();
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {Tab[]} */
const tabs = [];

/** @param {BrowserContextOptions} options */
async function openTab(options = {}) {
  const tab = new Tab(await browser.newPage({ viewport: { width: 1366, height: 768 }, ...options }));
  tabs.push(tab);
  return tab.open(`${show.url}/#token=${show.token}`);
}
/** @param {string} output @param {string} name */
const airs = (output, name) => eventually(async () => (await show.output(output)).program[0] === name);
/** @param {string} output */
const onWall = (output) => `#wall figure[aria-label="${output}"]`;
/** The label of a frame that is still to come. @param {number} seconds */
function timecodeIn(seconds) {
  const time = new Date(Date.now() + 1000 * seconds).toISOString();
  return { date: time.slice(0, 10), timecode: `${time.slice(11, 19)};15` };
}
/** For looking at the pages by eye. @param {Page} page @param {string} name */
async function photograph(page, name) {
  if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png` });
}

/** @param {string} name @param {number} at */
function production(name, at) {
  const outputs = OUTPUTS.map((output, place) => {
    const levels = [`{ ${STEREO} }`, ...(place === 1 ? [`{ ${SURROUND}, follow = "venue" }`] : [])];
    const isSplit = place === 3;
    const initial = JSON.stringify([camera(at, place % 4), ...(isSplit ? [camera(7, 0)] : [])]);
    const fallback = place === 9 ? `, fallback = "bars"` : "";
    return `{ name = "${output}", layers = ${isSplit ? 2 : 1}, initial = ${initial}, sound = [${levels}]${fallback} }`;
  });
  return `[[production]]\nname = "${name}"\ndelay_ms = 500\noutput = [${outputs}]
    [[production.salvo]]
    name = "${GOAL}"
    cuts = [{ output = ["${OUTPUTS[0]}", "${OUTPUTS[2]}"], camera = "${camera(4, 2)}" },
      { output = "${OUTPUTS[3]}", camera = ["keep", "${camera(4, 3)}"], sound = "${camera(4, 1)}" }]
    [[production.salvo]]
    name = "Half time"
    cuts = [{ output = ["${OUTPUTS[0]}", "${OUTPUTS[1]}"], camera = "${camera(5, 0)}" }]`;
}

describe("a match", () => {
  before(async () => {
    const heard = CAMERAS.slice(0, 4).map((name) => `{ name = "${name}", sound.${STEREO} }`);
    const venue = `cameras = ${JSON.stringify(CAMERAS)}\ncamera = [${heard}]\nsound = [{ name = "mix", ${SURROUND} }]`;
    show.write({
      venues: Object.fromEntries(VENUES.map((name) => [name, venue])),
      productions: PRODUCTIONS.map(production).join("\n"),
    });
    fs.writeFileSync(
      show.file,
      fs.readFileSync(show.file, "utf8").replace("[video]", "[video]\nfps = 29.97"),
    );
    [browser] = await Promise.all([launchBrowser(), show.up()]);
  });
  afterEach(async () => {
    for (const { page, errors } of tabs.splice(0)) {
      await page.close();
      assert.deepEqual(errors, []);
    }
  });
  after(() => Promise.all([browser.close(), show.down()]));

  test("a cut is booked by timecode, airs on it, and is logged with it", async () => {
    const tab = await openTab({ timezoneId: "Pacific/Auckland" });
    await tab.press("3", "b");
    await tab.says("#booking[open]", `${CLEAN} → ${camera(0, 2)}`);
    await tab.page.fill("#booking-timecode", "19:31:00;01");
    await tab.press("Enter");
    await tab.says("#booking-refusal", /no 19:31:00;01 at 30000\/1001 fps: drop frame/);
    await tab.page.fill("#booking-timecode", timecodeIn(-60).timecode);
    await tab.press("Enter");
    await tab.says("#booking-refusal", "too late");
    await photograph(tab.page, "booking");

    const { timecode } = timecodeIn(8);
    await tab.page.fill("#booking-timecode", timecode.replace(/\D/g, ""));
    await tab.press("Enter");
    await tab.says("#bookings li", `${timecode} UTC by engineer`);
    await tab.says("#log li", `${timecode} UTC booked by engineer`);
    await airs(CLEAN, camera(0, 2));
    await eventually(() => show.succeed("as-run").includes(`,${timecode},"${CLEAN}","${camera(0, 2)}"`));
  });

  test("a named salvo says what it cuts, and cuts it all on one frame", async () => {
    const tab = await openTab();
    await tab.press("n");
    await tab.says("#salvo-list li", `${SCREEN} → as it is + ${camera(4, 3)}, sound 1 ${camera(4, 1)}/sound`);
    await photograph(tab.page, "salvos");
    await tab.page.getByRole("button", { name: `Fire World feed/${GOAL}` }).dblclick();
    await tab.says("#log li[data-result=ack]", `salvo World feed/${GOAL}`);
    await airs(TACTICAL, camera(4, 2));
    const outputs = await Promise.all([CLEAN, TACTICAL, SCREEN].map((name) => show.output(name)));
    assert.equal(new Set(outputs.map(({ cuts }) => cuts[0].frame)).size, 1);
    assert.deepEqual(outputs[2].program, [camera(0, 3), camera(4, 3)]);
    assert.deepEqual(outputs[2].sound, [`${camera(4, 1)}/sound`]);
    const commands = tab.sent.filter(({ sequence }) => sequence);
    assert.equal(commands.length, 1, "the second click pressed nothing under the dialog");
  });

  test("by touch, a salvo is booked for tomorrow and cancelled", async () => {
    const tab = await openTab(TABLET);
    const { date, timecode } = timecodeIn(25 * 3600);
    await tab.page.tap("#open-salvos");
    await photograph(tab.page, "tablet-salvos");
    await tab.page.getByRole("button", { name: "Book World feed/Half time" }).tap();
    await tab.page.fill("#booking-timecode", timecode.replace(/\D/g, ""));
    await tab.page.fill("#booking-date", date);
    await tab.page.tap("#confirm-booking");
    await tab.says("#bookings li", `${date} ${timecode} UTC by engineer`);
    assert.ok(show.succeed("status").includes(`${date} ${timecode} UTC`));
    await photograph(tab.page, "tablet-gallery");
    await tab.page.setViewportSize({ width: 1024, height: 768 });
    await tab.row(DIRTY).locator("b").tap();
    await tab.page.getByRole("button", { name: `Listen to level 2 of ${DIRTY}` }).tap();
    await tab.says("#listened", "Listening");
    await photograph(tab.page, "tablet-on-its-side");
    await tab.page.tap("#bookings button");
    await eventually(async () => (await show.output(DIRTY)).bookings.length === 0);
  });

  test("on a tablet, a locked output with a breakaway still has its name on its row", async () => {
    const tab = await openTab({ ...TABLET, viewport: { width: 1024, height: 768 } });
    await tab.page.tap("#levels .level");
    await tab.page.tap(`#sounds [value="${camera(2, 0)}/sound"]`);
    await tab.row(CLEAN).getByText("BREAKAWAY").waitFor();
    show.succeed("lock", CLEAN);
    await tab.row(CLEAN).getByText("locked by engineer").waitFor();
    await photograph(tab.page, "tablet-locked");
    const name = await tab.row(CLEAN).locator("b").boundingBox();
    show.succeed("unlock", CLEAN);
    await tab.page.tap("#levels .level");
    await tab.page.tap("#sounds [value=follow]");
    await tab.row(CLEAN).getByText("BREAKAWAY").waitFor({ state: "detached" });
    assert.ok(Number(name?.width) >= 100, `${name?.width} px`);
  });

  test("a split screen of like-named cameras tells their venues apart, on its row and on the wall", async () => {
    const tab = await openTab();
    await show.take(SCREEN, [camera(0, 0), camera(1, 0)]);
    /** The ends of the names, which are never cut short. @param {string} line */
    const endings = (line) => tab.page.locator(`${line} > .one-line > :last-child`).allInnerTexts();
    const areVenues = async (/** @type {string} */ line) =>
      /Madrid,.*Lisboa$/.test(String(await endings(line)));
    await eventually(() => areVenues(`#outputs li[aria-label="${SCREEN}"] p.bad`));
    await tab.page.click("nav >> text=Wall");
    await eventually(() => areVenues(`${onWall(SCREEN)} p.note`));
  });

  test("a frozen output says so on its monitor, its row, the header and in status, and a fallback is in sight", async () => {
    const tab = await openTab();
    const last = `World feed/${OUTPUTS[9]}`;
    for (const output of [CLEAN, last]) await show.take(output, [camera(6, 0)]);
    await tab.says("#state", /^Live$/);
    await show.stop(VENUES[6]);
    try {
      await tab.says("#state", /^1 of 10 outputs FROZEN/);
      await tab.says("#troubles", `FALLBACK for ${camera(6, 0)}: ${OUTPUTS[9]}`);
      await tab.says("#air", /FROZEN.*its source does not reach/);
      await tab.row(CLEAN).getByText("FROZEN").waitFor();
      await eventually(() => new RegExp(`${CLEAN} +FROZEN`).test(show.succeed("status")));
    } finally {
      show.start(VENUES[6]);
    }
    for (const output of [CLEAN, last]) await show.take(output, [camera(0, 0)]);
    await tab.says("#state", /^Live$/);
  });

  test("the wall has every output with its picture and meters, and fits a laptop and a tablet", async () => {
    for (const [name, options] of Object.entries({ laptop: {}, tablet: TABLET })) {
      const { page } = await openTab(options);
      await page.click("nav >> text=Wall");
      await page.waitForFunction((stereo) => {
        const monitors = [...document.querySelectorAll("#wall figure")].slice(0, 12);
        const hasPicture = (/** @type {Element} */ monitor) =>
          // The pitch of a test card. A missing picture is nearly black.
          Math.max(
            ...(monitor
              .querySelector("canvas")
              ?.getContext("2d")
              ?.getImageData(40, 90, 1, 1)
              .data.slice(0, 3) ?? []),
          ) > 40;
        return (
          monitors.length > 0 && monitors.every((each) => hasPicture(each) && each.querySelector(stereo))
        );
      }, `.meter[data-peaks="-18,-18"]`);
      await photograph(page, `${name}-wall`);
      const boxes = await page.$$eval("#wall figure", (all) =>
        all.map((each) => each.getBoundingClientRect().toJSON()),
      );
      assert.equal(boxes.length, 30);
      const { width, height } = page.viewportSize() ?? { width: 0, height: 0 };
      assert.ok(boxes.every((box) => box.width >= 140 && box.right <= width));
      if (name === "laptop") assert.ok(boxes.every((box) => box.bottom <= height));
      await page.close();
    }
  });

  test("an output that carries only silence says so on the wall, its monitor, its row, the header and in status", async () => {
    const tab = await openTab();
    await tab.page.waitForSelector(`#levels .meter[data-peaks="-18,-18"]`);
    await show.take(CLEAN, [MUTE]);
    await show.take(DIRTY, [MUTE]);
    await tab.says("#air", /SILENT.*only silence/);
    await tab.says("#levels .meter", "SILENT");
    await tab.row(CLEAN).getByText("SILENT").waitFor();
    await tab.says("#state", /^1 of 10 outputs SILENT, 1 SILENT IN PART$/);
    await photograph(tab.page, "gallery");
    await eventually(() => new RegExp(`${CLEAN} +SILENT`).test(show.succeed("status")));

    await tab.page.click("nav >> text=Wall");
    await tab.says("#state", /^1 of 30 outputs SILENT, 1 SILENT IN PART$/);
    await tab.says(`${onWall(CLEAN)} .air`, "SILENT");
    await tab.says(`${onWall(DIRTY)} .air`, /SILENT IN PART.*sound 1/);
    await tab.says(`${onWall(DIRTY)} .meter`, "SILENT");
    await tab.page.waitForSelector(`${onWall(DIRTY)} .meter[data-peaks^="-18,-18,-18"]`);
    await photograph(tab.page, "wall-silent");
    for (const output of [CLEAN, DIRTY]) await show.take(output, [camera(0, 0)]);
    await tab.says("#state", /^Live$/);
  });

  test("the operator hears the level and the pair of channels that they choose", async () => {
    const tab = await openTab();
    const { page } = tab;
    await page.evaluate(() => {
      // Notes the peak and the pitch of each channel, as the sound card is given them.
      const { start } = AudioBufferSourceNode.prototype;
      AudioBufferSourceNode.prototype.start = function (when = 0) {
        const heard = [0, 1].map((channel) => {
          const samples = [...(this.buffer?.getChannelData(channel) ?? [])];
          const rises = samples.flatMap((sample, at) => (sample >= 0 && samples[at - 1] < 0 ? at : []));
          const period = (Number(rises.at(-1)) - rises[0]) / (rises.length - 1);
          return { db: Math.round(20 * Math.log10(Math.max(...samples))), hertz: 48_000 / period };
        });
        document.body.dataset.heard = JSON.stringify(heard);
        start.call(this, when);
      };
    });
    /** @returns {Promise<number[]>} */
    const pitches = () =>
      eventually(async () => {
        const heard = JSON.parse((await page.getAttribute("body", "data-heard")) ?? "[]");
        return heard[0]?.db === -18 && heard.map((/** @type {{hertz: number}} */ each) => each.hertz);
      });
    /** @param {number[]} before */
    const otherPitches = (before) =>
      eventually(async () => {
        const now = await pitches();
        return now.some((hertz, channel) => Math.abs(hertz - before[channel]) > 5) ? now : null;
      });
    await tab.press("ArrowDown");
    await page.getByRole("button", { name: `Listen to level 1 of ${DIRTY}` }).click();
    await tab.says("#listened", `Listening: sound 1 of ${OUTPUTS[1]}`);
    const first = await pitches();
    await page.click("nav >> text=Wall");
    await page.getByRole("button", { name: `Listen to level 2 of ${DIRTY}` }).click();
    const second = await otherPitches(first);
    await page.selectOption("#listened-pair", "7");
    await otherPitches(second);
    await photograph(page, "listening");
    await page.click("#stop-listening");
    await page.waitForSelector("#listening", { state: "hidden" });
  });

  test("Firefox shows the wall and its meters, listens, and books", async () => {
    const firefox = await launchFirefox(`${show.folder}/firefox`);
    try {
      await firefox.call("browsingContext.navigate", {
        url: `${show.url}/#token=${show.token}&wall`,
        wait: "complete",
      });
      await firefox.click(`${onWall(CLEAN)} .meter[data-peaks="-18,-18"]`);
      await firefox.find("#listening:not([hidden]) #listened:not(.warning)");
      await firefox.photograph("firefox-wall");
      await firefox.click("nav a");
      await firefox.click(`[data-state=live] .tile[aria-label="${camera(0, 1)}"]:not(.missing)`);
      await firefox.click("#book");
      const { timecode } = timecodeIn(600);
      await firefox.type(timecode);
      await firefox.photograph("firefox-booking");
      await firefox.click("#confirm-booking");
      await eventually(async () => (await show.output(CLEAN)).bookings[0]?.timecode === timecode);
      await firefox.find("#bookings li");
      await firefox.photograph("firefox-gallery");
      show.succeed("cancel", CLEAN, "--at", timecode);
    } finally {
      await firefox.close();
    }
  });

  test("without the receiver, the wall has no pictures and its meters no levels", async () => {
    const tab = await openTab();
    await tab.page.click("nav >> text=Wall");
    await tab.page.click(`${onWall(CLEAN)} .meter[data-peaks="-18,-18"]`);
    await show.stop("london/receiver");
    await tab.says(`${onWall(CLEAN)} .air`, "OFF AIR");
    await tab.says(`${onWall(CLEAN)} .meter[data-peaks=""]`, "NO DATA");
    await tab.says("#listened", "Nothing comes");
    await photograph(tab.page, "wall-off-air");
    for (const viewport of [{ width: 1366, height: 768 }, TABLET.viewport]) {
      await tab.page.setViewportSize(viewport);
      const isWhole = (/** @type {Element} */ element) => element.scrollWidth <= element.clientWidth;
      for (const part of ["#state", "header"]) assert.ok(await tab.page.$eval(part, isWhole), part);
    }
    await photograph(tab.page, "tablet-off-air");
    show.start("london/receiver");
    await tab.page.waitForSelector(`${onWall(CLEAN)}[data-air=on_air] .meter[data-peaks="-18,-18"]`);
    await tab.says("#listened", "Listening");
  });
});
