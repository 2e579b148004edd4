// What the console has for the feeds at a show's edges.
import { after, before, test } from "node:test";
import { launchBrowser, Tab } from "./browser.js";
import { Show } from "./show.js";

const JPEG = `format = "jpeg 320x176"`;
const show = new Show();
/** @type {import("playwright-core").Browser} */
let browser;

before(async () => {
  show.write({
    venues: { v1: `camera = [{ name = "cam1", rtp = "${show.ip}:5004", ${JPEG} }]` },
    productions: `[[production]]\nname = "world"
      [[production.output]]\nname = "main"\n${JPEG}
      hand_off = { name = "<i>bbc", port = 26100, url = "srt://${show.ip}:9000?mode=listener" }`,
  });
  [browser] = await Promise.all([launchBrowser(), show.up()]);
});
after(() => Promise.all([browser.close(), show.down()]));

test("the engineer's page lists a hand-off that has no taker, and its alarm", async () => {
  const tab = new Tab(await browser.newPage());
  await tab.page.goto(`${show.url}/#token=${show.token}&engineer`);
  await tab.says("#hand-offs", /world\/main\/<i>bbc.*london\/receiver.*no taker/s);
  await tab.says("#alarms", `world/main/<i>bbc has no taker: nobody calls ${show.ip}:9000`);
});
