// SW-P-08 and TSL UMD v5, on a show of 192 cameras and 30 outputs.
import assert from "node:assert/strict";
import dgram from "node:dgram";
import { once } from "node:events";
import fs from "node:fs";
import { createRequire } from "node:module";
import { after, before, describe, test } from "node:test";
import { eventually, Show } from "./show.js";
import { framed, Panel, unframed } from "./swp08.js";

const show = new Show();
const lampSocket = dgram.createSocket("udp4");
/** By index, as tsl-umd-v5 reads them. @type {Map<number, Record<string, string | number>>} */
const displays = new Map();
const [OFF, RED, GREEN] = [0, 1, 2];
const ACK = "1006";
const SECOND_IP = "127.0.0.2";

/** @param {number} command @param {number} output @param {number} camera */
const crosspoint = (command, output, camera, level = 0) =>
  framed(command, level, camera >> 7, output, camera & 127);

/** "Connect on go", or its reply. @param {number} command @param {number} output @param {number} camera */
const stored = (command, output, camera, group = 0, level = 0) =>
  framed(command, level, camera >> 7, output, camera & 127, group);

/** The frame of the newest cut, once that has put these cameras on air. @param {string} name @param {string[]} cameras */
async function frameOfCut(name, ...cameras) {
  await eventually(async () => (await show.output(name)).program.join() === cameras.join());
  return (await show.output(name)).cuts.at(-1).frame;
}

/** @param {number} camera @param {number} colour */
const lampIs = (camera, colour) =>
  eventually(() =>
    ["lh_tally", "text_tally", "rh_tally"].every((lamp) => displays.get(camera)?.[lamp] === colour),
  );

describe("panels and lamps", () => {
  before(async () => {
    // The library's own listener would bind every interface.
    const reader = new (createRequire(import.meta.url)("tsl-umd-v5"))();
    reader.on("message", (/** @type {any} */ { index, display }) => displays.set(index, display));
    await once(
      lampSocket.on("message", (bytes) => reader.processTally(bytes)).bind(8900, show.ip),
      "listening",
    );
    const desk = `swp08 = { listen = "${show.ip}:2008", accept = ["${show.ip}", "${SECOND_IP}"], productions = ["world", "split"], salvos = { group = 100, name = "world/Half time" } }
                  tally = { to = "${show.ip}:8900", productions = "news" }
                  numbering.may_move = true`;
    const productions = `[[production]]\nname = "world"\noutputs = 30
                         salvo = { name = "Half time", cuts = { output = ["out21", "out22"], camera = "v2/cam4" } }
                         output = { name = "out3", label = ["PGM", "World feed"] }
                         [[production]]\nname = "split"\noutputs = 1\nlayers = 2
                         [[production]]\nname = "news"\noutput = { name = "out1", initial = "v1/cam1" }`;
    await show.write({ venues: { v1: "cameras = 96", v2: "cameras = 96" }, desk, productions }).up();
  });
  after(() => {
    lampSocket.close();
    return show.down();
  });

  test("tsl-umd-v5 reads each camera's name and lamp, and a lost packet is made good", async () => {
    await eventually(() => displays.size === 192);
    assert.deepEqual([displays.get(0)?.text, displays.get(191)?.text], ["v1/cam1", "v2/cam96"]);
    await Promise.all([lampIs(0, RED), lampIs(191, OFF)]);
    show.succeed("preview", "news/out1", "v2/cam96");
    await lampIs(191, GREEN);
    await show.take("news/out1", ["v2/cam96"]);
    await Promise.all([lampIs(0, OFF), lampIs(191, RED)]);
    displays.clear();
    await lampIs(191, RED);
    assert.equal(displays.get(191)?.brightness, 3);
  });

  test("a connect of source 192 to output 30 cuts, and every panel hears of it", async () => {
    const [one, other] = [new Panel(show.ip), new Panel(show.ip)];
    other.send(framed(0x61));
    await other.expect(ACK + "100262");
    one.send("10020200011d3f059c1003");
    await Promise.all([one.expect(ACK, "10020400011d3f059a1003"), other.expect("10020400011d3f059a1003")]);
    await eventually(async () => (await show.output("world/out30")).program[0] === "v2/cam96");
    assert.equal((await show.output("world/out30")).cuts[0].operator, `panel ${show.ip}`);
    await show.take("world/out1", ["v1/cam17"]);
    await other.expect(crosspoint(0x04, 0, 16));
  });

  test("every camera can be connected to every output", async () => {
    const panel = new Panel(show.ip);
    const outputs = [...Array(30).keys()];
    for (let turn = 0; turn < 192; ++turn) {
      /** @param {number} command */
      const all = (command) => outputs.map((output) => crosspoint(command, output, (turn + output) % 192));
      panel.send(all(0x02).join(""));
      await panel.expect(...all(0x04));
      panel.send(outputs.map((output) => framed(0x01, 0, 0, output)).join(""));
      await panel.expect(...all(0x03).map((tally) => ACK + tally));
    }
    panel.send(framed(0x15, 0));
    await panel.expect("1002" + "17" + "00" + "1f" + "0000" + "00bf" + "0000" + "0001" + "0002");
  });

  test("extended commands get extended replies, and names come in the length asked for", async () => {
    const panel = new Panel(show.ip);
    panel.send(framed(0x82, 0, 0, 0, 16, 0, 3) + framed(0xe4, 0, 0, 1) + framed(0x66, 0, 2));
    const hex = (/** @type {string} */ text) => Buffer.from(text).toString("hex");
    await panel.expect(
      framed(0x84, 0, 0, 0, 16, 0, 3),
      "1002ea00000100000f" + hex("v1/cam1 v1/cam2 "),
      "10026b000200000a" + hex("world/out1  world/out2  World feed  "),
    );
  });

  test("levels are layers, and connects to two of them in a row both hold", async () => {
    const panel = new Panel(show.ip);
    panel.send(crosspoint(0x02, 30, 50, 0) + crosspoint(0x02, 30, 60, 1));
    await panel.expect(crosspoint(0x04, 30, 50, 0), crosspoint(0x04, 30, 60, 1));
    await eventually(async () => (await show.output("split/out1")).program.join() === "v1/cam51,v1/cam61");
  });

  test("a connect that is refused is answered with the true source, and never as connected", async () => {
    const panel = new Panel(show.ip);
    await show.take("world/out2", ["v1/cam8"]);
    await eventually(async () => (await show.output("world/out2")).program[0] === "v1/cam8");
    show.succeed("lock", "world/out2");
    panel.send(crosspoint(0x02, 1, 99) + crosspoint(0x02, 31, 99) + "10020200011d3f059d1003");
    await eventually(() => panel.heard.includes(crosspoint(0x03, 1, 7)));
    assert.ok(![1, 31].some((output) => panel.heard.includes(crosspoint(0x04, output, 99))));
    await panel.expect("1015");
    assert.deepEqual((await show.output("news/out1")).program, ["v2/cam96"]);
  });

  test("every name is distinct at each length", async () => {
    for (const [code, length] of [4, 8, 12].entries()) {
      const panel = new Panel(show.ip);
      panel.send(framed(0x64, 0, code) + framed(0x08));
      // It follows the names. News of the last test's lock may follow it in turn.
      await eventually(() => panel.heard.includes(framed(0x09, 0x02, 0)));
      const names = unframed(panel.heard)
        .filter((data) => data[0] === 0x6a)
        .flatMap((data) => data.toString("latin1", 6).match(RegExp(`.{${length}}`, "g")));
      assert.equal(new Set(names).size, 192);
    }
  });

  test("a salvo waits for its go, and then cuts each production on one frame", async () => {
    const [panel, other] = [new Panel(show.ip), new Panel(show.ip)];
    /** @type {[number, number, number, number][]} */
    const points = [
      [10, 140, 5, 0],
      [11, 141, 5, 0],
      [11, 141, 5, 9],
      [30, 142, 5, 0],
      [30, 143, 5, 1],
    ];
    panel.send(stored(0x78, 10, 1, 5) + points.map((point) => stored(0x78, ...point)).join(""));
    await panel.expect(...points.map((point) => ACK + stored(0x7a, ...point)));
    panel.send(framed(0x7c, 5, 0) + framed(0x7c, 5, 4) + framed(0x7c, 5, 5));
    await panel.expect(
      framed(0x7d, 0, 1, 10, 12, 5, 0, 0),
      framed(0x7d, 1, 1, 30, 15, 5, 4, 1),
      framed(0x7d, 0, 0, 0, 0, 5, 5, 2),
    );
    other.send(framed(0x79, 0, 5));
    await other.expect(framed(0x7b, 2, 5));
    assert.notDeepEqual((await show.output("world/out11")).program, ["v2/cam45"]);

    panel.send(framed(0x79, 0, 5));
    await panel.expect(framed(0x7b, 0, 5));
    await other.expect(crosspoint(0x04, 10, 140), crosspoint(0x04, 11, 141), crosspoint(0x04, 30, 143, 1));
    assert.equal(await frameOfCut("world/out11", "v2/cam45"), await frameOfCut("world/out12", "v2/cam46"));
    await frameOfCut("split/out1", "v2/cam47", "v2/cam48");
    panel.send(framed(0x79, 0, 5) + stored(0x78, 10, 1, 6) + framed(0x79, 1, 6) + framed(0x79, 0, 6));
    await panel.expect(framed(0x7b, 2, 5), framed(0x7b, 1, 6), framed(0x7b, 2, 6));
  });

  test("a salvo that has a locked, hidden or unknown part, or is too long to store, cuts nothing", async () => {
    const panel = new Panel(show.ip);
    const flood = Array.from({ length: 2048 }, (_, at) =>
      framed(0xf8, 0, 2 + (at >> 4), 0, at & 15, 0, 1, 0),
    );
    for (const bad of [
      stored(0x78, 1, 3),
      stored(0x78, 31, 3),
      stored(0x78, 99, 3),
      stored(0x78, 11, 500),
      flood.join(""),
    ]) {
      panel.send(stored(0x78, 10, 3) + bad + framed(0x79, 0, 0));
      await eventually(() => panel.heard.includes(framed(0x7b, 2, 0)));
      const tallies = [crosspoint(0x03, 10, 140), framed(0x83, 0, 0, 0, 10, 0, 140)];
      assert.ok(tallies.some((tally) => panel.heard.includes(tally)));
      panel.heard = "";
    }
  });

  test("a go fires the named salvo that has its number", async () => {
    const panel = new Panel(show.ip);
    panel.send(stored(0x78, 10, 3, 100) + framed(0x79, 0, 100));
    await panel.expect(ACK + ACK, framed(0x7b, 0, 100), crosspoint(0x04, 20, 99), crosspoint(0x04, 21, 99));
    assert.equal(await frameOfCut("world/out21", "v2/cam4"), await frameOfCut("world/out22", "v2/cam4"));
    assert.deepEqual((await show.output("world/out11")).program, ["v2/cam45"]);
  });

  test("a protect is a lock, which keeps off other panels and operators until it is ended or forced", async () => {
    const [owner, other] = [new Panel(show.ip), new Panel(show.ip, SECOND_IP)];
    /** @param {number} command */
    const held = (command, level = 0) => framed(command, level, 3, 1, 30, 2);
    /** @param {number} command */
    const free = (command, level = 0) => framed(command, level, 0, 0, 30, 0);
    other.send(framed(0x0a, 0, 0, 30));
    await other.expect(free(0x0b));
    owner.send(framed(0x0c, 0, 1, 30, 2));
    await Promise.all([owner, other].map((panel) => panel.expect(held(0x0d), held(0x0d, 1))));
    await eventually(async () => (await show.output("split/out1")).locked_by === `panel ${show.ip}`);
    assert.equal((await show.take("split/out1", ["v1/cam1", "v1/cam2"])).result, "refused");
    other.send(
      crosspoint(0x02, 30, 0) +
        framed(0x0c, 0, 0, 30, 7) +
        framed(0x0e, 0, 0, 30, 7) +
        framed(0x13, 0, 0, 29),
    );
    await other.expect(
      crosspoint(0x03, 30, 142),
      held(0x0d),
      held(0x0f),
      framed(0x14, 0, 2, 0, 29, 0, 0, 0x30, 130),
    );
    owner.send(crosspoint(0x02, 30, 9));
    await owner.expect(crosspoint(0x04, 30, 9));

    owner.send(framed(0x0e, 0, 1, 30, 2));
    await Promise.all([owner, other].map((panel) => panel.expect(free(0x0f), free(0x0f, 1))));
    owner.send(framed(0x8c, 0, 1, 0, 30, 0, 130));
    await Promise.all([owner.expect(framed(0x8d, 0, 1, 3, 0, 30, 0, 130)), other.expect(held(0x0d))]);
    show.succeed("unlock", "--force", "split/out1");
    await other.expect(free(0x0f));
  });

  test("an operator's lock is a protect that no panel can end", async () => {
    const panel = new Panel(show.ip);
    panel.send(framed(0x11, 7, 127));
    await panel.expect(framed(0x12, 7, 127, ...Buffer.from("operator")));
    show.succeed("lock", "world/out9");
    await panel.expect(framed(0x0d, 0, 1, 7, 8, 127));
    panel.send(framed(0x0e, 0, 7, 8, 127) + framed(0x0c, 0, 0, 31, 1) + framed(0x0a, 0, 0, 31));
    await panel.expect(ACK + ACK + ACK + framed(0x0f, 0, 1, 7, 8, 127));
    assert.equal((await show.output("world/out9")).locked_by, "engineer");
    assert.equal((await show.output("news/out1")).locked_by, null);
  });

  test("a panel hears nothing of a production that it is not given", async () => {
    const panel = new Panel(show.ip);
    panel.send(framed(0x01, 0, 0, 31) + crosspoint(0x02, 31, 99) + framed(0x66, 0, 2));
    for (const camera of ["v1/cam2", "v2/cam96"]) {
      await show.take("news/out1", [camera]);
      await eventually(async () => (await show.output("news/out1")).program[0] === camera);
    }
    await show.take("world/out3", ["v1/cam20"]);
    await eventually(() => panel.heard.includes(crosspoint(0x04, 2, 19)));
    assert.doesNotMatch(panel.heard, /10020[34]000[01]1f/);
    assert.match(Buffer.from(panel.heard, "hex").toString("latin1"), /split\/out1 {14}/);
  });

  test("a reload that changes a label tells panels to read the names again", async () => {
    const panel = new Panel(show.ip);
    panel.send(framed(0x66, 0, 2));
    await panel.expect(Buffer.from("World feed").toString("hex"));
    fs.writeFileSync(show.file, fs.readFileSync(show.file, "utf8").replace("World feed", "Clean feed"));
    for (const name of show.roles.keys()) show.signal(name, "SIGHUP");
    await panel.expect(framed(0x1e, 0, 0, 0, 1, 0, 0, 3, 15));
    panel.send(framed(0x66, 0, 2));
    await panel.expect(Buffer.from("Clean feed").toString("hex"));
  });

  test("a reload that moves the numbers disconnects panels, which then read the new ones", async () => {
    await show.take("world/out4", ["v2/cam96"]);
    await eventually(async () => (await show.output("world/out4")).program[0] === "v2/cam96");
    const panel = new Panel(show.ip);
    panel.send(framed(0x61));
    await panel.expect(ACK);
    fs.writeFileSync(show.file, fs.readFileSync(show.file, "utf8").replace("cameras = 96", "cameras = 97"));
    for (const name of show.roles.keys()) show.signal(name, "SIGHUP");
    await once(panel.socket, "close");
    const again = new Panel(show.ip);
    again.send(framed(0x01, 0, 0, 3));
    await again.expect(crosspoint(0x03, 3, 192));
  });

  test("a reload that takes a camera away leaves no lamp lit on the display that falls free", async () => {
    await lampIs(192, RED);
    fs.writeFileSync(show.file, fs.readFileSync(show.file, "utf8").replace("cameras = 97", "cameras = 96"));
    for (const name of show.roles.keys()) show.signal(name, "SIGHUP");
    await Promise.all([lampIs(191, RED), lampIs(192, OFF)]);
    assert.ok(!displays.get(192)?.text);
  });

  test("keep-alives are acknowledged, and a controller's status request is answered", async () => {
    const panel = new Panel(show.ip);
    panel.send(framed(0) + "100200001003" + framed(0x08));
    await panel.expect(ACK + ACK + ACK + framed(0x09, 0x02, 0));
  });

  test("an address that is not listed is turned away", async () => {
    const stranger = new Panel(show.ip, "127.0.0.1");
    await once(stranger.socket, "close");
    assert.equal(await show.metric("london/desk", 'desk_refusals_total{cause="panel_address"'), 1);
  });
});
