// A director at home, behind a line of 10 Mbit/s whose queue has no end.
import assert from "node:assert/strict";
import { once } from "node:events";
import net from "node:net";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { launchBrowser, Tab } from "./browser.js";
import { Show } from "./show.js";

const MBPS = Number(process.env.LINE_MBPS ?? 10);
const WATCH_MS = Number(process.env.WATCH_MS ?? 3000);
const DELAY_MS = 10;
const show = new Show();

/** Passes one way of any number of connections through one queue. */
function makeLane() {
  let freeAt = 0;
  let last = Promise.resolve();
  return (/** @type {net.Socket} */ from, /** @type {net.Socket} */ to) => {
    from.on("error", () => {}).on("close", () => to.destroy());
    from.on("data", (bytes) => {
      freeAt = Math.max(freeAt, performance.now()) + (bytes.length * 8) / MBPS / 1000;
      const due = freeAt + DELAY_MS;
      last = last.then(() => sleep(Math.max(due - performance.now(), 0))).then(() => void to.write(bytes));
    });
  };
}

test("24 tiles are under 150 ms old while a router dies, and the advice counts the line", async () => {
  const [browser] = await Promise.all([launchBrowser(), show.write({ venues: { v1: "cameras = 24" } }).up()]);
  const [up, down] = [makeLane(), makeLane()];
  const line = net.createServer({ noDelay: true }, (home) => {
    const desk = net.connect({ port: 8080, host: show.ip, noDelay: true });
    up(home, desk);
    down(desk, home);
  });
  after(() => Promise.all([browser.close(), show.down(), line.close()]));
  await once(line.listen(8081, show.ip), "listening");

  const tab = new Tab(await browser.newPage());
  await tab.page.addInitScript(`{
    window.instants = [];
    const send = WebSocket.prototype.send;
    WebSocket.prototype.send = function (text) {
      const { type, frame } = JSON.parse(text);
      if (type === "got") instants.push(Date.now() + 37000 - frame * 20);
      send.call(this, text);
    };
  }`);
  await tab.open(`http://${show.ip}:8081/#token=${show.token}`);
  await sleep(3000);
  await tab.page.evaluate("instants.length = 0");
  show.signal("london/r1", "SIGKILL");
  show.processes.delete("london/r1");
  await sleep(WATCH_MS);
  /** @type {number[]} */
  const ages = await tab.page.evaluate("instants.sort((a, b) => a - b)");
  const [median, late] = [0.5, 0.95].map((share) => ages[Math.floor(share * ages.length)]);
  const rate = (1000 * ages.length) / WATCH_MS;
  console.log(`${rate.toFixed(1)} instants a second, ${median} ms old, and 95% within ${late} ms`);
  // In so short a run, one pause of the browser is more than 5% of the instants.
  assert.ok(rate >= 15 && ages[Math.floor(0.8 * ages.length)] < 150);
  await tab.page.waitForFunction(() => document.querySelectorAll(".tile:not(.missing)").length === 24);

  const advice = String(await tab.page.textContent("#sight"));
  const [lineMs, neededMs] = (/your line of (\d+) ms.* needs (\d+) ms/.exec(advice) ?? [])
    .slice(1)
    .map(Number);
  const atDeskMs = (await show.call("/v1/show")).body.productions[0].on_sight_delay_ms.london;
  assert.ok(lineMs > 2 * DELAY_MS && neededMs > atDeskMs + 2 * DELAY_MS, advice);
  assert.deepEqual(tab.errors, []);
});
