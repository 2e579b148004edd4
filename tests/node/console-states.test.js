// The console of a team, as its production goes from booked to ended.
import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { launchBrowser } from "./browser.js";
import { eventually, Show } from "./show.js";

test("the console shows each production's state", async (context) => {
  const show = new Show();
  const line = show.succeed("production", "new-key", "red.key");
  await show.write({ productions: `[[team]]\nname = "red"\n${line}\nvenues = ["v1"]` }).up();
  const browser = await launchBrowser();
  context.after(() => browser.close().then(() => show.down()));
  await eventually(async () => (await show.call("/v1/version")).status === 200);
  fs.writeFileSync(`${show.folder}/match.toml`, "outputs = 1\n");
  /** @param {string[]} words */
  const asTeam = (...words) => show.succeed("production", ...words, "--token-file", "red.key");

  const page = await browser.newPage();
  /** @type {Error[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  await page.goto(`${show.url}/#engineer&token=${show.token}`);
  /** @param {string} part @param {RegExp} words */
  const says = (part, words) => eventually(async () => words.test(await page.locator(part).innerText()));

  asTeam("book", "red-final", "match.toml");
  await says("#states", /red-final\s+booked/);
  asTeam("rig", "red-final");
  await says("#states", /red-final\s+rigging/);
  await page.locator('a[href="#gallery"]').click();
  await page.locator("#production").selectOption("red-final");
  await says("#state", /Rigging/);
  asTeam("live", "red-final");
  await says("#state", /^Live/);
  asTeam("end", "red-final");
  await page.locator('a[href="#engineer"]').click();
  await says("#states", /red-final\s+ended/);
  assert.deepEqual(errors, []);
});
