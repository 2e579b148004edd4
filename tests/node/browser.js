import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

/** @import {Page} from "playwright-core" */

/** Headless Chromium from PATH, with none of its own traffic. */
export function launchBrowser() {
  return chromium.launch({
    executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-quic", "--disable-background-networking", "--disable-component-update"],
  });
}

/** One tab of the console, with the commands that it has sent and the errors that it has met. */
export class Tab {
  /** @type {any[]} */
  sent = [];
  /** @type {string[]} */
  errors = [];

  /** @param {Page} page */
  constructor(page) {
    this.page = page;
    page.on("pageerror", (error) => this.errors.push(error.message));
    page.on("websocket", (socket) =>
      socket.on("framesent", ({ payload }) => {
        const message = JSON.parse(String(payload));
        if (message.type !== "got") this.sent.push(message); // One of those answers each picture.
      }),
    );
  }

  /** @param {string} url */
  async open(url) {
    await this.page.goto(url);
    return this.ready();
  }

  async reload() {
    await this.page.reload();
    return this.ready();
  }

  async ready() {
    await this.page.waitForSelector("[data-state=live] #outputs [aria-current=true]");
    return this;
  }

  /** @param {string[]} keys */
  async press(...keys) {
    for (const key of keys) await this.page.keyboard.press(key);
  }

  /** @param {string} selector @param {string | RegExp} hasText */
  says(selector, hasText) {
    return this.page.locator(selector, { hasText }).first().waitFor();
  }

  /** @param {string} output */
  row(output) {
    return this.page.locator(`#outputs li[aria-label="${output}"]`);
  }

  /** What each take so far has asked for. */
  async takes() {
    // The browser reports what a page has sent before it reports what the page did later.
    await this.page.evaluate(() => new Promise(requestAnimationFrame));
    return this.sent.filter(({ type }) => type === "take").map(({ changes }) => changes);
  }
}
