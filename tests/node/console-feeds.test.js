// What the console has for the feeds at a show's edges.
import assert from "node:assert/strict";
import fs from "node:fs";
import { after, before, test } from "node:test";
import { launchBrowser, Tab } from "./browser.js";
import { eventually, Show } from "./show.js";

const JPEG = `format = "jpeg 320x176"`;
const show = new Show();
/** @type {import("playwright-core").Browser} */
let browser;

before(async () => {
  show.write({
    venues: {
      v1: `camera = [{ name = "cam1", rtp = "${show.ip}:5004", timing = "arrival", late_ms = 900, ${JPEG} }]
 sound = [{ name = "mix", format = "L24/48000/8", test_tone = true },
 { name = "voice", format = "L16/48000/1", test_tone = true }]`,
    },
    productions: `[[production]]\nname = "world"
      shuffle = { name = "voice", channels = ["v1/voice:1", "silence"] }
      [[production.output]]\nname = "main"\n${JPEG}
      sound = { format = "L24/48000/2", follow = "venue", channels = "3-4" }
      hand_off = { name = "<i>bbc", port = 26100, url = "srt://${show.ip}:9000?mode=listener" }
      [[production.output]]\nname = "clean"\n${JPEG}\nfollows = "main"\nfallback = "bars"\nfallback_after_ms = 60000
      [[production.record]]\nsources = "main"\nfolder = "disk"\nport = 26200\nkeep_free_gb = 1e6`,
  });
  [browser] = await Promise.all([launchBrowser(), show.up()]);
});
after(() => Promise.all([browser.close(), show.down()]));

test("the engineer's page lists a hand-off that has no taker, a recorder that has no room, and their alarms", async () => {
  const tab = new Tab(await browser.newPage());
  await tab.page.goto(`${show.url}/#token=${show.token}&engineer`);
  await tab.says("#hand-offs", /world\/main\/<i>bbc.*london\/receiver.*no taker/s);
  await tab.says("#recorders", /world\/main\/record.*london\/receiver.*record_failing/s);
  await tab.says("#alarms", `world/main/<i>bbc has no taker: nobody calls ${show.ip}:9000`);
});

test("a level is cut to a shuffle, and the as-run log has its channels, also when the file changes them", async () => {
  const tab = await new Tab(await browser.newPage()).open(`${show.url}/#token=${show.token}`);
  await tab.says(".tile", "900 ms LATE");
  await tab.says("#levels", /Sound 1 follows.*v1\/mix/);
  await tab.page.click("#levels .level");
  assert.deepEqual(await tab.page.locator("#sounds button").allTextContents(), [
    "Follow",
    "world/voice",
    "v1/mix",
  ]);
  await tab.page.click("#sounds [value='world/voice']");
  await tab.says("#levels", /Sound 1 BREAKAWAY.*world\/voice/);
  assert.match(
    show.run("take", "--desk", show.url, "--sound", "world/main", "v1/voice").stderr,
    /v1\/voice has no channel 4/,
  );

  fs.writeFileSync(show.file, fs.readFileSync(show.file, "utf8").replace('"silence"', "8"));
  show.succeed("apply", show.file, "--desk", show.url);
  await eventually(async () => (await show.call("/v1/as-run")).body.cuts.length >= 2);
  show.succeed("take", "--desk", show.url, "--sound", "world/main", "follow");
  /** @type {{heard: string[]}[]} */
  let cuts = [];
  await eventually(async () => (cuts = (await show.call("/v1/as-run")).body.cuts).length >= 3);
  assert.deepEqual(
    cuts.flatMap(({ heard }) => heard),
    ["world/voice [v1/voice:1; silence]", "world/voice [v1/voice:1; v1/mix:8]", "v1/mix [v1/mix:3-4]"],
  );
  assert.equal((await show.call("/v1/as-run?camera=world/voice")).body.cuts.length, 2);
});

test("a still is lined up and taken, and the output that follows goes with it", async () => {
  const tab = await new Tab(await browser.newPage()).open(`${show.url}/#token=${show.token}`);
  await tab.page.click("#open-stills");
  await tab.page.click("#still-list button");
  await tab.says("#preview-name", "bars");
  await tab.page.click("#take");
  await tab.says("#outputs", /clean\s*follows main.*bars/s);
});
