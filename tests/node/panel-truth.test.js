// What panels and lamps are told while outputs come and go, commands cross, and a production is down.
import assert from "node:assert/strict";
import dgram from "node:dgram";
import { once } from "node:events";
import fs from "node:fs";
import { after, before, describe, test } from "node:test";
import { eventually, ROUTERS, Show } from "./show.js";
import { framed, Panel } from "./swp08.js";

const show = new Show();
const NEWS_ROUTERS = ["london/r4", "london/r5", "london/r6"];
/** Where a `--faults` file has the step of the host's clock, in ns. */
const CLOCK_STEP_AT = 16;
const SECOND_IP = "127.0.0.2";
const THIRD_IP = "127.0.0.3";
const [NEWS, WORLD, SLATED, SPARE] = [0, 1, 2, 3];
const [OFF, RED, GREEN] = [0, 1, 2];
const lampSocket = dgram.createSocket("udp4");
/** Every datagram's display and colour. @type {{index: number, colour: number}[]} */
const lamps = [];

/** @param {number} command @param {number} output @param {number} source */
const crosspoint = (command, output, source) => framed(command, 0, source >> 7, output, source & 127);

/** Source 4 has no signal, and `names` are those of sources 0 and 1. */
function writeShow({ hasSpare = true, names = ["a", "b"], hasSecondDesk = false } = {}) {
  const cameras = `camera = [{ name = "${names[0]}", id = "a" }, { name = "${names[1]}", id = "b" },
                             { name = "c" }, { name = "d" },
                             { name = "dead", rtp = "${show.ip}:5004", format = "jpeg 320x180" }]`;
  const desk = `swp08 = { listen = "${show.ip}:2008", accept = ["${show.ip}", "${SECOND_IP}", "${THIRD_IP}"], one_panel = ["${SECOND_IP}"] }
                tally = { to = "${show.ip}:8900" }`;
  const secondDesk = `[[hub]]
    name = "paris"
    desk = { address = "${show.ip}:9900", listen = "${show.ip}:9910", tally = { to = "${show.ip}:8900" } }`;
  const productions = `[catalogue]
    routers = ${JSON.stringify(ROUTERS)}
    [[production]]
    name = "news"
    routers = ${JSON.stringify(NEWS_ROUTERS)}
    output = { name = "out", initial = "v1/d", on_air = true }
    [[production]]
    name = "world"
    routers = ${JSON.stringify(ROUTERS)}
    delay_ms = 700
    carry = ["v1/c"]
    output = [{ name = "out", initial = "v1/c", on_air = true },
              { name = "slated", initial = "v1/c", fallback = "bars" },
              ${hasSpare ? `{ name = "spare", initial = "v1/c" }` : ""}]
    ${hasSecondDesk ? secondDesk : ""}`;
  return show.write({ venues: { v1: cameras }, routers: [...ROUTERS, ...NEWS_ROUTERS], desk, productions });
}

/** @param {Parameters<typeof writeShow>[0]} parts */
function reload(parts) {
  writeShow(parts);
  for (const name of show.roles.keys()) show.signal(name, "SIGHUP");
}

/** @param {string} output @param {string} source */
const airs = (output, source) => eventually(async () => (await show.output(output))?.program?.[0] === source);

/** Asks until the desk answers with that source. @param {number} output @param {number} source */
async function interrogate(output, source) {
  const panel = new Panel(show.ip);
  await eventually(() => {
    panel.send(framed(0x01, 0, 0, output));
    return panel.heard.includes(crosspoint(0x03, output, source));
  });
}

/** Sends a connect until it is acknowledged. @param {Panel} panel @param {number} output @param {number} source */
async function connect(panel, output, source) {
  const [done, refused] = [crosspoint(0x04, output, source), RegExp(`100203000.0${output}`)];
  const deadline = Date.now() + 60_000;
  do {
    assert.ok(Date.now() < deadline, `every connect of source ${source} to output ${output} was refused`);
    panel.heard = "";
    panel.send(crosspoint(0x02, output, source));
    await eventually(() => panel.heard.includes(done) || refused.test(panel.heard));
  } while (!panel.heard.includes(done));
}

/** Waits for so many more datagrams like this. @param {number} index @param {number} colour */
async function lampIsSent(index, colour, times = 1) {
  const from = lamps.length;
  await eventually(
    () => lamps.slice(from).filter((lamp) => lamp.index === index && lamp.colour === colour).length >= times,
  );
  return lamps.slice(from);
}

/** Fires a salvo of both productions, which must be refused whole. */
async function goCutsNothing() {
  const panel = new Panel(show.ip);
  panel.send([NEWS, WORLD].map((output) => framed(0x78, 0, 0, output, 0, 7)).join("") + framed(0x79, 0, 7));
  await eventually(() => panel.heard.includes(framed(0x7b, 2, 7)));
  // Its routers have decided whatever the go sent by the time that a later take airs.
  await connect(panel, SPARE, 3);
  await airs("world/spare", "v1/d");
  assert.ok(!panel.heard.includes(crosspoint(0x04, WORLD, 0)));
  for (const { cameras } of (await show.output("world/out")).cuts) assert.deepEqual(cameras, ["v1/c"]);
}

describe("panels and lamps are told the truth", () => {
  before(async () => {
    lampSocket.on("message", (bytes) => lamps.push({ index: bytes[6], colour: bytes[8] & 3 }));
    await once(lampSocket.bind(8900, show.ip), "listening");
    await writeShow().up();
  });
  after(() => {
    lampSocket.close();
    return show.down();
  });

  test("a still is source 1023", async () => {
    const panel = new Panel(show.ip);
    await connect(panel, SLATED, 4);
    await airs("world/slated", "still/bars");
    await panel.expect(crosspoint(0x04, SLATED, 1023));
    await interrogate(SLATED, 1023);
  });

  test("a connect is answered though another panel's earlier one lands after it", async () => {
    const [first, second] = [new Panel(show.ip), new Panel(show.ip, SECOND_IP)];
    await connect(second, SPARE, 2);
    await connect(first, SPARE, 4);
    await connect(second, SPARE, 2);
  });

  test("an output that was removed and put back has its initial source", async () => {
    await connect(new Panel(show.ip), SPARE, 1);
    await airs("world/spare", "v1/b");
    // It starts afresh only if the routers have ended it before they read the next file.
    await eventually(async () => {
      reload({ hasSpare: false });
      await eventually(async () => !(await show.output("world/spare")));
      await show.take("world/out", ["v1/c"]);
      reload({});
      return (await eventually(async () => (await show.output("world/spare"))?.program?.[0])) === "v1/c";
    });
    await interrogate(SPARE, 2);
  });

  test("a go cuts no production if another has a lock in the way", async () => {
    show.succeed("lock", "news/out");
    await eventually(async () => (await show.output("news/out")).locked_by);
    await goCutsNothing();
    show.succeed("unlock", "news/out");
  });

  test("devices at one address do not undo each other's protects", async () => {
    const panel = new Panel(show.ip);
    /** @param {number} command @param {number} device */
    const held = (command, device) => framed(command, 0, 3, 0, WORLD, device);
    panel.send(crosspoint(0x0c, WORLD, 5));
    await panel.expect(held(0x0d, 5));
    await eventually(() => {
      panel.send(crosspoint(0x0c, WORLD, 6) + crosspoint(0x0e, WORLD, 6));
      return panel.heard.includes(held(0x0f, 5));
    });
    assert.ok(!panel.heard.includes(held(0x0d, 6)));
    panel.send(crosspoint(0x0e, WORLD, 5) + crosspoint(0x0c, WORLD, 6));
    await panel.expect(held(0x0d, 6));
    panel.send(crosspoint(0x0e, WORLD, 6));
    await eventually(async () => !(await show.output("world/out")).locked_by);
  });

  test("a protect keeps off the other connections of its address, unless those are one panel's", async () => {
    for (const address of [show.ip, SECOND_IP]) {
      const [owner, other] = [new Panel(show.ip, address), new Panel(show.ip, address)];
      await connect(owner, SPARE, 2);
      // A connect is acknowledged before its frame airs.
      await airs("world/spare", "v1/c");
      owner.send(crosspoint(0x0c, SPARE, 5));
      await other.expect(framed(0x0d, 0, 3, 0, SPARE, 5));
      other.send(crosspoint(0x02, SPARE, 3));
      await other.expect(address === SECOND_IP ? crosspoint(0x04, SPARE, 3) : crosspoint(0x03, SPARE, 2));
      if (address === show.ip) {
        other.send(framed(0x78, 0, 0, SPARE, 3, 7) + framed(0x79, 0, 7));
        await other.expect(framed(0x7b, 2, 7));
        assert.deepEqual((await show.output("world/spare")).program, ["v1/c"]);
      }
      await connect(owner, SPARE, 1);
      // The same device, on a new connection.
      other.send(crosspoint(0x0c, SPARE, 5));
      await connect(other, SPARE, 2);
      other.send(crosspoint(0x0e, SPARE, 5));
      await eventually(async () => !(await show.output("world/spare")).locked_by);
    }
  });

  test("a protect keeps off a panel at its address that was never connected at the same time", async () => {
    const owner = new Panel(show.ip, THIRD_IP);
    await connect(owner, SPARE, 2);
    owner.send(crosspoint(0x0c, SPARE, 5));
    await owner.expect(framed(0x0d, 0, 3, 0, SPARE, 5));
    await once(owner.socket.end(), "close");
    const other = new Panel(show.ip, THIRD_IP);
    other.send(crosspoint(0x02, SPARE, 3));
    const [done, refused] = [crosspoint(0x04, SPARE, 3), crosspoint(0x03, SPARE, 2)];
    await eventually(() => other.heard.includes(done) || other.heard.includes(refused));
    other.send(crosspoint(0x0e, SPARE, 5));
    await eventually(async () => !(await show.output("world/spare")).locked_by);
    assert.ok(!other.heard.includes(done));
  });

  test("a go that one production misses is told as made in part, and not as refused", async () => {
    const panel = new Panel(show.ip);
    await connect(panel, SPARE, 2);
    panel.send([NEWS, SPARE].map((output) => framed(0x78, 0, 0, output, 3, 7)).join(""));
    await panel.expect(framed(0x7a, 0, 0, SPARE, 3, 7));
    for (const name of NEWS_ROUTERS.slice(1)) show.signal(name, "SIGSTOP");
    panel.send(framed(0x79, 0, 7));
    await eventually(() => /10027b0[0-2]07/.test(panel.heard));
    for (const name of NEWS_ROUTERS.slice(1)) show.signal(name, "SIGCONT");
    const wasCut = (await show.output("world/spare")).program[0] === "v1/d";
    // On a slow machine the desk may have seen the production stop.
    assert.ok(panel.heard.includes(framed(0x7b, wasCut ? 1 : 2, 7)), panel.heard);
    assert.ok(panel.heard.includes(crosspoint(0x03, SPARE, wasCut ? 3 : 2)));
    await eventually(async () => (await show.take("news/out", ["v1/d"])).result === "ack");
  });

  test("a command means the names of its press, though a reload has swapped them since", async () => {
    const frameNow = async () => (await show.call("/v1/clock")).body.frame;
    const pressed_frame = await frameNow();
    await eventually(async () => (await frameNow()) > pressed_frame);
    const { events } = await show.open("/v1/events");
    reload({ names: ["b", "a"] });
    await eventually(() => events.findLast(({ type }) => type === "show")?.cameras[0].name === "v1/b");
    assert.match(
      (await show.take("world/spare", ["v1/a"])).error,
      /a reload has just given one of its names/,
    );
    assert.equal((await show.take("world/spare", ["v1/a"], { pressed_frame })).result, "ack");
    await airs("world/spare", "v1/b");
    await show.take("world/spare", ["v1/a"], { pressed_frame: await frameNow() });
    await airs("world/spare", "v1/a");
  });

  test("the lamp of a production that is down is left alone, and is not said again", async () => {
    await lampIsSent(3, RED);
    for (const name of NEWS_ROUTERS) await show.stop(name);
    await eventually(async () => !(await show.output("news/out")).live);
    await lampIsSent(2, RED, 2);
    const sent = await lampIsSent(2, RED, 3);
    assert.ok(!sent.some(({ index }) => index === 3));
    assert.equal(lamps.findLast(({ index }) => index === 3)?.colour, RED);
    await lampIsSent(0, OFF);
  });

  test("a go cuts no production while another is down", goCutsNothing);

  test("a desk that starts meanwhile lights the other production's green lamps", async () => {
    await show.stop("london/desk");
    show.start("london/desk");
    await lampIsSent(2, RED, 2);
    await eventually(() => show.run("preview", "world/out", "v1/b").status === 0);
    await lampIsSent(0, GREEN);
    assert.equal(lamps.findLast(({ index }) => index === 3)?.colour, RED);
  });

  test("a desk that shares its lamps sends only red for cameras that the other may know to be on air", async () => {
    reload({ names: ["b", "a"], hasSecondDesk: true });
    await eventually(async () => (await lampIsSent(2, RED, 2)).every(({ colour }) => colour === RED));
  });

  test("a desk on a fast host that reloads before it locks reads later commands by the new file", async () => {
    await show.stop("london/desk");
    // The last router keeps no time, but can give the desk a version.
    const giver = NEWS_ROUTERS[2];
    const before = await show.metric(ROUTERS[0], "show_version");
    show.start(giver);
    writeShow({});
    show.signal(ROUTERS[0], "SIGHUP");
    await eventually(async () => (await show.metric(giver, "show_version").catch(() => 0)) > before);
    for (const name of [...ROUTERS, giver]) show.signal(name, "SIGSTOP");
    const faults = Buffer.alloc(4096);
    faults.writeBigInt64LE(3600_000_000_000n, CLOCK_STEP_AT);
    fs.writeFileSync(`${show.folder}/faults`, faults);
    show.start("london/desk", ["--faults", `${show.folder}/faults`]);
    const firstCamera = async () => (await show.call("/v1/show").catch(() => {}))?.body.cameras[0].name;
    await eventually(async () => (await firstCamera()) === "v1/b");
    show.signal(giver, "SIGCONT");
    await eventually(async () => (await firstCamera()) === "v1/a");
    for (const name of ROUTERS) show.signal(name, "SIGCONT");
    await eventually(async () => (await show.take("world/spare", ["v1/c"])).result === "ack");
    await airs("world/spare", "v1/c");
    await eventually(async () => {
      const pressed_frame = (await show.call("/v1/clock")).body.frame;
      return (await show.take("world/spare", ["v1/a"], { pressed_frame })).result === "ack";
    });
    await airs("world/spare", "v1/a");
  });
});
