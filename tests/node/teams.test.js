// Productions come and go in one show, and none harms another.
import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import { after, before, test } from "node:test";
import { eventually, ROUTERS, Show } from "./show.js";
import { framed } from "./swp08.js";

const FAR = ["london/r4", "london/r5", "london/r6"];
const GALLERY = `[[production]]\nname = "gallery"\noutputs = 1\nrouters = ${JSON.stringify(ROUTERS)}\n`;
const OTHERS = `[[production]]\nname = "news"\nrouters = ${JSON.stringify(ROUTERS)}
  output = { name = "out1", initial = "v1/cam1" }
  [[production]]\nname = "far"\nrouters = ${JSON.stringify(FAR)}
  output = { name = "out1", initial = "v1/cam1" }
  [catalogue]\nrouters = ${JSON.stringify(ROUTERS)}`;
const show = new Show();

/** @param {string} from @param {string} to */
const edit = (from, to) => fs.writeFileSync(show.file, fs.readFileSync(show.file, "utf8").replace(from, to));
/** @param {string[]} options */
const apply = (...options) => show.run("apply", show.file, "--desk", show.url, ...options);

/** Applies an edit, and waits until the desk has it. @param {string} from @param {string} to @param {boolean} hasGallery */
async function change(from, to, hasGallery) {
  edit(from, to);
  const { status, stdout, stderr } = apply("--force");
  assert.equal(status, 0, stdout + stderr);
  await eventually(async () => Boolean(await show.output("gallery/out1")) === hasGallery);
  await show.live();
}

before(() => {
  const desk = `swp08 = { listen = "${show.ip}:2008", accept = "${show.ip}" }`;
  return show
    .write({ routers: [...ROUTERS, ...FAR], desk, productions: `${GALLERY}# others\n${OTHERS}` })
    .up();
});
after(() => show.down());

test("a production's tokens and numbers pass to no other", async (context) => {
  const early = await show.admit("early", "--production", "gallery");
  const both = await show.admit("both", "--production", "gallery", "--production", "news");
  assert.equal((await show.take("gallery/out1", ["v1/cam2"], {}, early)).result, "ack");
  const { socket, events } = await show.open("/v1/events", early);
  const closed = once(socket, "close");
  const panel = net.connect({ host: show.ip, port: 2008, localAddress: show.ip }).resume();
  context.after(() => panel.destroy());
  await once(panel, "connect");

  await change(GALLERY, "", false);
  // The panel is still connected. Destination 0 is free, and 1 is still that of news.
  await eventually(async () => {
    for (const destination of [0, 1]) panel.write(framed(0x02, 0, 0, destination, 1), "hex");
    return String((await show.output("news/out1")).program) === "v1/cam2";
  });
  assert.deepEqual((await show.output("far/out1")).program, ["v1/cam1"]);
  assert.equal((await show.call("/v1/show", undefined, early)).status, 200);

  await change("# others", `${GALLERY}# others`, true);
  assert.match(String((await closed)[1]), /earlier production/);
  assert.deepEqual(events.findLast(({ type }) => type === "show").productions, []);
  assert.match((await show.take("gallery/out1", ["v1/cam3"], {}, early)).error, /earlier production/);
  assert.match((await show.take("gallery/out1", ["v1/cam3"], {}, both)).error, /earlier one of that name/);
  assert.equal((await show.take("news/out1", ["v1/cam3"], {}, both)).result, "ack");
  const late = await show.admit("late", "--production", "gallery");
  assert.equal((await show.take("gallery/out1", ["v1/cam2"], {}, late)).result, "ack");
  assert.match(show.succeed("token", "list"), /both +cuts news; was for an earlier gallery/);
});

test("a dead production can be overruled, while the others keep what they use", async () => {
  await Promise.all(FAR.map((router) => show.stop(router)));
  assert.equal((await show.take("news/out1", ["v1/cam4"])).result, "ack");
  edit("cameras = 4", "cameras = 3");
  // On a slow machine, news may at first be refused for its silence.
  await eventually(() => {
    const { status, stdout, stderr } = apply("--force-on", "far");
    assert.equal(status, 1);
    return /v1\/cam4 is .* on news\/out1/.test(stdout + stderr);
  });
  assert.equal((await show.take("news/out1", ["v1/cam1"])).result, "ack");
  await eventually(() => apply("--force-on", "far").stdout.includes("Applied as version"));
});
