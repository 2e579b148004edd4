// Sound levels, cut by each way in.
import assert from "node:assert/strict";
import fs from "node:fs";
import net from "node:net";
import { after, before, describe, test } from "node:test";
import { eventually, Show } from "./show.js";
import { framed } from "./swp08.js";

const show = new Show();
const output = async () => (await show.call("/v1/outputs")).body.outputs[0];
/** @param {(string | null)[]} sounds */
const hears = (...sounds) => eventually(async () => String((await output()).heard) === String(sounds));

describe("sound levels", () => {
  before(async () => {
    const v1 = `cameras = 3
      camera = [{ name = "cam1", sound.format = "L24/48000/2" }, { name = "cam2", sound.format = "L24/48000/2" }]
      sound = [{ name = "mix", format = "L24/48000/2" }, { name = "voice", format = "L16/48000/1" }]`;
    const desk = `swp08 = { listen = "${show.ip}:2008", accept = "${show.ip}" }
      numbering.cameras = ["v1/cam1", "v1/cam2", "v1/cam3", "v1/mix"]`;
    const productions = `[[production]]\nname = "world"\noutputs = 1
      sound = [{ format = "L24/48000/2" }, { format = "L24/48000/2", follow = "venue" }]`;
    await show.write({ venues: { v1 }, desk, productions }).up();
  });
  after(() => show.down());

  test("a program that knows nothing of sound cuts it with the picture", async () => {
    const { body } = await show.call("/v1/takes", { changes: { "world/out1": ["v1/cam2"] } });
    assert.equal(body.result, "ack");
    await hears("v1/cam2/sound", "v1/mix");
    const { program, preview, sound } = await output();
    assert.deepEqual([program, preview, sound], [["v1/cam2"], [], ["follow", "follow"]]);
  });

  test("the API and the command line break a level away, and the as-run log has it", async () => {
    await show.call("/v1/takes", { sound: { "world/out1": [null, "v1/cam1"] } });
    await hears("v1/cam2/sound", "v1/cam1/sound");
    show.succeed("take", "--desk", show.url, "world/out1", "v1/cam3");
    await hears(null, "v1/cam1/sound");
    assert.match(
      show.succeed("status"),
      /out1 +1 +silence +following.*\n.*out1 +2 +v1\/cam1\/sound +BREAKAWAY/,
    );
    show.succeed("take", "--desk", show.url, "--sound", "world/out1", "keep+follow", "world/out1", "v1/cam1");
    await hears("v1/cam1/sound", "v1/mix");
    const { cuts } = (await show.call("/v1/as-run?limit=2")).body;
    assert.deepEqual(
      cuts.map((/** @type {{cameras: string[], heard: string[]}} */ cut) => [cut.cameras, cut.heard]),
      [
        [["v1/cam3"], [null, "v1/cam1/sound"]],
        [["v1/cam1"], ["v1/cam1/sound", "v1/mix"]],
      ],
    );
    assert.match(show.succeed("as-run", "--desk", show.url), /"v1\/cam3".*"silence\+v1\/cam1\/sound"/);
  });

  test("check refuses a file that drops the sound of a breakaway", async () => {
    await show.call("/v1/takes", { sound: { "world/out1": ["v1/cam2", null] } });
    await hears("v1/cam2/sound", "v1/mix");
    const text = fs.readFileSync(show.file, "utf8").replace(/, \{ name = "cam2", [^}]*\}/, "");
    fs.writeFileSync(`${show.folder}/next.toml`, text);
    const { stdout } = show.run("check", "next.toml", "--from", "show.toml", "--desk", show.url);
    assert.match(stdout, /Mistake: v1\/cam2\/sound is on air on world\/out1/);
  });

  test("check refuses a file that drops a mix that a level follows", async () => {
    await hears("v1/cam2/sound", "v1/mix");
    const text = fs.readFileSync(show.file, "utf8").replace(/\{ name = "mix", [^}]*\}, /, "");
    fs.writeFileSync(
      `${show.folder}/next.toml`,
      text.replace(', "v1/mix"]', "]").replace(', follow = "venue"', ""),
    );
    const { stdout } = show.run("check", "next.toml", "--from", "show.toml", "--desk", show.url);
    assert.match(stdout, /Mistake: v1\/mix is on air on world\/out1/);
  });

  test("each mistake is named", async () => {
    for (const [sound, cause] of [
      [["v1/voice"], /sound level 1 is L24\/48000\/2, but v1\/voice is L16\/48000\/1/],
      [["v1/cam3"], /no sound "v1\/cam3"/],
      [[null, null, "v1/mix"], /it has 2 sound level/],
      [[null], /and no sound/],
    ]) {
      const { status, body } = await show.call("/v1/takes", { sound: { "world/out1": sound } });
      assert.equal(status, 400);
      assert.match(JSON.stringify(body).replaceAll('\\"', '"'), /** @type {RegExp} */ (cause));
    }
  });

  test("a panel breaks a level away, and its take of all levels ends that", async () => {
    const panel = net.connect({ host: show.ip, port: 2008, localAddress: show.ip });
    let told = "";
    panel.on("data", (bytes) => (told += bytes.toString("hex")));
    /** @param {number} command @param {number} level @param {number} source */
    const crosspoint = (command, level, source) => framed(command, level, 0, 0, source);
    panel.write(Buffer.from(crosspoint(2, 1, 3), "hex"));
    await hears("v1/mix", "v1/mix");
    await eventually(() => told.includes(crosspoint(4, 1, 3)));
    panel.write(Buffer.from([0, 1, 2].map((level) => crosspoint(2, level, 1)).join(""), "hex"));
    await hears("v1/cam2/sound", "v1/mix");
    await eventually(() => [0, 1, 2].every((level) => told.includes(crosspoint(4, level, 1))));
    assert.deepEqual((await output()).sound, ["follow", "follow"]);

    panel.write(Buffer.from(crosspoint(2, 1, 3), "hex"));
    await hears("v1/mix", "v1/mix");
    const soundFirst = [2, 1, 0].map((level) => framed(0x78, level, 0, 0, 0, 9));
    panel.write(Buffer.from(soundFirst.join("") + framed(0x79, 0, 9), "hex"));
    await hears("v1/cam1/sound", "v1/mix");
    assert.deepEqual((await output()).sound, ["follow", "follow"], "after a salvo of all levels too");
    panel.destroy();
  });
});
