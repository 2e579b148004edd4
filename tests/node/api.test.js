// Holds the real desk to docs/openapi.json: every response and event in this file is checked against it.
import { Validator } from "@seriousme/openapi-schema-validator";
import { Ajv2020 } from "ajv/dist/2020.js";
import assert from "node:assert/strict";
import fs from "node:fs";
import { after, before, describe, test } from "node:test";
import { eventually, ROOT, ROUTERS, Show } from "./show.js";

const description = JSON.parse(fs.readFileSync(`${ROOT}/docs/openapi.json`, "utf8"));
const ajv = new Ajv2020({ strict: false }).addSchema(description, "api");
const exercised = new Set();

/** @param {string} reference @param {unknown} value */
function assertFits(reference, value) {
  assert.ok(ajv.validate(`api${reference}`, value), `${ajv.errorsText()} in ${JSON.stringify(value)}`);
}

class CheckedShow extends Show {
  /** @type {Show["call"]} */
  async call(target, body, token) {
    const response = await super.call(target, body, token);
    const [path] = target.split("?");
    const operation = description.paths[path][body === undefined ? "get" : "post"];
    const described =
      operation.responses[response.status] ?? operation.responses[`${response.status}`[0] + "XX"];
    const { schema } = (described.$ref ? description.components.responses.Error : described).content[
      response.type
    ];
    if (schema.$ref) assertFits(schema.$ref, response.body);
    if (response.status >= 300) return response;
    if (body) assertFits(operation.requestBody.content["application/json"].schema.$ref, body);
    exercised.add(path);
    return response;
  }

  /** @type {Show["open"]} */
  async open(target, token) {
    const opened = await super.open(target, token);
    exercised.add(target.split("?")[0]);
    sockets.push(opened);
    return opened;
  }
}

const show = new CheckedShow();
/** @type {Awaited<ReturnType<Show["open"]>>[]} */
const sockets = [];
const frameNow = async () => Number((await show.call("/v1/outputs")).body.frame);

describe("the desk's API", () => {
  before(() => show.write().up());
  after(() => show.down());

  test("its description is valid OpenAPI, and the desk serves it", async () => {
    assert.deepEqual(await new Validator().validate(structuredClone(description)), { valid: true });
    assert.deepEqual(await (await fetch(`${show.url}/openapi.json`)).json(), description);
  });

  test("its clock gives the frame and the rate", async () => {
    const before = await frameNow();
    const { frame, rate } = (await show.call("/v1/clock")).body;
    assert.ok(before <= frame && frame <= (await frameNow()));
    assert.deepEqual(rate, { frames: 50, seconds: 1 });
  });

  test("a salvo cuts its outputs on one frame, and the as-run log says who did it", async () => {
    const changes = { "world/out1": ["v1/cam4"], "world/out2": ["v1/cam3"] };
    const { result, frame, timecode } = await show.take("", [], { changes });
    assert.equal(result, "ack");
    await eventually(async () => (await show.output("world/out2")).program[0] === "v1/cam3");
    const { cuts } = (await show.call(`/v1/as-run?production=world&from=${frame}`)).body;
    assert.deepEqual(
      cuts
        .map((/** @type {any} */ cut) => [cut.output, cut.cameras, cut.frame, cut.timecode, cut.operator])
        .sort(),
      Object.entries(changes).map((change) => [...change, frame, timecode, "engineer"]),
    );
    assert.equal((await show.call("/v1/as-run?limit=1")).body.cuts.length, 1);
  });

  test("a name that a spreadsheet would run stays text in the CSV", async () => {
    const token = await show.admit('=SUM(1,"é")', "--production", "news");
    const { frame } = await show.take("news/out1", ["v1/cam2"], {}, token);
    const csv = await eventually(async () => {
      const { body } = await show.call("/v1/as-run.csv?production=news");
      return body.includes(frame) && body;
    });
    assert.ok(csv.includes(`,"news/out1","v1/cam2","'=SUM(1,""é"")","'=SUM(`), csv);
  });

  test("a booking stands until it is cancelled, and a frame that has passed is refused", async () => {
    const frame = (await frameNow()) + 90_000;
    const { sender, sequence, ...answer } = await show.take("world/out3", ["v1/cam1"], { frame });
    assert.equal(answer.frame, frame);
    await eventually(async () => (await show.output("world/out3")).bookings[0]?.frame === frame);
    const cancel = { production: "world", booking: { sender, sequence } };
    assert.equal((await show.call("/v1/cancels", cancel)).body.result, "ack");
    await eventually(async () => (await show.output("world/out3")).bookings.length === 0);
    assert.equal((await show.take("world/out3", ["v1/cam1"], { frame: frame - 91_000 })).result, "refused");
  });

  test("a lock keeps other operators off, until its holder or a supervisor ends it", async () => {
    const [anna, ben] = [await show.admit("anna", "-p", "world"), await show.admit("ben", "-p", "world")];
    const unlock = { output: "world/out1", locked: false };
    assert.equal((await show.call("/v1/locks", { ...unlock, locked: true }, anna)).body.result, "ack");
    assert.match((await show.take("world/out1", ["v1/cam2"], {}, ben)).reason, /lock/);
    assert.equal((await show.take("world/out1", ["v1/cam2"], { sender: "other" }, anna)).result, "ack");
    assert.equal((await show.call("/v1/locks", unlock, ben)).body.result, "refused");
    assert.equal((await show.call("/v1/locks", { ...unlock, force: true }, ben)).status, 403);
    assert.equal((await show.call("/v1/locks", { ...unlock, force: true })).body.result, "ack");
    assert.equal((await show.take("world/out1", ["v1/cam1"], {}, ben)).result, "ack");
  });

  test("takes that are in flight together on one socket land in the order of their presses", async () => {
    const { events, send } = await show.open("/v1/commands");
    for (let id = 0; id < 100; ++id) {
      send({ type: "take", id, changes: { "world/out2": [`v1/cam${1 + (id % 4)}`] }, patience_ms: 30_000 });
    }
    send({ type: "take", id: 100, changes: { "world/out9": ["v1/cam1"] } });
    await eventually(() => events.length === 102);
    const answers = events.slice(1).sort((a, b) => a.id - b.id);
    assert.equal(answers.pop().error, 'changes: the show has no output "world/out9"');
    assert.ok(
      answers.every(({ frame }, at) => frame > (answers[at - 1]?.frame ?? 0)),
      JSON.stringify(answers),
    );
  });

  test("events bring another client's preview and cut, for the productions that were asked for", async () => {
    const { events } = await show.open("/v1/events?production=news");
    const outputs = () => events.flatMap((event) => event.outputs ?? []);
    await show.call("/v1/previews", { changes: { "world/out1": ["v1/cam3"] } });
    await show.call("/v1/previews", { changes: { "news/out1": ["v1/cam3"] } });
    await eventually(() => outputs().at(-1)?.preview[0] === "v1/cam3");
    const { frame } = await show.take("news/out1", ["v1/cam3"]);
    await eventually(() => outputs().at(-1).program[0] === "v1/cam3" && events.at(-1).type === "clock");
    assert.equal(outputs().at(-1).cuts[0].frame, frame);
    assert.ok(outputs().every(({ name }) => name === "news/out1"));
  });

  test("proxies come as JPEG files, and only while someone watches", async () => {
    const { send, instants, socket } = await show.open("/v1/commands");
    const watched = () => show.metric("london/desk", "desk_watched_cameras");
    send({ type: "watch", cameras: ["v1/cam2", "v1/cam1"] });
    const { header, jpegs } = await eventually(() =>
      instants.find(({ header }) => header.tiles.every((/** @type {any} */ tile) => tile.bytes > 0)),
    );
    assertFits("#/components/schemas/Instant", header);
    const [first, second] = header.tiles;
    assert.deepEqual(
      [first.camera, second.camera, first.bytes + second.bytes],
      ["v1/cam2", "v1/cam1", jpegs.length],
    );
    assert.equal(jpegs.toString("hex", first.bytes - 2, first.bytes + 2), "ffd9ffd8");
    assert.equal(await watched(), 2);
    socket.close();
    await eventually(async () => (await watched()) === 0);
  });

  test("a reload reaches the API and open sockets", async () => {
    const { events } = await show.open("/v1/events");
    show.write({ venues: { v1: "cameras = 5" } });
    for (const name of show.roles.keys()) show.signal(name, "SIGHUP");
    await eventually(() => events.findLast(({ type }) => type === "show")?.cameras.length === 5);
    await eventually(async () => (await show.take("world/out3", ["v1/cam5"])).result === "ack");
  });

  test("status gives each of those who ask at once the metrics that they name", async () => {
    const [all, two, none] = await Promise.all(
      ["", "?metric=link_up&metric=view_live", "?metric=none"].map(async (query) => {
        const { nodes, paths } = (await show.call(`/v1/status${query}`)).body;
        assert.ok(paths.length > 0 && nodes.every((/** @type {any} */ node) => node.clock.locked));
        const metrics = nodes.flatMap((/** @type {any} */ node) => node.metrics);
        return [...new Set(metrics.map((/** @type {any} */ { name }) => name))].sort();
      }),
    );
    assert.ok(all.includes("store_syncs_total"));
    assert.deepEqual([two, none], [["link_up", "view_live"], []]);
  });

  test("with its routers gone, nothing passes for live, and status names them", async () => {
    assert.equal((await show.call("/v1/starts", { production: "world" })).status, 202);
    const { events } = await show.open("/v1/events?production=world");
    await Promise.all(ROUTERS.map((name) => show.stop(name)));
    await eventually(() => events.findLast(({ type }) => type === "outputs")?.productions[0].live === false);
    const [status, log] = await Promise.all([
      show.call("/v1/status"),
      show.call("/v1/as-run?production=news"),
    ]);
    const silent = status.body.alarms.filter((/** @type {any} */ { kind }) => kind === "node_silent");
    assert.deepEqual(
      silent.map((/** @type {any} */ { node }) => node),
      ROUTERS,
    );
    assert.deepEqual(
      [log.status, log.body.error],
      [503, "news: none of its routers answers, or one broke off"],
    );
  });

  test("with every router down, the desk still has the incident, and says that its list may lack some", async () => {
    const { body } = await eventually(async () => {
      const answer = await show.call("/v1/incidents?production=news");
      return !answer.body.complete && answer.body.incidents[0]?.kind === "hub" ? answer : null;
    });
    assert.deepEqual([body.incidents[0].end, body.incidents[0].outputs[0].output], [null, "news/out1"]);
    const { paths } = (await show.call("/v1/history?node=london/desk&peer=london/r1")).body;
    assert.equal(paths[0].samples.at(-1), false);
    assert.equal((await show.call("/v1/history?node=london/r1&peer=london/desk")).status, 503);
    for (const target of [
      "history?node=v1",
      "history?node=v1&peer=v9",
      "incidents?since=noon",
      "incidents?production=nwes",
    ])
      assert.equal((await show.call(`/v1/${target}`)).status, 400);
  });

  test("every route and kind of event has been seen, and no route is left undescribed", () => {
    const events = sockets.flatMap((socket) => socket.events);
    for (const event of events) assertFits("#/components/schemas/Event", event);
    assert.equal(
      new Set(events.map(({ type }) => type)).size,
      description.components.schemas.Event.oneOf.length,
    );
    assert.deepEqual(exercised, new Set(Object.keys(description.paths)));
    const routes = fs
      .readFileSync(`${ROOT}/src/desk/api/api.cpp`, "utf8")
      .matchAll(/\{"[A-Z]+", "(\/[^"]+)"/g);
    assert.deepEqual(new Set([...routes].map(([, path]) => path)), exercised);
  });
});
