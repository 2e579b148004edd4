// Playwright drives only its own build of Firefox, so Debian's is driven over WebDriver BiDi.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { WebSocket } from "ws";
import { eventually } from "./show.js";

/** Headless Firefox with one tab. @param {string} profile A folder, which it makes. */
export async function launchFirefox(profile) {
  fs.mkdirSync(profile);
  const words = ["--headless", "--profile", profile, "--remote-debugging-port", "0"];
  const firefox = spawn("setpriv", ["--pdeathsig", "KILL", "firefox-esr", ...words], {
    env: { ...process.env, HOME: profile },
    stdio: ["ignore", "ignore", "pipe"],
  });
  let said = "";
  firefox.stderr.on("data", (data) => (said += data));
  const socket = new WebSocket(`${await eventually(() => /ws:\S+(?=\n)/.exec(said)?.[0])}/session`);
  await once(socket, "open");
  socket.on("message", (data) => {
    const answer = JSON.parse(String(data));
    socket.emit(`answer ${answer.id}`, answer);
  });

  let id = 0;
  /** @param {string} method @param {object} params */
  const call = async (method, params) => {
    socket.send(JSON.stringify({ id: ++id, method, params }));
    const [answer] = await once(socket, `answer ${id}`);
    assert.equal(answer.type, "success", answer.message);
    return answer.result;
  };
  await call("session.new", { capabilities: {} });
  const { context } = await call("browsingContext.create", { type: "tab" });
  /** @param {string} selector */
  const find = (selector) =>
    eventually(async () => {
      const locator = { type: "css", value: selector };
      return (await call("browsingContext.locateNodes", { context, locator })).nodes[0];
    });
  /** @param {string} type @param {object[]} actions */
  const perform = (type, actions) =>
    call("input.performActions", { context, actions: [{ type, id: type, actions }] });
  return {
    /** @param {string} method @param {object} params */
    call: (method, params) => call(method, { context, ...params }),
    find,
    /** @param {string} selector */
    click: async (selector) =>
      perform("pointer", [
        { type: "pointerMove", x: 0, y: 0, origin: { type: "element", element: await find(selector) } },
        ...["pointerDown", "pointerUp"].map((type) => ({ type, button: 0 })),
      ]),
    /** @param {string} text */
    type: (text) =>
      perform(
        "key",
        [...text].flatMap((value) => ["keyDown", "keyUp"].map((type) => ({ type, value }))),
      ),
    /** For looking at the page by eye. @param {string} name */
    async photograph(name) {
      if (!process.env.SCREENSHOTS) return;
      const { data } = await call("browsingContext.captureScreenshot", { context });
      fs.writeFileSync(`${process.env.SCREENSHOTS}/${name}.png`, data, "base64");
    },
    close: () => Promise.all([once(firefox, "exit"), call("browser.close", {})]),
  };
}
