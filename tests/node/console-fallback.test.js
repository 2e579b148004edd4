// A venue dies under an output that has a fallback, as an operator sees it.
import assert from "node:assert/strict";
import dgram from "node:dgram";
import fs from "node:fs";
import path from "node:path";
import { after, before, test } from "node:test";
import { launchBrowser, Tab } from "./browser.js";
import { eventually, ROOT, ROUTERS, Show } from "./show.js";

const OUTPUT = "world/out1";
const FORMAT = "raw 64x16 rgb 8-bit full-range";
const show = new Show();
const slate = path.join(show.folder, "slate.png");
/** @type {import("playwright-core").Browser} */
let browser;

const alarms = async () =>
  (await show.call("/v1/status")).body.alarms.map((/** @type {{kind: string}} */ { kind }) => kind);

before(async () => {
  fs.copyFileSync(path.join(ROOT, "docs/console.png"), slate);
  show.write({
    venues: {
      v1: "cameras = 2",
      v2: "cameras = 2",
      v3: `camera = [{ name = "dark", rtp = "${show.ip}:5004", format = "${FORMAT}" }]`,
    },
    productions: `[[production]]\nname = "world"
      output = [{ name = "out1", initial = "v1/cam1", fallback = "slate.png" }, { name = "out2", initial = "v1/cam2" },
        { name = "real", format = "${FORMAT}", fallback = "bars", rtp = [{ to = "${show.ip}:5006" }] }]`,
  });
  [browser] = await Promise.all([launchBrowser(), show.up()]);
});
after(() => Promise.all([browser.close(), show.down()]));

test("a fallback is plain everywhere, until an operator cuts away", async () => {
  const tab = await new Tab(await browser.newPage()).open(`${show.url}/#token=${show.token}`);
  const { events } = await show.open("/v1/events");
  await show.stop("v1");

  await tab.says("#outputs li.on-fallback", /FALLBACK.*slate\.png/);
  await tab.says("#log li", /still\/slate\.png.*fallback: the source was dead/);
  assert.equal(await tab.row(OUTPUT).locator("mark").getAttribute("title"), "Lost: v1/cam1");
  assert.equal(await tab.row("world/out2").locator("mark").count(), 0);

  const { program, lost, cuts } = await show.output(OUTPUT);
  assert.deepEqual([program, lost, cuts[0].fallback], [["still/slate.png"], ["v1/cam1"], true]);
  await eventually(() => events.some((event) => event.outputs?.[0]?.lost.length));
  await eventually(() =>
    /world\/out1 +FALLBACK for v1\/cam1 +still\/slate\.png/.test(show.succeed("status")),
  );
  assert.ok((await alarms()).includes("on_fallback"));
  const [logged] = (await show.call(`/v1/as-run?output=${OUTPUT}`)).body.cuts;
  assert.deepEqual([logged.frame, logged.operator, logged.fallback], [cuts[0].frame, "fallback", true]);
  assert.match(show.succeed("as-run", "--output", OUTPUT), /"still\/slate\.png","fallback","london\/r\d"/);

  assert.equal((await show.take(OUTPUT, ["v2/cam1"])).result, "ack");
  await tab.row(OUTPUT).locator("mark").waitFor({ state: "detached" });
  assert.deepEqual(tab.errors, []);
});

test("an operator may take any still on any output", async () => {
  assert.equal((await show.take(OUTPUT, ["still/slate.png"])).result, "ack");
  assert.equal((await show.take("world/out2", ["still/slate.png"])).result, "ack");
  assert.match((await show.take("world/out2", ["still/other.png"])).error, /still\/other\.png/);
});

test("a still reaches playout in the output's format, from a camera that never started", async () => {
  const socket = dgram.createSocket("udp4").bind(5006, show.ip);
  const bars = ["ffffff", "bfbf00", "00bfbf", "00bf00", "bf00bf", "bf0000", "0000bf", "000000"];
  const line = bars.map((colour) => colour.repeat(8)).join("");
  let seen = false;
  socket.on("message", (packet) => (seen ||= packet.includes(line, 0, "hex")));
  await eventually(() => seen).finally(() => socket.close());
});

test("a new slate reaches every router, though only one is reloaded", async () => {
  const before = (await show.call("/v1/status")).body.version.number;
  // Two pixels: white, and then transparent.
  fs.writeFileSync(
    slate,
    Buffer.from(
      "iVBORw0KGgoAAAANSUhEUgAAAAIAAAABCAYAAAD0In+KAAAADklEQVR4nGP4DwIMDAwAHesE/FuWqy4AAAAASUVORK5CYII=",
      "base64",
    ),
  );
  show.signal(ROUTERS[1], "SIGHUP");
  await eventually(async () => {
    const { nodes } = (await show.call("/v1/status")).body;
    return nodes.every(
      (/** @type {{version: number | null}} */ { version }) => version === null || version > before,
    );
  });
  await eventually(async () => !(await alarms()).includes("stills_differ"));
});

test("a bad file is a mistake to check, and an alarm after a reload", async () => {
  fs.truncateSync(slate, 45);
  const { status, stdout } = show.run("check", show.file);
  assert.equal(status, 1);
  assert.match(stdout, /Mistake: .*slate\.png: it is damaged, cut short/);
  show.signal(ROUTERS[0], "SIGHUP");
  await eventually(async () => (await alarms()).includes("still_unreadable"));
});
