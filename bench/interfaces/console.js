// The console, in headless Chromium.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { launchBrowser } from "../../tests/node/browser.js";
import { repeat } from "./rig.js";

/** @import {Rig} from "./rig.js" */

/** @param {Rig} rig */
export async function consolePages(rig) {
  const browser = await launchBrowser();
  const page = await browser.newPage({ viewport: { width: 1600, height: 900 } });
  /** @param {string} selector @param {number} count */
  const until = (selector, count = 1) =>
    page.waitForFunction(
      ([some, least]) => document.querySelectorAll(some).length >= least,
      /** @type {const} */ ([selector, count]),
    );
  const longestFreeze = () =>
    page.evaluate(async () => {
      let longest = 0;
      for (let last = performance.now(), end = last + 3000; last < end; last = performance.now()) {
        await new Promise((resolve) => setTimeout(resolve));
        longest = Math.max(longest, performance.now() - last);
      }
      return longest;
    });
  const PICTURE = "[data-state=live] .tile:not(.missing)";

  await repeat(3, async () => {
    await page.goto("about:blank");
    await rig.time("console: load, to pictures", async () => {
      await page.goto(`${rig.url}/#token=${rig.token}`);
      await until(PICTURE);
    });
  });
  await repeat(3, async () => {
    const first = await page.getAttribute(".tile", "aria-label");
    await rig.time("console: next page, to pictures", async () => {
      await page.keyboard.press("PageDown");
      await until(`${PICTURE}:first-child:not([aria-label="${first}"])`);
    });
  });
  await repeat(5, async (turn) => {
    await rig.time("console: key, to the take's answer", async () => {
      await page.keyboard.press(`Shift+Digit${1 + (turn % 2)}`);
      await until("#log li[data-result=ack]", turn + 1);
    });
    await sleep(40 * rig.random());
  });
  rig.note("console: longest freeze of the gallery", await longestFreeze());
  await rig.time("console: engineer's page", async () => {
    await page.click("a[href='#engineer']");
    await until("#clocks tr", rig.roles.size + 1);
  });
  rig.note("console: longest freeze of the engineer's page", await longestFreeze());
  assert.equal(await page.locator("#as-run tr").count(), 51);
  await browser.close();
}
