// What the console and `framelock status` say when viewers are not getting what the schedule has.
import assert from "node:assert/strict";
import fs from "node:fs";
import http from "node:http";
import { after, before, test } from "node:test";
import { launchBrowser, Tab } from "./browser.js";
import { eventually, ROUTERS, Show } from "./show.js";

const VENUE = "Estadio Santiago Bernabéu Madrid";
const LONG = ["Steadicam north touchline left", "Steadicam north touchline right"];
const STEREO = `format = "L24/48000/2"`;
const show = new Show();
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {Tab} */
let tab;

/** @param {import("playwright-core").BrowserContextOptions} options */
const openTab = async (options) =>
  new Tab(await browser.newPage(options)).open(`${show.url}/#token=${show.token}`);
/** @param {string} output */
async function choose(output, at = tab) {
  await at.row(output).locator("b").click();
  await at.says("#output-name", output);
}

before(async () => {
  show.write({
    venues: {
      v1: `camera = [{ name = "cam1", sound.${STEREO} }, { name = "cam2", sound.${STEREO} }]`,
      v2: `camera = [{ name = "cam1" }]\nsound = [{ name = "mix", ${STEREO} }]`,
      [VENUE]: `camera = [${LONG.map((name) => `{ name = "${name}" }`)}]`,
    },
    productions: `[[production]]\nname = "world"
      output = [{ name = "main", initial = "v1/cam1", sound = [{ ${STEREO} }] }, { name = "far", initial = "v2/cam1" },
        { name = "split", layers = 4, initial = [${[...LONG, ...LONG].map((name) => `"${VENUE}/${name}"`)}] },
        ${Array.from({ length: 8 }, (_, at) => `{ name = "out${at}", initial = "v1/cam1" }`)},
        { name = "last", initial = "v2/cam1", fallback = "bars" }]`,
  });
  [browser] = await Promise.all([launchBrowser(), show.up()]);
  tab = await openTab({ viewport: { width: 1366, height: 768 } });
});
after(() => Promise.all([browser.close(), show.down()]));

test("a split screen's names do not overlap, and leave its monitor room, on a laptop and a tablet", async () => {
  for (const [width, height] of [
    [1366, 768],
    [1024, 768],
    [768, 1024],
  ]) {
    const other = await openTab({ viewport: { width, height }, hasTouch: width < 1366 });
    await choose("world/split", other);
    await other.says("#program-name", "right");
    const [picture, ...texts] = await other.page
      .locator("#program-monitor, .monitor.program figcaption > b, #program-name .layer > *")
      .evaluateAll((all) => all.map((each) => each.getBoundingClientRect().toJSON()));
    assert.ok(picture.height >= 140, `${picture.height} px high at ${width}`);
    assert.equal(texts.length, 9);
    for (const one of texts) {
      const meeting = texts.filter(
        (two) =>
          one.left + 1 < two.right &&
          two.left + 1 < one.right &&
          one.top + 2 < two.bottom &&
          two.top + 2 < one.bottom,
      );
      assert.deepEqual(meeting, [one]);
    }
    await other.page.close();
  }
});

test("each of a run of presses cuts, or says why not", async () => {
  await choose("world/out0");
  await tab.page.click(".tile[aria-label='v1/cam2']");
  await tab.says("#preview-name", "cam2");
  for (let press = 0; press < 6; ++press) await tab.page.keyboard.press(" ", { delay: press && 200 });
  await eventually(async () => (await tab.page.locator("#log [data-result]").count()) === 6);
  await tab.says("#log li", /refused: (your last take is still on its way|within half a second)/);
  await tab.press("Backspace");
});

test("a sound level is seen, broken away and listed as a cut of the sound", async () => {
  await choose("world/main");
  await tab.says("#levels", /Sound 1 follows.*v1\/cam1\/sound/);
  await tab.page.click("#levels .level");
  await tab.page.click("#sounds [value='v2/mix']");
  await tab.says("#levels", /Sound 1 BREAKAWAY.*v2\/mix/);
  await tab.says("#outputs [aria-current=true]", "BREAKAWAY");
  await tab.says("#log li", "world/main → sound 1 v2/mix");
  const { program, sound } = await show.output("world/main");
  assert.deepEqual([program, sound], [["v1/cam1"], ["v2/mix"]]);
});

test("a dead venue shows as frozen, silent and a fallback, also where the row is out of sight", async () => {
  await tab.says("#state", /^Live$/);
  await show.stop("v2");
  await tab.says("#state", /^1 of 12 outputs FROZEN, 1 SILENT$/);
  await tab.says("#air", /SILENT.*sound 1: its source does not reach/);
  await tab.says("#troubles", /FROZEN: far.*SILENT: main.*FALLBACK for v2\/cam1: last/);
  await eventually(() => /world\/main +SILENT.*world\/far +FROZEN/s.test(show.succeed("status")));

  await tab.page.click("#levels .level");
  await tab.page.click("#sounds [value=follow]");
  await tab.says("#levels", /Sound 1 follows.*v1\/cam1\/sound/);
  await tab.says("#state", /^1 of 12 outputs FROZEN$/);
  await tab.reload();
  await tab.says("#log li", "world/main → sound 1");
  await choose("world/far");
  await tab.says("#air", "FROZEN");
  await tab.says("#program-name", "cam1 v2");
  show.start("v2");
  await tab.says("#state", /^Live$/);
});

test("a dead receiver takes every output off air, stops the monitor, and leaves a trace", async () => {
  await show.stop("london/receiver");
  await tab.says("#state", /^12 of 12 outputs OFF AIR$/);
  await tab.says("#air", /OFF AIR.*london\/receiver does not answer/);
  await tab.says("#outputs [aria-current=true]", "OFF AIR");
  await tab.page.waitForFunction(() => {
    const canvas = /** @type {HTMLCanvasElement} */ (document.getElementById("program-monitor"));
    return canvas.getContext("2d")?.getImageData(320, 180, 1, 1).data[3] === 0;
  });
  await eventually(() =>
    /^12 of 12 outputs OFF AIR: london\/receiver does not answer/m.test(show.succeed("status")),
  );
  show.start("london/receiver");
  await tab.says("#state", /^Live$/);
  await tab.says("#last-trouble", /From .* UTC: 12 of 12 outputs/);
});

test("a desk that hears nobody does not claim that a hub is off air, even when its venues have lost it too", async () => {
  const hub = [...ROUTERS, "london/receiver"];
  const venues = ["v1", "v2", VENUE];
  for (const name of [...venues, ...hub]) show.signal(name, "SIGSTOP");
  try {
    await tab.says("#state", /^Not live.* 12 of 12 outputs NO REPORT$/);
    await tab.says("#air", /NO REPORT.*london is down, or only cut off from this desk/);
    assert.match(show.succeed("status"), /^12 of 12 outputs NO REPORT: london.*^v1 +venue +NO ANSWER/ms);
    for (const name of venues) show.signal(name, "SIGCONT");
    await tab.says("#air", /NO REPORT.*london is down, or cut off from all that feed it/);
    await tab.says("#state", /^Not live.* 12 of 12 outputs NO REPORT$/);
  } finally {
    for (const name of [...venues, ...hub]) show.signal(name, "SIGCONT");
  }
  await tab.says("#state", /^Live$/);
});

test("a stopped router is down in Paths, from both ends", async () => {
  await tab.page.click("nav a[href='#engineer']");
  await tab.page.selectOption("#path-node", ROUTERS[0]);
  await tab.says("#paths tr", /london\/r3.*% lost/);
  await show.stop(ROUTERS[2]);
  await tab.says("#paths tr", /london\/r3LAN: down/);
  await tab.says("#alarms tr", /peer_down.*london\/r3.*\d nodes/);
  assert.equal(await tab.page.locator("#alarms tr", { hasText: /peer_down.*london\/r3/ }).count(), 1);
  assert.equal(await tab.page.locator("#alarms td > span").first().getAttribute("class"), "bad");
  await tab.page.selectOption("#path-node", ROUTERS[2]);
  await tab.says("#paths tr", "down: london/r3 is silent");
});

test("a download lasts for as long as it keeps coming, and says so if it stalls", async () => {
  await tab.page.clock.install();
  /** @type {http.ServerResponse[]} */
  const responses = [];
  const slowLink = http.createServer((_, response) => {
    response.writeHead(200, { "content-type": "text/csv" }).write("x".repeat(100_000));
    responses.push(response);
  });
  await new Promise((listening) => slowLink.listen(8081, show.ip, () => listening(null)));
  await tab.page.route("**/as-run.csv*", (route) => route.continue({ url: `http://${show.ip}:8081/` }));
  try {
    await tab.page.click("#download");
    for (const megabytes of ["0.1", "0.2", "0.3"]) {
      await tab.says("#downloaded", `${megabytes} MB`);
      await tab.page.clock.fastForward(6000);
      responses[0].write("x".repeat(100_000));
    }
    responses[0].end();
    const download = await tab.page.waitForEvent("download");
    assert.equal(fs.statSync(await download.path()).size, 400_000);

    await tab.page.click("#download");
    await tab.says("#downloaded", "0.1 MB");
    await tab.page.clock.fastForward(13_000);
    await tab.says("#downloaded", "The download failed");
  } finally {
    slowLink.close().closeAllConnections();
  }
  assert.deepEqual(tab.errors, []);
});
