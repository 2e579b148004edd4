// Loaded ahead of each test file. The runner names a test only once it has ended, so this names any that is
// taking long, for when CTest has to end the file.
import { afterEach, beforeEach } from "node:test";

const REPORT_EVERY_MS = 90_000;
/** When each test that is running began, by its name. @type {Map<string, number>} */
const running = new Map();

beforeEach((test) => void running.set(test.name, Date.now()));
afterEach((test) => void running.delete(test.name));
setInterval(() => {
  for (const [name, began] of running)
    console.error(`still in "${name}", after ${Math.round((Date.now() - began) / 1000)} s`);
  if (running.size === 0) console.error("still in a hook, or kept alive by something that a test left open");
}, REPORT_EVERY_MS).unref();
