// Each way in which the desk turns a client away. After each, the show is as it was.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import { after, before, describe, test } from "node:test";
import { WebSocket } from "ws";
import { eventually, Show } from "./show.js";

const show = new Show();
const TAKE = { changes: { "world/out1": ["v1/cam4"] } };

/** Makes the desk's certificate. @param {string} subject */
function certify(subject) {
  const words = `req -x509 -newkey ed25519 -noenc -subj /CN=desk -addext subjectAltName=${subject}`;
  execFileSync("openssl", `${words} -keyout desk.key -out desk.pem`.split(" "), {
    cwd: show.folder,
    stdio: "pipe",
  });
}

/** All that the desk sends before it closes the connection. @param {(socket: net.Socket) => void} speak */
async function exchange(speak) {
  const socket = net.connect(8080, show.ip);
  let reply = "";
  socket.on("data", (bytes) => (reply += bytes)).on("error", () => {});
  speak(socket);
  await new Promise((resolve) => socket.on("close", resolve));
  return reply;
}

/** @param {Record<string, string>} headers */
function post(headers, body = JSON.stringify(TAKE)) {
  const all = {
    host: `${show.ip}:8080`,
    authorization: `Bearer ${show.token}`,
    connection: "close",
    ...headers,
  };
  const lines = Object.entries(all).map(([name, value]) => `${name}: ${value}\r\n`);
  const text = `POST /v1/takes HTTP/1.1\r\n${lines.join("")}content-length: ${body.length}\r\n\r\n${body}`;
  return exchange((socket) => socket.write(text));
}

describe("a desk", () => {
  before(() => show.write().up());
  after(() => show.down());

  test("refuses a request with no token, or a wrong one", async () => {
    for (const token of ["", "fl_wrong"]) {
      assert.equal((await show.call("/v1/takes", TAKE, token)).status, 401);
      assert.equal((await show.call("/v1/status", undefined, token)).status, 401);
      await assert.rejects(show.open("/v1/events", token), /401/);
    }
  });

  test("refuses the wrong production, and a token that only views", async () => {
    for (const token of [await show.admit("nina", "-p", "news"), await show.admit("vic", "--view-only")]) {
      assert.match(
        (await show.take("world/out1", ["v1/cam4"], {}, token)).error,
        /may not cut the production world/,
      );
      assert.equal((await show.call("/v1/locks", { output: "world/out1", locked: true }, token)).status, 403);
    }
  });

  test("refuses a venue's secret as a token, and keeps no token itself", async () => {
    const secrets = `${show.folder}/secrets`;
    const bundle = fs.readdirSync(secrets).find((name) => name.startsWith("v1"));
    const [secret] = /[0-9a-f]{64}/.exec(fs.readFileSync(`${secrets}/${bundle}`, "utf8")) ?? assert.fail();
    assert.equal((await show.call("/v1/takes", TAKE, secret)).status, 401);
    const stored = fs.readFileSync(`${secrets}/tokens.json`, "utf8");
    assert.ok(!stored.includes(show.token.slice(3)));
    assert.equal((await show.call("/v1/takes", TAKE, JSON.parse(stored)[0].sha256)).status, 401);
  });

  test("gives a replayed command its first answer, and cuts once", async () => {
    const { frame } = (await show.call("/v1/outputs")).body;
    const identity = { sender: "panel", sequence: 1, pressed_frame: frame };
    const first = await show.take("news/out1", ["v1/cam2"], identity);
    const later = await show.take("news/out1", ["v1/cam3"]);
    assert.deepEqual(await show.take("news/out1", ["v1/cam2"], identity), first);
    await eventually(async () => (await show.output("news/out1")).cuts[0].frame === later.frame);
    assert.equal((await show.output("news/out1")).cuts.length, 1);
    const ancient = { sender: "panel", sequence: 2, pressed_frame: frame - 100_000 };
    assert.notEqual((await show.take("world/out1", ["v1/cam4"], ancient)).result, "ack");
  });

  test("keeps one operator from using another's sender", async () => {
    const token = await show.admit("mallory", "-p", "*");
    const theft = await show.call("/v1/takes", { ...TAKE, sender: "engineer/panel", sequence: 9 }, token);
    assert.equal(theft.status, 403);
    const own = await show.take("news/out1", ["v1/cam1"], { sender: "panel", sequence: 1 }, token);
    assert.deepEqual([own.result, own.sender], ["ack", "mallory/panel"]);
  });

  test("closes the open sockets of a token that is withdrawn on air", async () => {
    const token = await show.admit("walter", "-p", "*");
    const { socket } = await show.open("/v1/events", token);
    const other = await show.open("/v1/events");
    show.succeed("token", "withdraw", "walter");
    assert.equal(String((await once(socket, "close"))[1]), "the token has been withdrawn");
    assert.equal((await show.call("/v1/takes", TAKE, token)).status, 401);
    assert.equal(other.socket.readyState, WebSocket.OPEN);
  });

  test("ends a token when it expires, and lets its operator have a new one", async () => {
    const token = await show.admit("guest", "-p", "*", "--days", String(6 / 86_400));
    const closed = once((await show.open("/v1/events", token)).socket, "close");
    assert.match(show.succeed("token", "list"), /guest +cuts \*; until \d{4}-.* UTC/);
    assert.equal(String((await closed)[1]), "the token has expired");
    const refusal = await show.call("/v1/takes", TAKE, token);
    assert.equal(refusal.status, 401);
    assert.match(JSON.stringify(refusal.body), /it has expired/);
    assert.match(show.succeed("token", "list"), /guest +cuts \*; expired /);
    assert.equal((await show.call("/v1/show", undefined, await show.admit("guest", "-p", "*"))).status, 200);
  });

  test("is given no token whose days are not a number", () => {
    assert.match(
      show.run("token", "add", "nan", "-p", "*", "--days", "nan").stderr,
      /--days: must be a number/,
    );
    assert.doesNotMatch(show.succeed("token", "list"), /nan/);
  });

  test("keeps the old tokens, under an alarm, while their file is damaged", async () => {
    const file = `${show.folder}/secrets/tokens.json`;
    const whole = fs.readFileSync(file);
    const alarm = () => show.metric("london/desk", 'alarm{kind="tokens_unreadable"');
    fs.writeFileSync(file, whole.subarray(0, 50));
    await eventually(alarm);
    assert.equal((await show.call("/v1/show")).status, 200);
    fs.writeFileSync(file, whole);
    await eventually(async () => !(await alarm()));
  });

  test("refuses an oversized body, header or message", async () => {
    assert.match(await post({}, " ".repeat(1 << 20)), /^HTTP\/1.1 413.*the body is over 262144 bytes/s);
    assert.match(await post({ padding: "x".repeat(20_000) }), /^HTTP\/1.1 431/);
    const { socket, send } = await show.open("/v1/commands");
    send({ type: "take", ...TAKE, id: "x".repeat(300_000) });
    assert.equal((await once(socket, "close"))[0], 1009);
  });

  test("refuses a very slow request, and serves others meanwhile", async () => {
    const silent = exchange(() => {});
    const slow = exchange((socket) => {
      socket.write("POST /v1/takes HTTP/1.1\r\nslow: ");
      const drip = setInterval(() => socket.write("z"), 200);
      socket.once("data", () => clearInterval(drip));
    });
    assert.equal((await show.call("/v1/show")).status, 200);
    assert.match(await slow, /^HTTP\/1.1 408/);
    assert.equal(await silent, "");
  });

  test("refuses what is not HTTP, and paths and methods that it does not have", async () => {
    assert.match(await exchange((socket) => socket.write("\x16\x03\x01 hello\r\n\r\n")), /^HTTP\/1.1 400/);
    assert.equal((await show.call("/secrets/tokens.json")).status, 404);
    assert.equal((await show.call("/v1/takes")).status, 405);
    assert.equal((await show.call("/v1/events")).status, 426);
  });

  test("holds one operator to a rate, without touching the others", async () => {
    const { events, send } = await show.open("/v1/commands", await show.admit("fred", "--view-only"));
    await eventually(() => {
      for (let count = 0; count < 1000; ++count) send({ type: "take" });
      return events.some(({ status }) => status === 429);
    });
    assert.equal((await show.call("/v1/show")).status, 200);
    assert.ok((await show.metric("london/desk", 'desk_refusals_total{cause="too_many_requests"')) > 0);
  });

  test("holds one token to a number of sockets", async () => {
    const token = await show.admit("sam", "--view-only");
    for (let count = 0; count < 256; ++count) await show.open("/v1/commands", token);
    await assert.rejects(show.open("/v1/commands", token), /429/);
  });

  test("cannot be driven from another web site, even with a token", async () => {
    assert.match(await post({ origin: "https://other.example" }), /^HTTP\/1.1 403.*Origin/s);
    assert.match(await post({ origin: "null" }), /^HTTP\/1.1 403/);
    const rebound = { host: "other.example:8080", origin: "http://other.example:8080" };
    assert.match(await post(rebound), /^HTTP\/1.1 403.*Host/s);
    const socket = new WebSocket(`ws://${show.ip}:8080/v1/events`, ["framelock", `bearer.${show.token}`], {
      origin: "https://other.example",
    });
    await assert.rejects(once(socket, "open"), /403/);
    const { headers } = await fetch(show.url);
    assert.match(
      String(headers.get("content-security-policy")),
      /default-src 'self'.*frame-ancestors 'none'/,
    );
    assert.equal(headers.get("access-control-allow-origin"), null);
  });

  test("has let none of these change the output", async () => {
    const { cuts, locked_by: holder } = await show.output("world/out1");
    assert.deepEqual([cuts.length, cuts[0].operator, holder], [1, null, null]);
  });

  test("serves TLS, to a command line that checks its certificate", async () => {
    certify(`IP:${show.ip}`);
    await show.stop("london/desk");
    show.write({ desk: 'certificate = "desk.pem"\nprivate_key = "desk.key"' }).start("london/desk");
    await eventually(() => show.run("status").status === 0);
    const url = `https://${show.ip}:8080`;
    assert.equal(show.run("status", "--desk", url, "--ca-file", "desk.pem").status, 0);
    assert.match(show.run("status", "--desk", url).stderr, /certificate verify failed/);
    await assert.rejects(show.call("/v1/show"));

    const ca = fs.readFileSync(`${show.folder}/desk.pem`);
    const socket = new WebSocket(`${url}/v1/events`, ["framelock", `bearer.${show.token}`], {
      ca,
      origin: url,
    });
    assert.equal(JSON.parse((await once(socket, "message"))[0]).operator, "engineer");
    socket.terminate();
  });

  test("that listens at a host name is reached with a certificate for that name alone", async () => {
    certify("DNS:localhost");
    const spare = net.createServer().listen(0, "127.0.0.1");
    await once(spare, "listening");
    const { port } = /** @type {net.AddressInfo} */ (spare.address());
    await once(spare.close(), "close");
    await show.stop("london/desk");
    fs.writeFileSync(
      show.file,
      fs.readFileSync(show.file, "utf8").replace(`${show.ip}:8080`, `localhost:${port}`),
    );
    show.start("london/desk");
    await eventually(() => show.run("status").status === 0);
  });
});
