import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

/** Headless Chromium from PATH, with none of its own traffic. */
export function launchBrowser() {
  return chromium.launch({
    executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-quic", "--disable-background-networking", "--disable-component-update"],
  });
}
