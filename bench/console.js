// Measures the console against a drill's emulated network, in headless Chromium.
//
//   node bench/console.js sight DELAY_MS [router|hub] [TAKES]   how many takes land on the frame that was seen
//   node bench/console.js watch OPERATORS                       the frame rate of 24 tiles, while others watch
//   node bench/console.js engineer OPERATORS                    repeats, while all have the engineer's page open and a router dies
//   node bench/console.js listen OPERATORS                      the same, and each has every meter and listens
//
// Venues are 80 ms from every hub, and the hubs 80 ms from each other.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocket } from "ws";
import { launchBrowser } from "../tests/node/browser.js";
import { eventually, PROGRAM } from "../tests/node/show.js";

/** @import {Page} from "playwright-core" */

const WATCH_SECONDS = 30;
const folder = fs.mkdtempSync(`${os.tmpdir()}/framelock-`);

/**
 * Starts a drill. The console's hub is the last: the home of a production that survives a router, and
 * another hub for one that survives a hub.
 * @param {{survive: string, delayMs: number, seconds: number, perMinute: number, events?: string, channels?: number}} plan
 */
async function startDrill({ survive, delayMs, seconds, perMinute, events = "", channels = 0 }) {
  const hubs = survive === "hub" ? ["london", "madrid", "oslo"] : ["london"];
  const text = `name = "console"\nduration_s = ${seconds}\n[video]\nmbps = 10\nsound_channels = ${channels}\n[network]\ndelay_ms = 80
    [[venue]]\nname = "wembley"\ncameras = 24\n[[venue]]\nname = "anfield"\ncameras = 24
    ${hubs.map((hub) => `[[hub]]\nname = "${hub}"`).join("\n")}
    [[production]]\nname = "world"\nhub = "london"\noutputs = 10\ndelay_ms = ${delayMs}\nsurvive = "${survive}"
    [operators]\ncount = 20\nper_minute = ${perMinute}\n[expect]\nmax_cut_ms = 1000\n${events}`;
  fs.writeFileSync(`${folder}/drill.toml`, text);
  const words = ["--pdeathsig", "TERM", PROGRAM, "drill", `${folder}/drill.toml`, "--out", `${folder}/out`];
  const drill = spawn("setpriv", words, { stdio: "ignore" });
  const ended = once(drill, "exit");
  const showFile = `${folder}/out/cluster/show.toml`;
  await eventually(() => fs.existsSync(`${folder}/out/cluster/secrets/tokens.json`));
  const address = [...fs.readFileSync(showFile, "utf8").matchAll(/listen = "(.*)"/g)].at(-1)?.[1];
  const token = execFileSync(PROGRAM, ["token", "add", "anna", "-p", "*", "-s", showFile], { stdio: "pipe" });
  await eventually(() => fetch(`http://${address}`).catch(() => null));
  await sleep(500);
  return { drill, ended, address, token: String(token).trim() };
}

/** @param {{address?: string, token: string}} desk */
async function openConsole({ address, token }) {
  const page = await browser.newPage({ viewport: { width: 1600, height: 900 } });
  await page.goto(`http://${address}/#token=${token}`);
  await page.waitForSelector("[data-state=live] .tile:not(.missing)");
  await sleep(3000);
  return page;
}

/** @param {number[]} values */
function spread(values) {
  const sorted = [...values].sort((a, b) => a - b);
  const at = (/** @type {number} */ share) => sorted[Math.ceil(share * sorted.length) - 1]?.toFixed(1);
  return `p50 ${at(0.5)}, p99 ${at(0.99)}, max ${at(1)}`;
}

/**
 * Notes each instant as it is drawn, until the function that this returns is called.
 * @param {Page} page
 */
async function observeDrawing(page) {
  const drawn = await page.evaluateHandle(() => {
    /** @type {{frame: number, ageMs: number, missing: number}[]} */
    const instants = [];
    const timecode = /** @type {HTMLElement} */ (document.getElementById("timecode"));
    new MutationObserver(() => {
      const frame = Number(timecode.dataset.frame);
      const missing = document.querySelectorAll(".tile.missing").length;
      if (frame) instants.push({ frame, ageMs: Date.now() + 37_000 - frame * 20, missing });
    }).observe(timecode, { childList: true });
    return instants;
  });
  return async () => {
    const instants = await drawn.jsonValue();
    const frames = instants[instants.length - 1].frame - instants[0].frame + 1;
    const whole = instants.filter(({ missing }) => missing === 0).length;
    console.log(`drawn: ${instants.length} of ${frames} frames, ${whole} with all 24 tiles`);
    console.log(`capture to drawing, ms: ${spread(instants.map(({ ageMs }) => ageMs))}`);
  };
}

/** @param {number} delayMs @param {string} survive @param {number} takes */
async function measureSight(delayMs, survive, takes) {
  const desk = await startDrill({ survive, delayMs, seconds: 3600, perMinute: 0 });
  const page = await openConsole(desk);
  const report = await observeDrawing(page);
  // A take puts the old program on preview, so the takes go back and forth between two cameras.
  await page.keyboard.press("2");
  await sleep(1500);
  const moved = [];
  for (let take = 0; take < takes; ++take) {
    await page.keyboard.press(" ");
    const newest = page.locator("#log li[data-result]:not([data-counted])");
    const { result, frame, seen } = await newest.evaluate((line) => {
      line.dataset.counted = "";
      return { ...line.dataset };
    });
    moved.push(result === "ack" && seen ? Number(frame) - Number(seen) : Infinity);
    await sleep((survive === "hub" ? 1200 : 700) + Math.random() * 40);
  }
  console.log(`${await page.textContent("#sight")}`);
  console.log(`on the frame seen: ${moved.filter((frames) => frames === 0).length} of ${takes}`);
  console.log(`frames moved: ${spread(moved)}`);
  await report();
  desk.drill.kill();
  await desk.ended;
}

/** All of them are at one desk, and all but Chromium only read. @param {number} operators @param {boolean} listens */
async function measureWatching(operators, listens) {
  const desk = await startDrill({
    survive: "router",
    delayMs: 200,
    seconds: WATCH_SECONDS + 10,
    perMinute: 400,
    channels: listens ? 2 : 0,
  });
  const headers = { authorization: `Bearer ${desk.token}` };
  const counts = Array(operators - 1).fill(0);
  counts.forEach((_, at) => {
    const cameras = [...Array(24).keys()].map((place) => `${at % 2 ? "anfield" : "wembley"}/cam${place + 1}`);
    const socket = new WebSocket(`ws://${desk.address}/v1/commands`, { headers });
    socket.on("open", () => socket.send(JSON.stringify({ type: "watch", cameras })));
    socket.on("message", () => ++counts[at]);
    if (!listens) return;
    const outputs = [...Array(10).keys()].map((place) => `world/out${place + 1}`);
    const sound = new WebSocket(`ws://${desk.address}/v1/commands`, { headers });
    sound.on("open", () => {
      sound.send(JSON.stringify({ type: "meters", outputs }));
      sound.send(JSON.stringify({ type: "listen", output: outputs[at % outputs.length] }));
    });
  });
  const report = await observeDrawing(await openConsole(desk));
  counts.fill(0);
  await sleep(WATCH_SECONDS * 1000);
  console.log(`the slowest of the others got ${Math.min(...counts)} instants in ${WATCH_SECONDS} s`);
  await report();
  await desk.ended;
  reportDrill();
}

/** Each asks for what the engineer's page does, with a token of its own. @param {number} operators */
async function measureEngineers(operators) {
  const events = `[[event]]\nat_s = 20\nfor_s = 10\ndo = "kill"\nnode = "london/r3"`;
  const desk = await startDrill({
    survive: "router",
    delayMs: 200,
    seconds: WATCH_SECONDS + 10,
    perMinute: 400,
    events,
  });
  const links = ["wembley", "anfield", "london/receiver"].flatMap((peer) =>
    [1, 2, 3].flatMap((router) => [
      `node=london/r${router}&peer=${peer}`,
      `node=${peer}&peer=london/r${router}`,
    ]),
  );
  /** @type {number[]} */
  const timesMs = [];
  for (let at = 0; at < operators; ++at) {
    const words = ["token", "add", `engineer${at}`, "-p", "*", "-s", `${folder}/out/cluster/show.toml`];
    const headers = {
      authorization: `Bearer ${String(execFileSync(PROGRAM, words, { stdio: "pipe" })).trim()}`,
    };
    /** @param {string} target @param {number} periodMs */
    const poll = async (target, periodMs) => {
      for (
        await sleep(1000 + Math.random() * periodMs);
        desk.drill.exitCode === null;
        await sleep(periodMs)
      ) {
        const began = performance.now();
        const text = await fetch(`http://${desk.address}/v1/${target}`, { headers })
          .then((response) => response.text())
          .catch(() => "");
        if (text.includes('"incidents"')) timesMs.push(performance.now() - began);
      }
    };
    for (const target of ["incidents?limit=50", "status?metric=slack_seconds", "as-run?limit=50&partial=1"])
      poll(target, 1000);
    for (const link of links) poll(`history?${link}`, 4000);
  }
  await desk.ended;
  console.log(`${timesMs.length} lists of incidents, ms: ${spread(timesMs)}`);
  reportDrill();
}

function reportDrill() {
  const {
    passed,
    repeats,
    stalled_frames: stalled,
    cores,
  } = JSON.parse(fs.readFileSync(`${folder}/out/report.json`, "utf8"));
  console.log(`the drill ${passed ? "passed" : "failed"}: ${repeats} repeats, ${stalled} frames in stalls`);
  const switches = fs
    .readFileSync(`${folder}/out/switches.jsonl`, "utf8")
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
  console.log(
    `press to answer, ms: ${spread(switches.map((each) => (each.answered_ns - each.pressed_ns) / 1e6))}`,
  );
  console.log(`cores: ${JSON.stringify(cores)}`);
}

const [what, number, survive = "router", takes = "200"] = process.argv.slice(2);
if (!["sight", "watch", "listen", "engineer"].includes(what) || !Number(number))
  throw new Error("see the top of bench/console.js");
const browser = await launchBrowser();
await (what === "sight"
  ? measureSight(Number(number), survive, Number(takes))
  : what === "engineer"
    ? measureEngineers(Number(number))
    : measureWatching(Number(number), what === "listen"));
await browser.close();
fs.rmSync(folder, { recursive: true });
