// The engineer's page as routers lose their seats, and nodes fall silent.
import assert from "node:assert/strict";
import fs from "node:fs";
import { after, before, test } from "node:test";
import { launchBrowser, Tab } from "./browser.js";
import { eventually, ROUTERS, Show } from "./show.js";

const show = new Show();
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {Tab} */
let tab;

before(async () => {
  show.write({
    routers: [...ROUTERS, "london/r4"],
    venues: { v1: `camera = [{ name = "cam1", rtp = "${show.ip}:5004", format = "jpeg 320x176" }]` },
    productions: `[[production]]\nname = "world"\nrouters = ${JSON.stringify(ROUTERS)}
      [[production.output]]\nname = "main"\nformat = "jpeg 320x176"
      hand_off = { name = "bbc", port = 26100, url = "srt://${show.ip}:9000?mode=listener" }
      [[production.record]]\nsources = "main"\nfolder = "disk"\nport = 26200\nkeep_free_gb = 1e6`,
  });
  [browser] = await Promise.all([launchBrowser(), show.up()]);
  tab = new Tab(await browser.newPage());
  tab.page.setDefaultTimeout(90_000);
  await tab.page.goto(`${show.url}/#token=${show.token}&engineer`);
});
after(() => Promise.all([browser.close(), show.down()]));

/** @param {string} router */
async function protectionWithout(router) {
  /** @type {{subjects: string[], kind: string, protection: string[]}[]} */
  const incidents = (await show.call("/v1/incidents")).body.incidents;
  return incidents
    .find(({ kind, subjects }) => kind === "router" && subjects.includes(router))
    ?.protection.join();
}

test("a spare shows in the seats, and in the protection that is left", async () => {
  await eventually(async () => (await show.metric("london/r3", "schedule_votes")) === 1);
  await show.stop("london/r3");
  assert.match(await eventually(() => protectionWithout("london/r3")), /until a spare takes the seat/);
  await tab.says("#seats tr", /^worldlondon\/r1, london\/r2, london\/r4Leave these running/);
  assert.match(
    show.run("status", "--desk", show.url).stdout,
    /seats of world are with .*london\/r4, so leave/,
  );
  await eventually(async () =>
    (await protectionWithout("london/r3"))?.includes(
      "holds no production's seat.,world: 3 of 3 routers left, and no spare.",
    ),
  );
  await eventually(async () => (await show.metric("london/r4", "schedule_votes")) === 1);
  await eventually(async () => (await show.metric("london/r4", "catalogue_votes")) === 1);
  await show.stop("london/r2");
  assert.equal(
    await eventually(() => protectionWithout("london/r2")),
    "world: 2 of 3 routers left, and no spare.",
  );
  show.start("london/r2");
});

test("a silent receiver's sidecars stay listed, and it is said to lack a new file", async () => {
  await tab.says("#recorders", "keep_free_gb");
  await show.stop("london/receiver");
  await tab.says("#hand-offs .bad", "its receiver is silent");
  await tab.says("#recorders .bad", "its receiver is silent");
  await tab.says("#version", "london/receiver (has it)");
  fs.writeFileSync(show.file, fs.readFileSync(show.file, "utf8").replace('"bbc"', '"itv"'));
  show.run("apply", show.file, "--desk", show.url, "--force");
  await tab.says("#version", "london/receiver (lacked it when last heard)");
});

test("a desk that has stopped is told of in plain words", async () => {
  await show.stop("london/desk");
  await tab.says("#as-run", "the desk does not answer");
  await tab.says("#incidents-gap", "the desk does not answer");
});
