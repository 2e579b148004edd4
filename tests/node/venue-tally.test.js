// TSL UMD v5 from a venue's gateway, as npm's tsl-umd-v5 reads it.
import assert from "node:assert/strict";
import dgram from "node:dgram";
import { once } from "node:events";
import { createRequire } from "node:module";
import { after, before, describe, test } from "node:test";
import { eventually, ROUTERS, Show } from "./show.js";

const show = new Show();
const socket = dgram.createSocket("udp4");
/** @type {{text: string, text_tally: number}[]} */
const displays = [];

/** Waits for a letter for each lamp: Red, Green, or "-" for off. @param {string} wanted */
const lampsAre = (wanted) =>
  eventually(() => displays.map((each) => "-RG"[each.text_tally]).join("") === wanted);

describe("a venue's lamps", () => {
  before(async () => {
    // The library's own listener would bind every interface.
    const reader = new (createRequire(import.meta.url)("tsl-umd-v5"))();
    reader.on("message", (/** @type {any} */ { index, display }) => (displays[index] = display));
    await once(socket.on("message", (bytes) => reader.processTally(bytes)).bind(8900, show.ip), "listening");
    const venues = { v1: "cameras = 2", v2: `cameras = 3\ntally.to = "${show.ip}:8900"` };
    const productions = `[[production]]\nname = "world"
                         output = [{ name = "main", initial = "v2/cam1", on_air = true }, { name = "iso", initial = "v2/cam3" }]`;
    await show.write({ venues, productions }).up();
  });
  after(() => {
    socket.close();
    return show.down();
  });

  test("follow previews and takes of the output that is on air", async () => {
    await lampsAre("R--");
    assert.deepEqual(
      displays.map((each) => each.text),
      ["v2/cam1", "v2/cam2", "v2/cam3"],
    );
    show.succeed("preview", "world/main", "v2/cam2");
    await lampsAre("RG-");
    await show.take("world/main", ["v1/cam1"]);
    await lampsAre("-G-");
    await show.take("world/main", ["v2/cam2"]);
    await lampsAre("-R-");
  });

  test("go dark under an alarm while no router is heard, and light again", async () => {
    for (const router of ROUTERS) show.signal(router, "SIGSTOP");
    await lampsAre("---");
    assert.match(await (await show.scrape("v2", "/health")).text(), /lights no lamp at v2/);
    for (const router of ROUTERS) show.signal(router, "SIGCONT");
    await lampsAre("-R-");
  });

  test("go dark when the gateway is stopped", async () => {
    await show.stop("v2");
    await lampsAre("---");
  });
});
