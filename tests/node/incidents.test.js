// Incidents that must outlast the nodes that saw them.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually, ROUTERS, Show } from "./show.js";

/** @import {Incident} from "../../console/types.js" */

const show = new Show();

/** @param {(incident: Incident) => unknown} matches @returns {Promise<Incident>} */
const incident = (matches) =>
  eventually(async () => (await show.call("/v1/incidents").catch(() => null))?.body.incidents?.find(matches));

/** @param {string} name */
async function kill(name) {
  const child = show.processes.get(name);
  show.processes.delete(name);
  child?.kill("SIGKILL");
  if (child) await once(child, "exit");
}

describe("incidents", () => {
  before(async () => {
    show.write();
    await show.up();
  });
  after(() => show.down());

  test("a power cut that no node outlives has its time and its cost", async () => {
    const names = [...show.processes.keys()];
    const pulse = (/** @type {string} */ name) => path.join(show.folder, "stores", name, "pulse");
    await eventually(() =>
      ROUTERS.every((name) => fs.statSync(pulse(name), { throwIfNoEntry: false })?.size),
    );
    await Promise.all(names.map(kill));
    const cut = Date.now();
    await sleep(6000);
    for (const name of names) show.start(name);
    const found = await incident(({ title, end }) => end && title.startsWith("All routers down"));
    assert.equal(found.severity, "on_air");
    assert.ok(Date.parse(found.start) < cut + 1000 && Date.parse(found.end ?? "") > cut + 5000, found.start);
    assert.ok(found.outputs.length > 0 && found.outputs.every(({ frames }) => frames > 200), found.cost);
    assert.match(show.succeed("incidents"), /world\/out1: (up to )?about \d+ frames/);
  });

  test("a router forgets the pulse of an orderly stop without waiting for its clock", async () => {
    const [names, router] = [[...show.processes.keys()], ROUTERS[2]];
    const pulse = () => fs.readFileSync(path.join(show.folder, "stores", router, "pulse"));
    for (const name of names) await show.stop(name);
    const last = pulse();
    show.start(router);
    try {
      await eventually(() => !pulse().equals(last));
      assert.ok(pulse().readBigInt64LE() - last.readBigInt64LE() > 10n ** 17n, "it is no time of this run");
    } finally {
      for (const name of names) if (name !== router) show.start(name);
    }
    await incident(() => true);
  });

  test("what nodes saw while no keeper could hear them outlasts their restart", async () => {
    const [names, good] = [[...show.processes.keys()], fs.readFileSync(show.file)];
    const witnesses = ["v1", "london/receiver", "london/desk"];
    for (const name of ROUTERS) await show.stop(name);
    fs.writeFileSync(show.file, "not a show");
    for (const name of witnesses) show.signal(name, "SIGHUP");
    const search = ["-rl", "--include=incidents.db*", "show_refused", show.folder];
    await eventually(
      () => spawnSync("grep", search, { encoding: "utf8" }).stdout.split("\n").length > witnesses.length,
    );
    for (const name of names) await show.stop(name);
    fs.writeFileSync(show.file, good);
    for (const name of names) show.start(name);
    await incident(({ alarms }) =>
      witnesses.every((name) => alarms.some((each) => each.kind === "show_refused" && each.subject === name)),
    );
  });
});
