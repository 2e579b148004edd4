// The engineer's page and the incidents behind it, on a show of 192 cameras and 30 outputs with long names.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { launchBrowser, Tab } from "./browser.js";
import { eventually, PROGRAM, ROUTERS, Show } from "./show.js";

/** @import {Incident} from "../../console/types.js" */

const VENUES = ["Madrid", "Lisboa", "Paris", "Berlin", "Milano", "Amsterdam", "İstanbul", "Cardiff"].map(
  (city) => `Estadio Municipal de ${city}`,
);
const CAMERAS = Array.from({ length: 24 }, (_, at) => `Super slow motion touchline ${at + 1}`);
const OUTPUTS = Array.from({ length: 15 }, (_, at) => `International clean feed ${at + 1}`);
const [WORLD, HOST] = ["World feed", "Host broadcaster"];
const FAR_HUB = ["r1", "r2", "r3", "receiver"].map((node) => `Frankfurt am Main/${node}`);
const IN_TWO_HUBS = `${HOST}/${OUTPUTS[0]}`;
const DESK = "london/desk";
/** Few, so that a small machine can run it all. */
const FPS = 10;

const show = new Show();
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {Tab} */
let tab;
let hostToken = "";

/** Those whose times reach `since`. @param {string} since @returns {Promise<Incident[]>} */
const incidentsSince = async (since, token = show.token) =>
  (await show.call(`/v1/incidents?since=${since}&limit=1000`, undefined, token).catch(() => null))?.body
    .incidents ?? [];
/** @param {string} since @param {(incident: Incident) => unknown} matches */
const incident = (since, matches) => eventually(async () => (await incidentsSince(since)).find(matches));
/** @param {string} title */
const card = (title) => tab.page.locator("#incidents article", { hasText: title }).first();

/** Waits until only harmless things stand, and returns the time. */
async function calm() {
  await eventually(async () => {
    const { now, complete } = (await show.call("/v1/incidents?limit=0").catch(() => null))?.body ?? {};
    const lately = new Date(Date.parse(now ?? 0) - 6000).toISOString();
    return (
      complete &&
      (await incidentsSince(lately)).every(({ kind }) => !/router|hub|venue|receiver|desk|crash/.test(kind))
    );
  });
  return new Date().toISOString();
}

/** @param {string} name */
async function kill(name) {
  const child = show.processes.get(name);
  show.processes.delete(name);
  child?.kill("SIGKILL");
  if (child) await once(child, "exit");
}

async function openPage() {
  const page = await browser.newPage({ viewport: { width: 1366, height: 900 } });
  const opened = new Tab(page);
  await page.goto(`${show.url}/#token=${show.token}&engineer`);
  await page.waitForSelector("#ranking canvas");
  return opened;
}

/** With FRAMELOCK_SCREENSHOTS set to a folder, a person can see what the test saw. @param {string} name */
async function screenshot(name) {
  const folder = process.env.FRAMELOCK_SCREENSHOTS;
  if (!folder) return;
  await tab.page.locator("#engineer").evaluate((page) => page.scrollTo(0, 0));
  await tab.page.screenshot({ path: path.join(folder, `${name}.png`) });
}

/** What each step of a chart says, oldest first: "." for not measured, "x" for down and "u" for up. @param {import("playwright-core").Locator} canvas */
const steps = (canvas) =>
  canvas.evaluate((/** @type {HTMLCanvasElement} */ chart) => {
    const top = chart.getContext("2d")?.getImageData(0, 0, chart.width, 1).data ?? [];
    return Array.from({ length: chart.width }, (_, x) => ({ 0x3a: ".", 0x7a: "x" })[top[4 * x]] ?? "u").join(
      "",
    );
  });

describe("the engineer's page", () => {
  before(async () => {
    /** @param {string} name @param {string} hub @param {string[]} venues */
    const production = (name, hub, venues) => {
      const outputs = OUTPUTS.map((output, at) => {
        const hubs = `${name}/${output}` === IN_TWO_HUBS ? ["london", "Frankfurt am Main"] : [hub];
        return `{ name = "${output}", initial = "${venues[at % venues.length]}/${CAMERAS[0]}", deliver = ${JSON.stringify(hubs)} }`;
      });
      return `[[production]]\nname = "${name}"\nhub = "${hub}"\ndelay_ms = 600\nvenues = ${JSON.stringify(venues)}\noutput = [${outputs}]`;
    };
    const farHub = FAR_HUB.map(
      (_, at) => `[[hub.${at < 3 ? "router" : "receiver"}]]\naddress = "${show.ip}:${7800 + 20 * at}"`,
    );
    show.write({
      venues: Object.fromEntries(VENUES.map((name) => [name, `cameras = ${JSON.stringify(CAMERAS)}`])),
      productions: [
        `[[hub]]\nname = "Frankfurt am Main"`,
        ...farHub,
        production(WORLD, "london", VENUES.slice(0, 6)),
        production(HOST, "Frankfurt am Main", VENUES.slice(6)),
      ].join("\n"),
    });
    fs.writeFileSync(
      show.file,
      fs.readFileSync(show.file, "utf8").replace("[video]", `[video]\nfps = ${FPS}`),
    );
    FAR_HUB.forEach((name, at) => show.roles.set(name, at < 3 ? "router" : "receiver"));
    hostToken = show.addToken("host", "-p", HOST);
    await show.up();
    await sleep(6000);
    browser = await launchBrowser();
    tab = await openPage();
  });
  after(async () => {
    await browser.close();
    await show.down();
    assert.deepEqual(tab.errors, []);
  });

  test("a dead router is one incident, with what is left and what to do", async () => {
    const since = await calm();
    await kill(ROUTERS[2]);
    const row = card("Router down: london/r3");
    await row.filter({ hasText: /Seen by \d\d nodes/ }).waitFor();
    assert.match(await row.innerText(), /World feed: 2 of 3 routers left, and no spare.*Start it/s);
    const aboutIt = (await incidentsSince(since)).filter((each) =>
      JSON.stringify(each).includes("london/r3"),
    );
    assert.deepEqual(
      aboutIt.map(({ kind, end }) => [kind, end]),
      [["router", null]],
    );
    assert.ok(Math.abs(Date.parse(aboutIt[0].start) - Date.parse(since)) < 2500);
    assert.equal(await tab.page.locator("#ranking tr", { hasText: "the node is silent" }).count(), 1);
    await screenshot("router");
    show.start(ROUTERS[2]);
    await row.filter({ hasText: "Over" }).waitFor();
    const log = () => fs.readFileSync(path.join(show.folder, "log"), "utf8");
    await eventually(() =>
      /incident starts: Router down: london\/r3.*incident ends: Router down: london\/r3/s.test(log()),
    );
  });

  test("a dead venue comes first with its outputs and frames, has no green slack, and keeps its story", async () => {
    const since = await calm();
    const counted = async (/** @type {string} */ kinds) => {
      const text = await (await show.scrape("london/receiver")).text();
      const counts = text.matchAll(
        new RegExp(`output_frames_total{kind="(?:${kinds})",output="${WORLD}/[^"]* (?:2|8|14)"} (\\d+)`, "g"),
      );
      return [...counts].reduce((sum, [, count]) => sum + Number(count), 0);
    };
    const kinds = ["marked", "marked|incomplete|silent"];
    const countedBefore = await Promise.all(kinds.map(counted));
    await show.stop(VENUES[1]);
    await tab.says(
      "#incidents article:first-child",
      /Hit air.*Venue down: Estadio Municipal de Lisboa.*frames on 3 outputs/,
    );
    await tab.says("#slack tr", /Lisboa.*none: the venue is silent/);
    for (const hasText of [/Lisboa/, /World feed\/International clean feed 2\D/])
      await eventually(
        async () => (await tab.page.locator("#slack tr:has(.good)", { hasText }).count()) === 0,
      );
    assert.equal((await show.take(`${WORLD}/${OUTPUTS[1]}`, [`${VENUES[0]}/${CAMERAS[3]}`])).result, "ack");
    await sleep(3000);
    await screenshot("venue");
    show.start(VENUES[1]);
    await incident(since, ({ kind, end }) => kind === "venue" && end);
    await sleep(8000);

    await tab.page.close();
    tab = await openPage();
    const [venue, ...others] = (await incidentsSince(since)).filter(({ kind }) => kind === "venue");
    assert.deepEqual(others, []);
    assert.deepEqual(venue.outputs.map(({ output }) => output.split(" ").at(-1)).sort(), ["14", "2", "8"]);
    // A repeat of another kind is the venue's only if it fell within the outage.
    const [least, most] = (await Promise.all(kinds.map(counted))).map(
      (count, at) => count - countedBefore[at],
    );
    assert.ok(0 < least && least <= venue.frames && venue.frames <= most, `${[least, venue.frames, most]}`);
    await card("Venue down").locator("h3").click();
    await tab.says("#incidents .evidence", new RegExp(`${WORLD}/${OUTPUTS[1]}: \\d+ frames`));
    await tab.says(".lane:has(.on_air)", "Venue down");
    const cut = tab.page.locator(".lane", { hasText: "outputs that it hit" }).locator(".cut");
    assert.match(String(await cut.getAttribute("title")), /clean feed 2: .*Madrid.*\(engineer\)/);
    await screenshot("story");
    await tab.page.click("#unzoom");
    assert.match(
      show.succeed("incidents"),
      /HIT AIR: Venue down: .*Lisboa\n.*\n.*cause .*\n +cost +\d+ frames on 3 outputs/,
    );
  });

  test("the as-run log is searched by output, camera, operator and time, and the download follows", async () => {
    const output = `${HOST}/${OUTPUTS[4]}`;
    const [first, second] = [1, 2].map((place) => `${VENUES[6]}/${CAMERAS[place]}`);
    await show.take(output, [first], {}, hostToken);
    await sleep(1100);
    const between = new Date().toISOString().slice(0, 19).replace(/:00$/, "");
    // A cut is dated by its frame's capture, which may be a whole delay before the take.
    await sleep(1000);
    await show.take(output, [second]);
    await tab.says("#as-run", second);
    /** @param {Record<string, string>} fields */
    const search = async (fields) => {
      await tab.page.click("#as-run-search [type=reset]");
      for (const [name, value] of Object.entries(fields))
        await tab.page.fill(`#as-run-search [name=${name}]`, value);
      await tab.page.click("#as-run-search >> text=Search");
    };
    /** @param {Record<string, string>} fields @param {string[]} cameras */
    const finds = async (fields, cameras) => {
      await search(fields);
      const found = () => tab.page.locator("#as-run td:nth-child(4)").allInnerTexts();
      await eventually(async () => String(await found()) === String(cameras));
    };
    await finds({ output }, [second, first]);
    await finds({ camera: second }, [second]);
    await finds({ output, until: between }, [first]);
    await finds({ output, since: between }, [second]);
    await search({ operator: "hots" });
    await tab.says("#as-run .warning", "hots");
    await finds({ operator: "host" }, [first]);
    const [download] = await Promise.all([tab.page.waitForEvent("download"), tab.page.click("#download")]);
    const lines = fs
      .readFileSync(await download.path(), "utf8")
      .trimEnd()
      .split("\n");
    assert.match(lines[0], /^\uFEFFframe,/);
    assert.deepEqual([lines.length, lines[1].includes(`"${first}"`)], [2, true]);
    await screenshot("as-run");
    await tab.page.click("#as-run-search [type=reset]");
    await tab.says("#as-run", second);
  });

  test("a dead receiver is off air, in part where another has the output, and a dead hub has no report or log", async () => {
    const wall = new Tab(await browser.newPage({ viewport: { width: 1366, height: 900 } }));
    await wall.page.goto(`${show.url}/#token=${show.token}&wall`);
    await wall.says("#state", /^Live$/);
    const monitor = `#wall figure[aria-label="${IN_TWO_HUBS}"]`;
    await show.stop(FAR_HUB[3]);
    await wall.says("#state", /^14 of 30 outputs OFF AIR, 1 OFF AIR IN PART$/);
    await wall.says(`${monitor} .over-picture`, /OFF AIR IN PART.*at Frankfurt.*On air at london/);
    await wall.says(`${monitor} p.note`, CAMERAS[0]);
    await eventually(() => new RegExp(`${IN_TWO_HUBS} +OFF AIR IN PART`).test(show.succeed("status")));
    if (process.env.FRAMELOCK_SCREENSHOTS)
      await wall.page.screenshot({ path: path.join(process.env.FRAMELOCK_SCREENSHOTS, "in-part.png") });

    await Promise.all(FAR_HUB.map((name) => show.stop(name)));
    await wall.says(`${monitor} .air:not(.over-picture)`, /FROZEN.*at london.*\. No report from Frankfurt/);
    await wall.says("#state", /^Not live: no router confirms this · 1 of 30 outputs FROZEN, 14 NO REPORT$/);
    await tab.says("#as-run-gap", `Without ${HOST}`);
    await tab.page.click("#download");
    await tab.says("#downloaded", "incomplete");
    for (const name of FAR_HUB) show.start(name);
    await wall.says("#state", /^Live$/);
    await wall.page.close();
    assert.deepEqual(wall.errors, []);
  });

  test("a token sees only the incidents of its productions", async () => {
    const seen = JSON.stringify(await incidentsSince("2020-01-01T00:00:00Z", hostToken));
    assert.doesNotMatch(seen, /Lisboa|World feed|london\/r\d/);
    for (const target of [`/v1/incidents?production=World%20feed`, `/v1/history?node=london/r1&peer=${DESK}`])
      assert.equal((await show.call(target, undefined, hostToken)).status, 403);
  });

  test("a page that has just opened charts the past, with an outage and a gap", async () => {
    show.signal(ROUTERS[1], "SIGSTOP");
    await sleep(7000);
    show.signal(ROUTERS[1], "SIGCONT");
    await calm();
    await tab.page.close();
    tab = await openPage();
    /** @param {string} node @param {string} peer */
    const chart = async (node, peer) => {
      await tab.page.selectOption("#path-node", node);
      const row = tab.page.locator("#paths tr", { hasText: peer });
      return eventually(async () => {
        // The row is made afresh each second, and has its chart only once it is in sight.
        await row.evaluate((element) => element.scrollIntoView());
        const seen = (await row.locator("canvas").count()) > 0 ? await steps(row.locator("canvas")) : "";
        return seen.includes("u") ? seen : "";
      });
    };
    assert.match(await chart(ROUTERS[0], ROUTERS[1]), /^\.{100}.*u{5}x{2,6}u/);
    assert.match(await chart(ROUTERS[1], ROUTERS[0]), /u{5}\.{2,5}x?u/);
    await screenshot("paths");
  });

  test("the worst of all paths is at the top", async () => {
    await tab.page.route("**/v1/status*", async (route) => {
      const json = await (await route.fetch()).json();
      const poor = json.paths.findLast(
        (/** @type {any} */ each) => each.node === VENUES[5] && each.path === 2,
      );
      assert.ok(json.paths.length > 100);
      Object.assign(poor, { up: true, delay_ms: 142, loss: 0.04 });
      await route.fulfill({ json });
    });
    await tab.says("#ranking tr:nth-child(2)", /Amsterdam.*Path 2142\.0 \+ .* 4\.0% lost/);
    await tab.page.unrouteAll({ behavior: "wait" });
  });

  test("a hub that dies while no desk is up is on record, after a new disk and a restart of every router", async () => {
    const since = await calm();
    await show.stop(DESK);
    await Promise.all(FAR_HUB.map(kill));
    await sleep(8000);
    for (const name of FAR_HUB) show.start(name);
    await sleep(12_000);
    const everyone = [...show.processes.keys()];
    await Promise.all(everyone.map((name) => show.stop(name)));
    const stores = path.join(show.folder, "stores");
    // Each node saves its own reports. A keeper has every node's.
    const startsIn = (/** @type {string} */ name) =>
      fs.readFileSync(path.join(stores, name), "latin1").split("node_started").length - 1;
    const files = fs
      .readdirSync(stores, { recursive: true, encoding: "utf8" })
      .filter((name) => name.endsWith("incidents.db") && startsIn(name) >= everyone.length);
    assert.equal(files.length, 5);
    fs.rmSync(path.join(stores, path.dirname(files[0])), { recursive: true });
    fs.writeFileSync(path.join(stores, files[1]), "damaged".repeat(1000));
    await show.up();

    // The desk that has just started gets the reports a page at a time.
    const hub = await incident(since, ({ kind, outputs }) => kind === "hub" && outputs.length >= 15);
    assert.deepEqual([hub.severity, hub.outputs.length], ["on_air", 15]);
    assert.ok(
      hub.outputs.every(
        ({ output, frames }) => output.startsWith(HOST) && frames > 6 * FPS && frames < 25 * FPS,
      ),
    );
    await incident(since, ({ title }) => title === `Desk down: ${DESK}`);
    await eventually(async () => (await incidentsSince(since, hostToken)).some(({ kind }) => kind === "hub"));
    await card("All routers down: Frankfurt am Main").waitFor();
    await card("Venue down").waitFor();
    for (const file of files.slice(0, 2))
      await eventually(() =>
        ["", "-wal"].some(
          (end) =>
            fs.existsSync(path.join(stores, file + end)) &&
            fs.readFileSync(path.join(stores, file + end)).includes("Lisboa does not answer"),
        ),
      );
    await screenshot("all");
  });

  test("it names the version in force, who applied it, and the nodes that may lack it", async () => {
    await tab.says("#version", /1\s*first start.*(all \d+ have it|Silent: )/s);
  });

  test("a refused show file is one incident, and the page fits a tablet", async () => {
    const good = fs.readFileSync(show.file, "utf8");
    fs.writeFileSync(show.file, `${good}\n[[nonsense`);
    for (const name of show.processes.keys()) show.signal(name, "SIGHUP");
    await card("The new show file is refused")
      .filter({ hasText: /show\.toml.*Seen by 17 nodes/s })
      .waitFor();
    assert.equal(
      await tab.page.locator("#incidents article", { hasText: "show file is refused" }).count(),
      1,
    );
    await tab.page.setViewportSize({ width: 768, height: 1024 });
    assert.equal(
      await tab.page.locator("#engineer").evaluate((page) => page.scrollWidth - page.clientWidth),
      0,
    );
    await screenshot("tablet");
    fs.writeFileSync(show.file, good);
  });

  test("a show file that `framelock up` refuses shows too", async () => {
    await Promise.all([...show.processes.keys()].map((name) => show.stop(name)));
    const up = spawn("setpriv", ["--pdeathsig", "TERM", PROGRAM, "up", show.file], { stdio: "ignore" });
    show.processes.set("up", up);
    await show.live();
    fs.appendFileSync(show.file, "\n[nonsense_under_up]");
    show.signal("up", "SIGHUP");
    await tab.says("#incidents article.stands", /The new show file is refused.*nonsense_under_up/s);
  });
});
