// A plant with no production of its own, whose teams bring theirs by the command line and the API.
import assert from "node:assert/strict";
import fs from "node:fs";
import { after, before, test } from "node:test";
import { eventually, Show } from "./show.js";

const show = new Show();
const keys = { red: "", blue: "" };
const venues = { v1: "cameras = 4", v2: "cameras = 4" };
let teams = "";

/** @param {string} key @param {string[]} words */
function asTeam(key, ...words) {
  return show.run("production", ...words, "--desk", show.url, "--token-file", `${key}.key`);
}

/** @param {string} key @param {string[]} words */
function succeedAs(key, ...words) {
  const { status, stdout, stderr } = asTeam(key, ...words);
  assert.equal(status, 0, stderr);
  return stdout.trim();
}

/** @param {string} camera @param {string} token */
const cut = (camera, token) =>
  eventually(async () => (await show.take("red-final/out1", [camera], {}, token)).result === "ack");

/** @param {string} token */
async function operatorsInLog(token) {
  const { body } = await show.call("/v1/as-run?production=red-final", undefined, token);
  const cuts = body.cuts ?? [];
  return [...new Set(cuts.map((/** @type {any} */ cut) => cut.operator))].filter((name) =>
    /^red:/.test(name),
  );
}

before(async () => {
  for (const [team, venue] of /** @type {const} */ ([
    ["red", "v1"],
    ["blue", "v2"],
  ])) {
    const line = show.succeed("production", "new-key", `${team}.key`);
    keys[team] = fs.readFileSync(`${show.folder}/${team}.key`, "utf8").trim();
    teams += `[[team]]\nname = "${team}"\n${line}\nvenues = ["${venue}"]\n`;
  }
  fs.writeFileSync(`${show.folder}/match.toml`, "outputs = 1\n");
  await show.write({ venues, productions: teams }).up();
  await eventually(async () => (await show.call("/v1/version")).status === 200);
});
after(() => show.down());

test("a booked production has no output, and its dead venue raises no alarm", async () => {
  assert.match(succeedAs("blue", "book", "blue-late", "match.toml"), /blue-late is booked/);
  await show.stop("v2");
  await eventually(async () => {
    const { body } = await show.call("/v1/status");
    assert.deepEqual(body.outputs, []);
    const isSilent = body.nodes.some((/** @type {any} */ { name, up }) => name === "v2" && !up);
    return isSilent && body.alarms.length === 0;
  });
});

test("a production goes through its life, and the next of its name has nothing of it", async () => {
  /** @type {string[]} */
  const tokens = [];
  for (const crew of ["anna", "ben"]) {
    succeedAs("red", "book", "red-final", "match.toml");
    const token = succeedAs("red", "add-token", "red-final", crew);
    tokens.push(token);
    succeedAs("red", "rig", "red-final");
    await cut("v1/cam2", token);
    assert.deepEqual((await show.call("/v1/show", undefined, token)).body.states, { "red-final": "rigging" });
    succeedAs("red", "live", "red-final");
    await cut("v1/cam3", token);
    await eventually(async () => (await operatorsInLog(token)).includes(`red:${crew}`));
    assert.deepEqual(await operatorsInLog(token), [`red:${crew}`]);
    succeedAs("red", "end", "red-final");
    for (const old of tokens) assert.equal((await show.call("/v1/show", undefined, old)).status, 401);
    await eventually(async () => String(await operatorsInLog(keys.red)) === `red:${crew}`);
  }
  await eventually(async () => String(await operatorsInLog(show.token)) === "red:anna,red:ben");
});

test("a team neither sees nor changes what is not its own", async () => {
  assert.doesNotMatch(succeedAs("red", "list"), /blue/);
  assert.match(asTeam("red", "show", "blue-late").stderr, /sees no such production/);
  assert.match(asTeam("red", "end", "blue-late", "--revision", "2").stderr, /begin with "red-"/);
  for (const route of ["show", "status", "outputs", "incidents", "as-run"])
    assert.doesNotMatch(JSON.stringify((await show.call(`/v1/${route}`, undefined, keys.red)).body), /blue/);
  assert.equal((await show.call("/v1/version", undefined, keys.red)).status, 403);
  assert.equal((await show.call("/v1/versions", "x", keys.red)).status, 403);
});

test("check finds a mistake in a booked production", () => {
  const booked = `[[production]]\nname = "late"\nstate = "booked"\noutputs = 1\ndleay_ms = 300`;
  fs.writeFileSync(`${show.folder}/next.toml`, `${fs.readFileSync(show.file, "utf8")}\n${booked}`);
  assert.match(show.run("check", "next.toml").stderr, /did you mean delay_ms/);
});

test("the plant's file is applied among teams' changes, and its earlier versions can be fetched", async () => {
  fs.appendFileSync(show.file, "# A later comment.\n");
  show.succeed("apply", show.file, "--desk", show.url);
  assert.match(succeedAs("blue", "list"), /blue-late +booked/);
  assert.match(show.succeed("show"), /A later comment/);
  assert.doesNotMatch(show.succeed("show", "--version", "2"), /A later comment/);
});

test("the plant's file takes nothing from a team's live or booked production unless it is forced", () => {
  fs.writeFileSync(`${show.folder}/cam4.toml`, `[[output]]\nname = "a"\ninitial = "v1/cam4"\n`);
  succeedAs("red", "book", "red-cup", "cam4.toml");
  succeedAs("red", "book", "red-now", "match.toml");
  succeedAs("red", "live", "red-now");
  const text = show.succeed("show");
  for (const [edit, refusal, losses] of /** @type {const} */ ([
    [text.replace("cameras = 4", "cameras = 3"), /leaves red-cup/, /leaves red-cup, which red has booked/],
    [text.replace(`"red"`, `"pink"`), /ends red-now/, /ends red-cup, which is booked.*\n.*ends red-now/],
  ])) {
    fs.writeFileSync(`${show.folder}/next.toml`, edit);
    const apply = ["apply", "next.toml", "--desk", show.url];
    const { status, stderr } = show.run(...apply);
    assert.notEqual(status, 0);
    assert.match(stderr, refusal);
    assert.match(show.succeed(...apply, "--force", "--dry-run"), losses);
  }
});

test("a team's runaway script is slowed, and no other team is", async () => {
  const book = (/** @type {string} */ name, /** @type {string} */ key) =>
    show.call(`/v1/productions/${name}`, { settings: { outputs: 1 } }, key, { method: "PUT" });
  await eventually(async () => /300 changes at once/.test((await book("blue-late", keys.blue)).body.error));
  assert.equal((await book("red-next", keys.red)).status, 200);
});

test("a desk that reaches no catalogue does not pass its copy for sure", async () => {
  for (const router of ["r1", "r2"]) await show.stop(`london/${router}`);
  const { status, body } = await show.call("/v1/productions/red-next", undefined, keys.red);
  assert.equal(status, 503);
  assert.match(body.error, /may be out of date/);
});
