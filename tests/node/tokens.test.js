// What a token sees, and how it spreads between desks that share no file.
import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually, ROUTERS, Show } from "./show.js";

const VENUES = { v1: "cameras = 2", wembley: "cameras = 2" };
const TAKE = { changes: { "news/out1": ["v1/cam2"] }, patience_ms: 20_000 };

/** @param {string[]} newsVenues */
const productions = (newsVenues) =>
  `[[production]]\nname = "world"\noutputs = 1\nvenues = ["wembley"]\n` +
  `[[production]]\nname = "news"\noutputs = 1\nvenues = ${JSON.stringify(newsVenues)}`;

describe("a token for one production", () => {
  const show = new Show();
  const HIDDEN = /world|wembley/;
  let nina = "";

  before(async () => {
    await show.write({ venues: VENUES, productions: productions(["v1"]) }).up();
    nina = await show.admit("nina", "-p", "news");
    for (const output of ["world/out1", "news/out1"]) {
      await show.take(output, [output === "news/out1" ? "v1/cam2" : "wembley/cam2"]);
    }
    await show.call("/v1/page-edits", { pages: { Mine: ["wembley/cam1"] } });
    await show.call("/v1/page-edits", { pages: { "For news/out1": ["v1/cam1"] } }, nina);
    await eventually(async () => /world\/out1/.test((await show.call("/v1/as-run.csv")).body));
    await eventually(async () => /news\/out1/.test((await show.call("/v1/as-run.csv")).body));
    await show.stop("london/receiver");
    await eventually(async () => /world\/out1/.test(JSON.stringify((await show.call("/v1/incidents")).body)));
    await eventually(async () => /news\/out1/.test(JSON.stringify((await show.call("/v1/incidents")).body)));
    show.start("london/receiver");
  });
  after(() => show.down());

  test("reads its own on every route, and no word of the others", async () => {
    const { paths } = (await show.call("/openapi.json")).body;
    assert.equal((await show.call("/v1/version", undefined, nina)).status, 403);
    const listed = (await show.call("/v1/productions", undefined, nina)).body.productions;
    assert.deepEqual(listed, [{ name: "news", state: "live", team: null, revision: null }]);
    assert.equal((await show.call("/v1/productions/world", undefined, nina)).status, 404);
    const nameless = ["/v1/clock", "/v1/history", "/v1/version", "/v1/productions", "/v1/productions/{name}"];
    const routes = Object.keys(paths).filter(
      (path) => path.startsWith("/v1/") && !nameless.includes(path) && paths[path].get?.responses[200],
    );
    assert.ok(routes.length >= 5);
    for (const route of routes) {
      assert.match(JSON.stringify((await show.call(route)).body), HIDDEN, route);
      const text = JSON.stringify((await show.call(route, undefined, nina)).body);
      assert.match(text, /news\/out1/, route);
      assert.doesNotMatch(text, HIDDEN, route);
    }
  });

  test("is refused another production by name", async () => {
    for (const route of ["outputs", "as-run", "as-run.csv", "incidents"]) {
      assert.equal((await show.call(`/v1/${route}?production=world`, undefined, nina)).status, 403);
    }
    assert.equal((await show.call("/v1/history?node=london/r1&peer=wembley", undefined, nina)).status, 403);
    assert.equal(
      (await show.call("/v1/page-edits", { pages: { Mine: ["wembley/cam1"] } }, nina)).status,
      403,
    );
    // What it does not see gets the very answer of what does not exist.
    for (const search of [
      "output=world/out1",
      "output=wordl/out1",
      "camera=wembley/cam2",
      "camera=wembley/cam9",
    ]) {
      const [key, name] = search.split("=");
      const { body } = await show.call(`/v1/as-run?${search}`, undefined, nina);
      assert.deepEqual(body, { error: `${key}: the show has no ${key} "${name}", and nor has the log` });
    }
    await assert.rejects(show.open("/v1/events?production=world", nina), /403/);
  });

  test("hears only its own on a socket, and watches only its own cameras", async () => {
    const own = await show.open("/v1/events", nina);
    const all = await show.open("/v1/events");
    own.send({ type: "watch", cameras: ["v1/cam1"] });
    const { frame } = await show.take("world/out1", ["wembley/cam1"]);
    await eventually(() => JSON.stringify(all.events).includes(`"frame":${frame},`) && own.instants.length);
    await show.take("news/out1", ["v1/cam1"]);
    assert.match(JSON.stringify(own.events), /news\/out1/);
    assert.doesNotMatch(JSON.stringify(own.events), HIDDEN);
    own.send({ type: "watch", cameras: ["v1/cam1", "wembley/cam1"] });
    assert.equal((await eventually(() => own.events.find(({ type }) => type === "error"))).status, 403);
  });

  test("sees more only when that is given, and cuts no more for it", async () => {
    const both = await show.admit("bo", "-p", "news", "--watch", "*");
    assert.match(JSON.stringify((await show.call("/v1/outputs", undefined, both)).body), HIDDEN);
    assert.match((await show.take("world/out1", ["wembley/cam1"], {}, both)).error, /may not cut/);
    const watcher = await show.admit("wes", "--watch", "news");
    assert.doesNotMatch(JSON.stringify((await show.call("/v1/outputs", undefined, watcher)).body), HIDDEN);
    assert.equal((await show.call("/v1/takes", TAKE, watcher)).status, 403);
  });

  test("loses a camera's pictures when a reload takes its venue from the production", async () => {
    const reload = (/** @type {string[]} */ venues) => {
      show.write({ venues: VENUES, productions: productions(venues) }).signal("london/desk", "SIGHUP");
    };
    reload(["v1", "wembley"]);
    await eventually(async () => (await show.call("/v1/show", undefined, nina)).body.cameras.length === 4);
    const { send, instants } = await show.open("/v1/commands", nina);
    send({ type: "watch", cameras: ["v1/cam1", "wembley/cam1"] });
    await eventually(() => instants.at(-1)?.header.tiles.length === 2);
    reload(["v1"]);
    await eventually(() => instants.at(-1)?.header.tiles.length === 1);
  });

  test("reads no name from a show file that the desk does not run", async () => {
    const status = async (token = show.token) =>
      JSON.stringify((await show.call("/v1/status", undefined, token)).body);
    const good = fs.readFileSync(show.file, "utf8");
    fs.writeFileSync(show.file, good.replace('venues = ["wembley"]', 'venues = ["anfield"]'));
    show.signal("london/desk", "SIGHUP");
    await eventually(async () => /anfield/.test(await status()));
    assert.match(await status(nina), /show_refused/);
    assert.doesNotMatch(await status(nina), /anfield/);

    const more = `[[production]]\nname = "cricket"\noutputs = 1\nvenues = ["wembley"]\n`;
    fs.writeFileSync(show.file, good + more);
    for (const name of [...ROUTERS, "london/desk"]) show.signal(name, "SIGHUP");
    await eventually(async () => /cricket/.test(await status()));
    assert.doesNotMatch(await status(nina), /cricket/);
  });

  test("is not told of trouble at another's venue", async () => {
    await show.stop("wembley");
    await eventually(async () => HIDDEN.test(JSON.stringify((await show.call("/v1/status")).body.alarms)));
    assert.doesNotMatch(JSON.stringify((await show.call("/v1/status", undefined, nina)).body), HIDDEN);
  });
});

describe("desks on separate machines", () => {
  const show = new Show();
  const [near, far] = [new Show(), new Show()];
  const status = async (/** @type {Show} */ desk, /** @type {string} */ token) =>
    (await desk.call("/v1/takes", TAKE, token).catch(() => null))?.status;

  /** Gives a desk a machine of its own: a folder with the show file and its bundle, and no token.
   * @param {Show} machine @param {string} name @param {number} port */
  function install(machine, name, port) {
    fs.copyFileSync(show.file, machine.file);
    fs.cpSync(`${show.folder}/secrets/${name}.bundle`, `${machine.folder}/secrets/${name}.bundle`);
    Object.assign(machine, { url: `http://${show.ip}:${port}`, token: show.token });
    machine.roles.set(name, "desk");
  }

  before(async () => {
    const desk = `[[hub.desk]]\nlisten = "${show.ip}:8081"\naddress = "${show.ip}:7900"`;
    show.write({ venues: VENUES, productions: productions(["v1"]), desk });
    show.roles.delete("london/desk");
    install(near, "london/desk", 8080);
    install(far, "london/desk2", 8081);
    for (const name of show.roles.keys()) show.start(name);
    for (const machine of [near, far]) for (const name of machine.roles.keys()) machine.start(name);
    await eventually(
      async () => (await status(near, show.token)) === 200 && (await status(far, show.token)) === 200,
    );
  });
  after(() => Promise.all([show.down(), near.down(), far.down()]));

  test("share a token that is added at one and withdrawn at the other, on open sockets too", async () => {
    const token = near.addToken("walter", "-p", "news");
    await eventually(async () => (await status(far, token)) === 200);
    const closed = once((await near.open("/v1/events", token)).socket, "close");
    await eventually(() => far.succeed("token", "list").includes("walter"));
    assert.match(far.succeed("token", "withdraw", "walter"), /dead at every desk/);
    assert.equal(String((await closed)[1]), "the token has been withdrawn");
    assert.deepEqual([await status(near, token), await status(far, token)], [401, 401]);
  });

  test("keep a withdrawal when its desk is gone, the routers have restarted and the other was down", async () => {
    const token = await far.admit("wanda", "-p", "news");
    await eventually(() => near.succeed("token", "list").includes("wanda"));
    await far.stop("london/desk2");
    near.succeed("token", "withdraw", "wanda");
    await eventually(() => !show.succeed("token", "list").includes("wanda"));
    await near.stop("london/desk");
    await Promise.all(ROUTERS.map((name) => show.stop(name)));
    for (const name of ROUTERS) show.start(name);
    far.start("london/desk2");
    const first = await eventually(() => far.call("/v1/show", undefined, token).catch(() => null));
    assert.equal(first.status, 401);
  });

  test("follow the secrets folder when a reload moves it", async () => {
    const token = await far.admit("mona", "-p", "news");
    fs.cpSync(`${far.folder}/secrets`, `${far.folder}/vault`, { recursive: true });
    fs.writeFileSync(far.file, `secrets = "vault"\n${fs.readFileSync(far.file, "utf8")}`);
    far.signal("london/desk2", "SIGHUP");
    far.succeed("token", "withdraw", "mona");
    await eventually(async () => (await status(far, token)) === 401);
  });

  test("say so when no node takes a withdrawal up", () => {
    near.addToken("nobody", "--view-only");
    assert.match(
      near.succeed("token", "withdraw", "nobody"),
      /nothing on this machine has confirmed that.*still works at desks on other machines/,
    );
  });

  test("show no pictures, under an alarm, while no router confirms the tokens", async () => {
    const { send, instants } = await far.open("/v1/commands");
    send({ type: "watch", cameras: ["v1/cam1"] });
    await eventually(() => instants.length);
    for (const name of ROUTERS) show.signal(name, "SIGSTOP");
    await eventually(async () =>
      /tokens_unconfirmed/.test(JSON.stringify((await far.call("/v1/status")).body)),
    );
    const shown = instants.length;
    await sleep(500);
    assert.equal(instants.length, shown);
    for (const name of ROUTERS) show.signal(name, "SIGCONT");
    await eventually(() => instants.length > shown);
  });
});
