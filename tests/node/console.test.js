// The console in headless Chromium, with GStreamer cameras that draw their frame number as a barcode.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import fs from "node:fs";
import { after, before, describe, test } from "node:test";
import { launchBrowser } from "./browser.js";
import { eventually, ROUTERS, Show } from "./show.js";

/** @import {Browser, Page} from "playwright-core" */

const show = new Show();
const MARKUP = "<img src=x onerror=alert(1)>";
const CAMERAS = ["near/a", "near/b", "far/a"];
/** @type {import("node:child_process").ChildProcess[]} */
const encoders = [];
/** @type {string[]} */
const pageErrors = [];
/** @type {Browser} */
let browser;
/** @type {Page} */
let anna;

/** @param {string} token @param {(page: Page) => Promise<unknown>} [prepare] */
async function openConsole(token, prepare) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 720 } });
  page.on("pageerror", (error) => pageErrors.push(error.message));
  page.on("console", (message) => /Content.Security/.test(message.text()) && pageErrors.push(message.text()));
  await prepare?.(page);
  await page.goto(`${show.url}/#token=${token}`);
  await page.waitForSelector("[data-state=live]");
  return page;
}

/**
 * Reads the barcode off each tile and monitor, and in the same moment presses a key.
 * @param {Page} page
 * @returns {Promise<Record<string, {mark: number, frame: number} | null>>} Null for a missing tile.
 */
function look(page, key = "") {
  return page.evaluate((key) => {
    const read = (/** @type {HTMLCanvasElement} */ canvas) => {
      const row = canvas.getContext("2d")?.getImageData(0, canvas.height / 45, canvas.width, 1).data ?? [];
      const cells = [...Array(40).keys()].map((cell) => row[((cell + 0.5) * canvas.width) / 10]);
      const bits = cells.map((red) => Number(red > 127)).join("");
      return bits.includes("1")
        ? { mark: parseInt(bits.slice(0, 8), 2), frame: parseInt(bits.slice(8), 2) }
        : null;
    };
    const canvases = /** @type {HTMLCanvasElement[]} */ ([...document.querySelectorAll("#gallery canvas")]);
    const seen = canvases.map((canvas) => [canvas.id || canvas.parentElement?.ariaLabel, read(canvas)]);
    if (key) dispatchEvent(new KeyboardEvent("keydown", { key }));
    return Object.fromEntries(seen);
  }, key);
}

/** @param {Page} page @param {string} camera @param {string} state */
const tileIs = (page, camera, state) => page.waitForSelector(`.tile.${state}[aria-label="${camera}"]`);
/** @param {Page} page @param {RegExp} text */
const logs = (page, text) => page.locator("#log li", { hasText: text }).first().waitFor();

describe("the console", () => {
  before(async () => {
    const inputs = CAMERAS.map((_, at) => `${show.ip}:${5004 + 2 * at}`);
    const tables = CAMERAS.map(
      (name, at) =>
        `[[venue.camera]]\nname = "${name.at(-1)}"\nrtp = "${inputs[at]}"\nformat = "jpeg 320x180"\n`,
    );
    const venues = { near: `mbps = 10\n${tables[0]}${tables[1]}`, far: `mbps = 10\n${tables[2]}` };
    const productions = `[[production]]\nname = "world"\noutputs = ["out1", "${MARKUP}"]\ndelay_ms = 1000`;
    await show.write({ venues, productions }).up();
    for (const [at, name] of CAMERAS.entries()) {
      const words = [name, inputs[at], "--mark", `${at + 1}`, "--latency-ms", at === 2 ? "60" : "0"];
      encoders.push(spawn("setpriv", ["--pdeathsig", "KILL", String(process.env.GST_CAMERA), ...words]));
    }
    browser = await launchBrowser();
    anna = await openConsole(await show.admit("anna", "-p", "world"));
  });
  after(async () => {
    await browser.close();
    for (const encoder of encoders) encoder.kill();
    await show.down();
  });

  test("all its tiles show one instant, from venues at different delays", async () => {
    const instants = new Set();
    await eventually(async () => {
      const seen = await look(anna);
      const frames = new Set(Object.values(seen).flatMap((tile) => tile?.frame ?? []));
      assert.ok(frames.size <= 1, JSON.stringify(seen));
      if (CAMERAS.every((camera, at) => seen[camera]?.mark === at + 1)) instants.add([...frames][0]);
      return instants.size === 30;
    });
    assert.equal(anna.url(), `${show.url}/`);
  });

  test("a previewed camera is cut on the very frame that was on screen", async () => {
    for (const place of [2, 1, 0]) {
      await anna.keyboard.press(`${place + 1}`);
      await tileIs(anna, CAMERAS[place], "preview");
      // The cut can land only on a frame that was captured after the camera was asked for.
      const asked = (await show.call("/v1/outputs")).body.frame % 2 ** 32;
      await eventually(async () => Number((await look(anna))["preview-monitor"]?.frame) > asked + 25);
      const onScreen = Object.values(await look(anna, " ")).find(Boolean)?.frame;

      await logs(
        anna,
        new RegExp(`out1 → ${CAMERAS[place]}\\d\\d:\\d\\d:\\d\\d:\\d\\d UTC on the frame you saw`),
      );
      const cut = await eventually(async () => {
        const [onAir] = (await show.output("world/out1")).cuts;
        return onAir.cameras[0] === CAMERAS[place] && onAir.operator && onAir;
      });
      assert.equal(cut.frame % 2 ** 32, onScreen);
      await eventually(async () => (await look(anna))["program-monitor"]?.mark === place + 1);
      await tileIs(anna, CAMERAS[place], "program");
    }
  });

  test("a take that cannot have its frame says how far it moved", async () => {
    await anna.evaluate(() => {
      for (const code of ["Digit2", "Digit3"])
        dispatchEvent(new KeyboardEvent("keydown", { code, shiftKey: true }));
    });
    await logs(anna, /far\/a.* moved \d+ frames? later/);
  });

  test("a take whose answer is lost with the connection gets that answer later, and cuts once", async () => {
    let lostFrame = 0;
    const page = await openConsole(await show.admit("cleo", "-p", "world"), (page) =>
      page.routeWebSocket(/events/, (socket) =>
        socket.connectToServer().onMessage((message) => {
          const { type, frame } = JSON.parse(String(message));
          if (type !== "answer" || lostFrame) return socket.send(message);
          lostFrame = frame;
          socket.close();
        }),
      ),
    );
    await tileIs(page, "near/a", "tile:not(.missing)");
    await page.keyboard.press("Shift+Digit1");
    assert.equal(await page.getAttribute("#log [data-result=ack]", "data-frame"), String(lostFrame));
    await page.close();
    const { frame: now } = (await show.call("/v1/outputs")).body;
    const last = await show.take("world/out1", ["far/a"], { not_before: now + 1 });
    const cuts = await eventually(async () => {
      const { cuts } = (await show.call("/v1/as-run")).body;
      return cuts.at(-1).frame === last.frame && cuts;
    });
    assert.equal(cuts.filter((/** @type {any} */ cut) => cut.operator === "cleo").length, 1);
  });

  test("a take that aired is not called refused when its retry is turned away", async (t) => {
    let [isSent, isLost] = [false, false];
    const page = await openConsole(await show.admit("dora", "-p", "world"), async (page) => {
      t.after(() => page.close());
      // News of the cut takes the word "unknown" back, so the page gets none, by the log or by events.
      await page.route(/as-run\?/, (route) => route.abort());
      await page.routeWebSocket(/events/, (socket) => {
        const desk = socket.connectToServer();
        socket.onMessage((message) => {
          isSent ||= JSON.parse(String(message)).type === "take";
          desk.send(isLost ? String(message).replace("near/a", "gone") : message);
        });
        desk.onMessage((message) => {
          const { type } = JSON.parse(String(message));
          if (type === "outputs" && isSent) return;
          if (type !== "answer") return socket.send(message);
          isLost = true;
          socket.close();
        });
      });
    });
    await tileIs(page, "near/a", "tile:not(.missing)");
    await page.keyboard.press("Shift+Digit1");
    assert.equal(await page.getAttribute("#log [data-result]", "data-result"), "unknown");
    assert.match(await page.innerText("#log [data-result]"), /gone/);
    await logs(anna, /near\/a.* by dora/);
  });

  test("a camera that was removed while on air and on preview costs no other tile", async () => {
    const whole = fs.readFileSync(show.file, "utf8");
    const hasCameras = (/** @type {number} */ count) =>
      eventually(async () => (await show.call("/v1/show")).body.cameras.length === count);
    const preview = (/** @type {string[]} */ cameras) =>
      eventually(
        async () =>
          (await show.call("/v1/previews", { changes: { "world/out1": cameras } })).body.result === "ack",
      );
    const airs = (/** @type {string} */ camera) =>
      eventually(async () => (await show.output("world/out1")).program[0] === camera);
    fs.writeFileSync(show.file, whole.replace("mbps = 10", 'mbps = 10\ncameras = ["spare"]'));
    for (const name of show.roles.keys()) show.signal(name, "SIGHUP");
    await hasCameras(CAMERAS.length + 1);
    await preview(["near/spare"]);
    await show.take("world/out1", ["near/spare"]);
    await airs("near/spare");
    await preview(["near/spare"]);

    // A reload would refuse to drop a camera that is in use. Only a fresh start of the whole show does it.
    await Promise.all([...show.roles.keys()].map((name) => show.stop(name)));
    fs.writeFileSync(show.file, whole);
    await show.up();
    await hasCameras(CAMERAS.length);
    const page = await openConsole(show.token);
    await tileIs(page, "near/a", "tile:not(.missing)");
    await page.close();
    await preview([]);
    await show.take("world/out1", ["near/a"]);
    await airs("near/a");
  });

  test("operators see each other's salvos and locks, and names stay text", async () => {
    const ben = await openConsole(await show.admit(MARKUP, "-p", "world"));
    for (const key of ["2", "s", "ArrowDown", "2", "s", " ", "ArrowUp", "l"]) await ben.keyboard.press(key);
    await logs(anna, /world\/<img src=x onerror=alert\(1\)> → near\/b.* by <img src=x/);
    await tileIs(anna, "near/b", "program");
    const { outputs } = (await show.call("/v1/outputs")).body;
    assert.equal(outputs[0].cuts.at(-1).frame, outputs[1].cuts.at(-1).frame);
    await anna.locator(`#outputs li[aria-label="world/out1"]`, { hasText: "locked by <img" }).waitFor();
    await anna.keyboard.press("Shift+Digit1");
    await logs(anna, /refused: .*lock/);
    assert.equal(await anna.locator("img").count(), 0);

    show.succeed("token", "withdraw", MARKUP);
    await ben.locator("dialog[open]", { hasText: "withdrawn" }).waitFor();
    await ben.fill("#token", await show.admit("vic", "--view-only"));
    await ben.keyboard.press("Enter");
    await ben.waitForSelector("[data-state=live] #take:disabled");
    await ben.close();
  });

  test("a camera that stops is marked as missing, and the others go on", async () => {
    encoders[2].kill();
    await tileIs(anna, "far/a", "missing");
    const frames = new Set();
    await eventually(async () => frames.add((await look(anna))["near/a"]?.frame).size > 20);
    assert.equal((await look(anna))["far/a"], null);
  });

  test("the engineer's page has paths, clocks, slack, repeats, alarms and the as-run log", async () => {
    await anna.click("text=Engineer");
    await anna.waitForSelector("#paths canvas");
    const expected = {
      clocks: /london\/r3.*locked/,
      slack: /near.*\d ms/,
      repeats: /world\/out1/,
      alarms: /far\/a/,
    };
    for (const [id, hasText] of Object.entries({ ...expected, delays: /london \d+ ms/, "as-run": /anna/ })) {
      await anna.locator(`#${id}`, { hasText }).waitFor();
    }
    await eventually(async () => (await show.metric("london/desk", "desk_watched_cameras")) === 0);
    const [download] = await Promise.all([anna.waitForEvent("download"), anna.click("#download")]);
    assert.equal(await download.failure(), null);
    await anna.click("text=Gallery");
  });

  test("it never shows stale state as live, and comes back by itself", async () => {
    const says = (/** @type {RegExp} */ hasText) => anna.locator("#state", { hasText }).waitFor();
    show.signal("london/desk", "SIGSTOP");
    await says(/^Not live: reconnecting/);
    await tileIs(anna, "near/a", "missing");
    await anna.keyboard.press("Shift+Digit1");
    await logs(anna, /nothing was sent/);
    await show.stop("london/desk");
    show.start("london/desk");
    await says(/^Live$/);
    await tileIs(anna, "near/a", "tile:not(.missing)");

    await Promise.all(ROUTERS.slice(1).map((name) => show.stop(name)));
    await says(/^Not live: no router/);
    assert.deepEqual(pageErrors, []);
  });
});
