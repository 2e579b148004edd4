import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { after, before, describe, test } from "node:test";
import { eventually, ROOT, Show } from "./show.js";

const show = new Show();
const AWKWARD_NAME = 'Estádio "A\\B" {x}';

/** @param {string[]} words @param {string} [input] */
function promtool(words, input) {
  const { status, stdout, stderr } = spawnSync("promtool", words, { cwd: ROOT, input, encoding: "utf8" });
  assert.equal(status, 0, stdout + stderr);
}

describe("monitoring", () => {
  before(() => show.write({ venues: { [AWKWARD_NAME]: "cameras = 2" } }).up());
  after(() => show.down());

  test("promtool accepts every node's metrics, and the alert rules use only those", async () => {
    await eventually(() => show.metric("london/receiver", 'output_frames_total{kind="picture"'));
    let all = "";
    for (const name of show.roles.keys()) {
      const text = await (await show.scrape(name)).text();
      promtool(["check", "metrics"], text);
      all += text;
    }
    assert.ok(all.includes(String.raw`peer="Estádio \"A\\B\" {x}"`));
    const rules = fs.readFileSync(`${ROOT}/packaging/alerts.yml`, "utf8");
    for (const [name] of rules.matchAll(/framelock_(?!alarm\b)\w+/g))
      assert.ok(all.includes(`\n${name}{`), name);
  });

  test("the Grafana dashboard's queries parse, and name only metrics and labels that nodes have", async () => {
    /** @type {{panels: {targets?: {expr: string, legendFormat?: string}[]}[]}} */
    const { panels } = JSON.parse(fs.readFileSync(`${ROOT}/packaging/grafana.json`, "utf8"));
    const queries = panels.flatMap(({ targets }) => targets ?? []);
    assert.ok(queries.length > 10);
    const rules = queries.map(({ expr }, at) => ({ record: `q${at}`, expr: expr.replace(/\$__\w+/, "5m") }));
    fs.writeFileSync(`${show.folder}/rules.yml`, JSON.stringify({ groups: [{ name: "dashboard", rules }] }));
    promtool(["check", "rules", `${show.folder}/rules.yml`]);

    // Some series appear only with a first answer or alarm.
    await show.take("world/out1", [`${AWKWARD_NAME}/cam2`]);
    await show.stop("london/r3");
    await eventually(() => show.metric("london/r1", "alarm{"));
    const texts = await Promise.all(
      [...show.processes.keys()].map(async (name) => (await show.scrape(name)).text()),
    );
    const series = texts.join("").split("\n");
    for (const { expr, legendFormat = "" } of queries) {
      const labels = `${expr} ${legendFormat}`.match(/\w+(?=[!=][=~]?"|}})/g) ?? [];
      for (const name of expr.match(/framelock_\w+/g) ?? []) {
        const own = series.filter((line) => line.startsWith(`${name}{`)).join();
        assert.ok(own, name);
        for (const label of labels)
          assert.ok(label === "instance" || own.includes(`${label}="`), `${name}: ${label}`);
      }
    }
    show.start("london/r3");
  });

  test("promtool accepts the alert rules, and they fire when they should", () => {
    promtool(["check", "rules", "packaging/alerts.yml"]);
    promtool(["test", "rules", "tests/node/alerts.test.yml"]);
  });

  test("the health check fails while an alarm stands, and names it", async () => {
    const health = () => show.scrape("london/r1", "/health");
    await show.stop("london/r2");
    await eventually(async () =>
      /"kind":"peer_down","subject":"london\/r2"/.test(await (await health()).text()),
    );
    assert.equal((await health()).status, 503);
    assert.equal((await show.scrape("london/r1", "/live")).status, 200);
    promtool(["check", "metrics"], await (await show.scrape("london/r1")).text());
    show.start("london/r2");
    await eventually(async () => (await show.scrape("london/desk", "/health")).status === 200);
  });

  test("`framelock reload` fails only if the node refuses its file", () => {
    const reload = () => show.run("reload", String(show.processes.get("london/r1")?.pid)).status;
    const text = fs.readFileSync(show.file, "utf8");
    fs.appendFileSync(show.file, "\na slip of the hand");
    assert.equal(reload(), 1);
    fs.writeFileSync(show.file, text);
    assert.equal(reload(), 0);
  });
});
