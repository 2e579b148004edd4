import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { json } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";
import { promisify } from "node:util";
import { eventually, PROGRAM, Show } from "./show.js";

const show = new Show();
const PATIENT = ["--patience-ms", "20000"];

/** @param {string[]} words @param {number} status @param {RegExp} message */
function assertFails(words, status, message) {
  const result = show.run(...words);
  assert.match(result.stdout + result.stderr, message);
  assert.equal(result.status, status);
}

describe("the command line", () => {
  before(() => {
    const productions = `[[production]]\nname = "São Paulo"\noutputs = 2\nlayers = 2
      salvo = { name = "Half time", cuts = { output = ["out1", "out2"], camera = ["v1/cam3", "keep"] } }`;
    return show.write({ productions }).up();
  });
  after(() => show.down());

  test("takes a salvo of layers, which status and as-run then show", async () => {
    const said = show.succeed(
      "take",
      "São Paulo/out1",
      "v1/cam4+v1/cam1",
      "São Paulo/out2",
      "v1/cam2+v1/cam2",
      ...PATIENT,
    );
    const [, frame, timecode] =
      /^cut on frame (\d+) at (\d\d:\d\d:\d\d:\d\d)$/.exec(said) ?? assert.fail(said);
    await eventually(() => /São Paulo\/out1 +live +v1\/cam4\+v1\/cam1/.test(show.succeed("status")));
    const row = new RegExp(`^${frame},.*,${timecode},"São Paulo/out2","v1/cam2\\+v1/cam2","engineer"`, "m");
    assert.match(show.succeed("as-run", "--production", "São Paulo"), row);
    assert.match(show.succeed("status"), /london\/r2 +router +up +locked.*EACH PATH.* ms /s);
  });

  test("books, cancels, previews and locks", async () => {
    const { frame } = JSON.parse(show.succeed("status", "--json"));
    const said = show.succeed("take", "São Paulo/out1", "v1/cam1+v1/cam1", "--frame", String(frame + 90_000));
    const booking = said.split("\nbooking ")[1].split(" ");
    assert.equal(show.succeed("cancel", "São Paulo", ...booking), "cancelled");
    assertFails(["cancel", "São Paulo", ...booking], 1, /^refused: /);
    assert.equal(show.succeed("preview", "São Paulo/out1", "v1/cam3+v1/cam2"), "on preview");
    assert.equal(show.succeed("lock", "São Paulo/out1"), "locked");
    await eventually(() => /v1\/cam3\+v1\/cam2 +engineer/.test(show.succeed("status")));
    show.succeed("preview", "São Paulo/out1", "none");
    assert.equal(show.succeed("unlock", "São Paulo/out1"), "unlocked");
    await eventually(() => /out1 +live +\S+ +- +-/.test(show.succeed("status")));
  });

  test("obeys nothing that has an empty word, as from an unset variable", () => {
    assertFails(
      ["take", "São Paulo/out1", "v1/cam1+v1/cam1", "--not-before", ""],
      2,
      /--not-before: .*empty/,
    );
    assertFails(["as-run", "--operator", ""], 2, /--operator: .*empty/);
    assertFails(["incidents", "--since", ""], 2, /--since: .*empty/);
  });

  test("shows a preview of one layer", async () => {
    show.succeed("preview", "São Paulo/out2", "keep+v1/cam4");
    await eventually(() => /out2 +live +\S+ +-\+v1\/cam4/.test(show.succeed("status")));
  });

  test("takes what is on preview, and says so if nothing is", async () => {
    show.succeed("take", "--preview", "São Paulo/out2", ...PATIENT);
    await eventually(() => /out2 +live +v1\/cam2\+v1\/cam4/.test(show.succeed("status")));
    assertFails(["take", "--preview", "São Paulo/out1", "São Paulo/out2"], 1, /nothing on preview/);
    assertFails(["take", "São Paulo/out2", "none"], 2, /needs 2 camera/);
  });

  test("books a named salvo by timecode, and cancels it by that", async () => {
    const [date, time] = new Date(Date.now() + 86_400_000).toISOString().split(/[T.]/);
    const moment = ["--at", `${time}:07`, "--date", date];
    const said = show.succeed("take", "--salvo", "São Paulo/Half time", ...moment);
    assert.match(said, new RegExp(`^cut on frame \\d+ at ${date} ${time}:07 UTC\nbooking `));
    assert.equal(show.succeed("cancel", "São Paulo/out2", ...moment), "cancelled");
    assertFails(["cancel", "São Paulo", ...moment], 1, /no such booking/);
    assertFails(["cancel", "São Paulo"], 2, /--at/);
    assertFails(["take", "--salvo", "Half time"], 2, /no salvo "Half time"/);
  });

  test("reads a token file as Windows writes it, and names one that holds something else", () => {
    const words = ["lock", "São Paulo/out2", "--token-file", "mine.token"];
    for (const encoding of /** @type {const} */ (["utf8", "utf16le"])) {
      fs.writeFileSync(`${show.folder}/mine.token`, `\ufeff${show.token}\r\n`, encoding);
      assert.equal(show.succeed(...words), "locked");
    }
    fs.writeFileSync(`${show.folder}/mine.token`, `token: ${show.token}`);
    assertFails(words, 2, /mine.token: it must hold a token, and nothing else/);
  });

  test("leaves an alarm's start and end in its node's log", async () => {
    /** @param {RegExp} line */
    const logs = (line) => eventually(() => line.test(fs.readFileSync(`${show.folder}/log`, "utf8")));
    await show.stop("london/r3");
    await logs(/\[london\/desk\].* alarm peer_down starts for london\/r3: london\/r3 does not answer/);
    show.start("london/r3");
    await logs(/\[london\/desk\].* alarm peer_down ends for london\/r3, after \d+ s/);
  });

  test("says why a take is refused, or cannot be sent", () => {
    assertFails(["take", "São Paulo/out1", "v1/cam1+v1/cam1", "--frame", "5"], 1, /^refused: \w/);
    assertFails(["take", "São Paulo/out1", "v1/cam9+v1/cam1"], 2, /the show has no camera "v1\/cam9"/);
    assertFails(["take", "São Paulo/out1", "v1/cam1"], 2, /needs 2 camera/);
    assertFails(["take", "São Paulo/out1"], 2, /a camera must follow it/);
    assertFails(["status", "--desk", `http://${show.ip}:8081`], 2, /8081: Connection refused/);
    assertFails(["status", "--desk", "ftp://desk"], 2, /is not an address such as/);
  });

  test(
    "leaves the token file to the desk's user, when root changes it",
    { skip: process.getuid?.() !== 0 },
    () => {
      const file = `${show.folder}/secrets/tokens.json`;
      fs.chownSync(file, 4242, 0);
      show.addToken("temporary", "--view-only");
      show.succeed("token", "withdraw", "temporary");
      assert.deepEqual([fs.statSync(file).uid, fs.statSync(file).mode & 0o777], [4242, 0o600]);
    },
  );

  test("adds, lists and withdraws tokens", () => {
    show.addToken("Zoë", "--view-only");
    assertFails(["token", "add", "Zoë", "-p", "*"], 2, /has a token already/);
    assertFails(["token", "add", "a/b", "-p", "*"], 2, /no slash/);
    assertFails(["token", "add", "ben", "-p", "nowhere"], 2, /no production "nowhere"/);
    for (const name of ["fallback", "Fallback ", "panel 10.0.5.20"])
      assertFails(["token", "add", name, "-p", "*"], 2, /is how the as-run log names/);
    assertFails(["token", "add", "ben"], 2, /--production/);
    assert.match(show.succeed("token", "list"), /^Zoë +view only\nengineer +cuts \* \(supervisor\)$/);
    show.succeed("token", "withdraw", "Zoë");
    assertFails(["token", "withdraw", "Zoë"], 2, /has no token/);
  });
});

test("the command line dates its press by the desk's clock, less its wait for that", async (context) => {
  let pressed = 0;
  const desk = http.createServer(async (request, response) => {
    if (request.method === "POST") pressed = /** @type {any} */ (await json(request)).pressed_ms;
    else await new Promise((resolve) => setTimeout(resolve, 210));
    response.end(JSON.stringify({ frame: 1000, ms: 1_000_900 }));
  });
  await once(desk.listen(8084, show.ip), "listening");
  context.after(() => desk.close());
  const words = ["take", "p/out1", "v1/cam2", "--desk", `http://${show.ip}:8084`];
  const began = Date.now();
  await promisify(execFile)(PROGRAM, words, { env: { ...process.env, FRAMELOCK_TOKEN: "any" } });
  assert.ok(pressed <= 1_000_700 && pressed > 1_000_900 - (Date.now() - began) - 1, String(pressed));
});
