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
  async call(target, body, token, more) {
    const response = await super.call(target, body, token, more);
    const path = target
      .split("?")[0]
      .replace(/(?<=\/productions\/)[^/]+/, "{name}")
      .replace(/(?<=\/tokens\/)[^/]+/, "{operator}");
    const operation =
      description.paths[path][more?.method?.toLowerCase() ?? (body === undefined ? "get" : "post")];
    const described =
      operation.responses[response.status] ?? operation.responses[`${response.status}`[0] + "XX"];
    const { schema } = (described.$ref ? description.components.responses.Error : described).content[
      response.type
    ];
    if (schema?.$ref) assertFits(schema.$ref, response.body);
    if (response.status >= 300) return response;
    const json = operation.requestBody?.content["application/json"];
    if (body && json) assertFits(json.schema.$ref, body);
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

const teamKey = show.succeed("production", "new-key", "red.key");

/** @param {number} cameras */
function writeShow(cameras) {
  const sound = `sound = { format = "L24/48000/2" }`;
  return show.write({
    venues: { v1: `camera = { name = "cam{1}", count = ${cameras}, ${sound} }` },
    productions: `[[production]]\nname = "world"\noutputs = 3\n[[production]]\nname = "news"\noutputs = 1\n${sound}
      salvo = { name = "Open", cuts = { output = "out1", camera = "v1/cam4", sound = "follow" } }
      [[team]]\nname = "red"\n${teamKey}\nvenues = ["v1"]`,
  });
}

describe("the desk's API", () => {
  before(() => writeShow(4).up());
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

  test("a booking is made and cancelled by timecode, and its answer gives the date", async () => {
    const [date, time] = new Date(Date.now() + 7_200_000).toISOString().split(/[T.]/);
    const timecode = `${time}:49`;
    for (const place of [{ output: "world/out3" }, { production: "world", date }]) {
      const booked = await show.take("world/out3", ["v1/cam1"], { timecode });
      assert.deepEqual([booked.result, booked.date, booked.timecode], ["ack", date, timecode]);
      await eventually(async () => (await show.output("world/out3")).bookings[0]?.date === date);
      assert.equal((await show.call("/v1/cancels", { ...place, timecode })).body.result, "ack");
    }
    assert.match(
      (await show.take("world/out3", ["v1/cam1"], { timecode: `${time}:50` })).error,
      /no \S+:50 at 50 fps/,
    );
  });

  test("a take of the preview airs the one before it, however many are in flight, and once under retries", async () => {
    const { send, events } = await show.open("/v1/commands");
    await show.call("/v1/previews", { changes: { "world/out3": ["v1/cam4"] } });
    const cameras = Array.from({ length: 12 }, (_, at) => `v1/cam${1 + (at % 4)}`);
    const take = {
      preview: ["world/out3"],
      sender: "panel",
      patience_ms: 20_000,
      pressed_frame: await frameNow(),
    };
    cameras.forEach((camera, at) => {
      send({ type: "preview", sender: "panel", sequence: 2 * at, changes: { "world/out3": [camera] } });
      send({ type: "take", id: at, sequence: 2 * at + 1, ...take });
    });
    await eventually(() => events.length === 1 + 2 * cameras.length);
    const frames = cameras.map((_, at) => events.find(({ id }) => id === at).frame);
    assert.ok(frames[0] >= take.pressed_frame, "the first is cold, though the preview before it was warm");
    await show.call("/v1/previews", { changes: { "world/out3": ["v1/cam1"] } });
    assert.equal((await show.call("/v1/takes", { ...take, sequence: 23 })).body.frame, frames[11]);
    const aired = await eventually(async () => {
      const { cuts } = (await show.call(`/v1/as-run?output=world/out3&from=${frames[0]}`)).body;
      return cuts.length >= cameras.length && cuts;
    });
    assert.deepEqual(
      aired.map((/** @type {any} */ cut) => [cut.frame, ...cut.cameras]),
      cameras.map((camera, at) => [frames[at], camera]),
    );
    await show.call("/v1/previews", { changes: { "world/out3": [] } });
  });

  test("a named salvo is described, previewed and taken", async () => {
    const [{ salvos }] = (await show.call("/v1/show")).body.productions.slice(-1);
    assert.deepEqual(salvos, [
      { name: "news/Open", changes: { "news/out1": ["v1/cam4"] }, sound: { "news/out1": ["follow"] } },
    ]);
    assert.equal((await show.call("/v1/previews", { salvo: "news/Open" })).body.result, "ack");
    assert.equal(
      (await show.call("/v1/takes", { salvo: "news/Open", patience_ms: 20_000 })).body.result,
      "ack",
    );
    await eventually(async () => (await show.output("news/out1")).program[0] === "v1/cam4");
  });

  test("an operator's pages are saved and read", async () => {
    const pages = { "Goals é": ["v1/cam2", "v1/cam1"] };
    assert.deepEqual((await show.call("/v1/page-edits", { pages })).body.pages, pages);
    const { body } = await show.call("/v1/pages");
    assert.deepEqual([body.pages, body.may_be_old], [pages, false]);

    const byId = { pages: body.ids, version: body.version };
    const saved = (await show.call("/v1/page-edits", byId)).body;
    assert.deepEqual(saved.pages, pages);
    assert.deepEqual((await show.call("/v1/pages")).body, saved);
    assert.equal((await show.call("/v1/page-edits", byId)).status, 409);
    assert.equal((await show.call("/v1/page-edits", { pages, version: "x" })).status, 400);
  });

  test("a socket gets meters and sound, but not of a production that its token does not see", async () => {
    const stranger = await show.open("/v1/commands", await show.admit("stranger", "--production", "world"));
    const listener = await show.open("/v1/commands");
    for (const { send } of [stranger, listener]) {
      send({ type: "meters", outputs: ["news/out1"] });
      send({ type: "listen", output: "news/out1" });
    }
    await eventually(() =>
      listener.events.some(({ outputs }) => String(outputs?.["news/out1"]) === "-18,-18"),
    );
    const { samples } = await eventually(() => listener.events.find(({ type }) => type === "sound"));
    assert.equal(Buffer.from(samples, "base64").length, 960 * 4);
    assert.deepEqual(
      stranger.events.slice(1).map(({ status }) => status),
      [403, 403],
    );
    listener.socket.close();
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

  test("brief events bring an output's bookings once, and again only when they change", async () => {
    const { sender, sequence, frame } = await show.take("news/out1", ["v1/cam1"], {
      frame: (await frameNow()) + 90_000,
    });
    await eventually(async () => (await show.output("news/out1")).bookings.length === 1);
    const brief = await show.open("/v1/events?production=news&brief=1");
    const whole = await show.open("/v1/events?production=news");
    /** @param {typeof brief} socket */
    const outputs = ({ events }) => events.flatMap((event) => event.outputs ?? []);
    await show.take("news/out1", ["v1/cam2"]);
    await eventually(() => [brief, whole].every((each) => outputs(each).at(-1)?.program[0] === "v1/cam2"));
    assert.equal(outputs(brief)[0].bookings[0].frame, frame);
    const { cuts, bookings } = outputs(whole).at(-1);
    assert.deepEqual([cuts.length, bookings.length], [2, 1]);
    assert.deepEqual([outputs(brief).at(-1).cuts, outputs(brief).at(-1).bookings], [[cuts[0]], null]);
    await show.call("/v1/cancels", { production: "news", booking: { sender, sequence } });
    await eventually(() => outputs(brief).some(({ bookings }) => bookings?.length === 0));
    await assert.rejects(show.open("/v1/events?brief=yes"), /400/);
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
    writeShow(5);
    for (const name of show.roles.keys()) show.signal(name, "SIGHUP");
    await eventually(() => events.findLast(({ type }) => type === "show")?.cameras.length === 5);
    await eventually(async () => (await show.take("world/out3", ["v1/cam5"])).result === "ack");
  });

  test("it gives the version in force, and carries no file that the show's key has not signed", async () => {
    const { version, nodes } = (await show.call("/v1/status")).body;
    assert.match(version.applied_by, /^reload on /);
    assert.equal(nodes.find((/** @type {any} */ { role }) => role === "desk").version, version.number);
    assert.match((await show.call("/v1/version")).body, /count = 5/);
    // In Protobuf, a text of one letter, and an approval that follows this version.
    const unsigned = `\x0a\x01x\x32\x02\x08${String.fromCharCode(version.number)}`;
    const { result, objections } = (await show.call("/v1/versions", unsigned)).body;
    assert.deepEqual([result, objections], ["refused", ["the file is not signed with this show's key"]]);
    assert.equal((await show.call("/v1/versions", "not a file")).status, 400);
    const operator = await show.admit("olga", "--production", "*");
    assert.equal((await show.call("/v1/versions", unsigned, operator)).status, 403);
  });

  test("it carries a backup's question to a router, for a supervisor of the whole show alone", async () => {
    // In Protobuf, the id of london/r1, and a survey. Its answer has the tokens' names.
    const survey = new Blob([Buffer.from("08ebf5cca1071a020a00", "hex")]);
    const operator = await show.admit("bruno", "--production", "*");
    await eventually(async () => (await show.call("/v1/backup", survey)).body.includes("bruno"));
    assert.equal((await show.call("/v1/backup", survey, operator)).status, 403);
    assert.equal((await show.call("/v1/backup", "not a question")).status, 400);
  });

  test("a retry is no mistake, though a reload has removed the camera that it names", async () => {
    const { events } = await show.open("/v1/events");
    const name = { sender: "late", sequence: 1, pressed_frame: await frameNow() };
    const first = await show.take("world/out3", ["v1/cam5"], name);
    const { frame } = await show.take("world/out3", ["v1/cam1"], { sender: "late", sequence: 2 });
    await eventually(async () => (await frameNow()) > frame + 50);
    writeShow(4);
    for (const node of show.roles.keys()) show.signal(node, "SIGHUP");
    await eventually(() => events.findLast(({ type }) => type === "show")?.cameras.length === 4);
    assert.match((await show.take("world/out3", ["v1/cam5"], name)).result, /ack|unknown/);
    assert.equal(first.result, "ack");
    assert.match((await show.take("world/out3", ["v1/cam5"])).error, /no camera/);
  });

  test("nor is it a mistake to a desk that has started since its press", async () => {
    const name = { sender: "late", sequence: 3, pressed_frame: await frameNow() };
    const used = { ...name, sequence: 4 };
    const first = await show.take("world/out3", ["v1/cam1"], used);
    assert.equal(first.result, "ack");
    await show.stop("london/desk");
    show.start("london/desk");
    await show.live();
    assert.equal((await show.take("world/out3", ["v1/cam5"], name)).result, "unknown");
    // The routers tell a retry from another command by its words.
    assert.match((await show.take("world/out3", ["v1/cam2"], used)).reason, /already used/);
    assert.equal((await show.take("world/out3", ["v1/cam1"], used)).frame, first.frame);
    const fresh = { ...name, sequence: 5, pressed_frame: (await frameNow()) + 1 };
    // Its first try may have gone to a desk that still had the camera, so the routers are asked.
    const refusal = await show.take("world/out3", ["v1/cam5"], fresh);
    assert.equal(refusal.result, "refused");
    assert.match(refusal.reason, /no camera/);
    assert.match((await show.take("world/out3", ["v1/cam6"], { ...fresh, sequence: 6 })).error, /no camera/);
  });

  test("a retry that is older than its socket undoes no undated command of that socket", async () => {
    const lock = { type: "lock", output: "world/out3", sender: "retrier" };
    const pressed_frame = await frameNow();
    await eventually(async () => (await frameNow()) > pressed_frame + 65);
    const { send, events } = await show.open("/v1/commands");
    send({ ...lock, locked: true });
    await eventually(() => events.length === 2);
    send({ ...lock, locked: false, sequence: 1, pressed_frame });
    await eventually(() => events.length === 3);
    show.succeed("unlock", "world/out3");
    assert.deepEqual([events[1].result, events[2].result], ["ack", "refused"]);
    assert.match(events[2].reason, /held up/);
  });

  test("commands on one socket keep their order under any senders", async () => {
    const { send, events } = await show.open("/v1/commands");
    const name = { sender: "rundown", sequence: 1 };
    send({ type: "take", changes: { "world/out3": ["v1/cam2"] }, frame: (await frameNow()) + 9000, ...name });
    send({ type: "cancel", production: "world", booking: name });
    await eventually(() => events.length === 3);
    assert.deepEqual([events[1].result, events[2].result], ["ack", "ack"]);
  });

  test("a take with a query is an error", async () => {
    const { status } = await show.call("/v1/takes?frame=5", { changes: { "world/out3": ["v1/cam2"] } });
    assert.equal(status, 400);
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

  test("a team books, changes and ends a production, each time by its revision", async () => {
    const key = fs.readFileSync(`${show.folder}/red.key`, "utf8").trim();
    const path = "/v1/productions/red-ma%CC%81laga";
    /** @param {string} method @param {object} [body] @param {unknown} [revision] */
    const send = (method, body, revision, target = path) =>
      show.call(target, body, key, { method, headers: revision ? { "if-match": `"${revision}"` } : {} });
    const settings = { outputs: 1 };
    assert.equal((await show.call(path, { settings }, show.token, { method: "PUT" })).status, 403);
    const booked = (await send("PUT", { settings })).body;
    assert.deepEqual([booked.name, booked.state], ["red-m\u00e1laga", "booked"]);
    for (const [status, body, revision] of /** @type {const} */ ([
      [428, { settings }, undefined],
      [412, { settings }, booked.revision - 1],
      [400, { settings }, "one"],
      [400, { state: "lvie" }, booked.revision],
      [400, { setings: settings }, booked.revision],
      [400, { settings: { outputs: 0 } }, booked.revision],
      [409, { state: "live", settings: { outputs: 17 } }, booked.revision],
      [413, { settings: { label: "a".repeat(20_000) } }, booked.revision],
    ]))
      assert.equal((await send("PATCH", body, revision)).status, status, JSON.stringify(body).slice(0, 80));
    assert.equal((await send("GET", undefined, undefined, "/v1/productions/red-%ff")).status, 400);
    assert.deepEqual((await send("GET")).body, booked);

    const { token } = (await send("POST", { operator: "anna" }, booked.revision, `${path}/tokens`)).body;
    assert.deepEqual((await show.call("/v1/productions", undefined, token)).body.productions.length, 1);
    const { revision } = (await send("DELETE", undefined, undefined, `${path}/tokens/anna`)).body;
    assert.equal((await show.call("/v1/productions", undefined, token)).status, 401);
    assert.equal((await send("DELETE", undefined, revision)).body.state, "ended");
    assert.deepEqual(
      (await send("GET", undefined, undefined, `${path}?revision=${booked.revision}`)).body,
      booked,
    );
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
      .readFileSync(`${ROOT}/src/roles/desk/api/api.cpp`, "utf8")
      .matchAll(/\{"[A-Z]+", "(\/[^"]+)"/g);
    assert.deepEqual(new Set([...routes].map(([, path]) => path)), exercised);
  });
});
