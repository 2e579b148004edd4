// A take that is held up for longer than its patience never airs, whichever way it comes in.
import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import https from "node:https";
import net from "node:net";
import { json } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocket } from "ws";
import { eventually, PROGRAM, Show } from "./show.js";
import { framed } from "./swp08.js";

const PATIENCE_MS = 3000;
const HELD_MS = PATIENCE_MS + 500;
const TAKE = { changes: { "world/out1": ["v1/cam2"] }, patience_ms: PATIENCE_MS };

for (const scheme of ["http", "https"]) {
  describe(`takes over ${scheme}`, () => {
    const show = new Show();
    const url = `${scheme}://${show.ip}:8080`;
    const library = scheme === "http" ? http : https;
    /** @type {{ca?: Buffer, headers?: Record<string, string>}} */
    const access = {};

    /** @param {http.Agent | false} agent False for a connection of its own. @returns {Promise<any>} */
    async function post(agent) {
      const request = library.request(`${url}/v1/takes`, { ...access, method: "POST", agent });
      return json((await once(request.end(JSON.stringify(TAKE)), "response"))[0]);
    }
    /** @param {WebSocket} socket */
    async function send(socket) {
      socket.send(JSON.stringify({ type: "take", ...TAKE }));
      return JSON.parse((await once(socket, "message"))[0]);
    }
    /** @param {string} desk @returns {Promise<any>} */
    function type(desk) {
      const words = `take world/out1 v1/cam2 --json --patience-ms ${PATIENCE_MS} --desk ${desk} --ca-file desk.pem`;
      const options = { cwd: show.folder, env: { ...process.env, FRAMELOCK_TOKEN: show.token } };
      return new Promise((resolve) =>
        execFile(PROGRAM, words.split(" "), options, (_, said, error) =>
          resolve(said ? JSON.parse(said) : error),
        ),
      );
    }

    before(async () => {
      const words = `req -x509 -newkey ed25519 -noenc -subj /CN=desk -addext subjectAltName=IP:${show.ip}`;
      execFileSync("openssl", `${words} -keyout desk.key -out desk.pem`.split(" "), {
        cwd: show.folder,
        stdio: "pipe",
      });
      const tls = scheme === "https" ? 'certificate = "desk.pem"\nprivate_key = "desk.key"' : "";
      show.write({ desk: `swp08 = { listen = "${show.ip}:2008", accept = "${show.ip}" }\n${tls}` });
      access.ca = fs.readFileSync(`${show.folder}/desk.pem`);
      access.headers = { authorization: `Bearer ${show.token}` };
      for (const name of show.roles.keys()) show.start(name);
      await eventually(async () => (await type(url)).result === "ack");
    });
    after(() => show.down());

    test("are refused if they waited for a stopped desk, and obeyed on the same connections after it", async (context) => {
      const agent = new library.Agent({ keepAlive: true });
      const socket = new WebSocket(`${url}/v1/commands`, access);
      const openPanel = () =>
        net.connect({ host: show.ip, port: 2008, localAddress: show.ip, noDelay: true });
      const panels = [openPanel()];
      context.after(() => (agent.destroy(), socket.terminate(), panels.forEach((panel) => panel.destroy())));
      await once(socket, "message");
      const everyWay = () => Promise.all([post(false), post(agent), send(socket), type(url)]);
      const allObeyed = async () =>
        assert.deepEqual(
          (await everyWay()).map(({ result }) => result),
          Array(4).fill("ack"),
        );
      await allObeyed();
      const count = (result = "") => show.metric("london/desk", `answers_total{result="${result}"`);
      const [acks, refusals] = [await count("ack"), await count("refused")];

      show.signal("london/desk", "SIGSTOP");
      await sleep(200);
      panels.push(openPanel());
      for (const panel of panels) panel.write(framed(0x02, 0, 0, 1, 2), "hex");
      const answers = everyWay();
      // Time for the command line to start. Then a keep-alive, which would renew the kernel's stamp.
      await sleep(2000 + HELD_MS);
      for (const panel of panels) panel.write(framed(0), "hex");
      show.signal("london/desk", "SIGCONT");
      for (const { result, reason } of await answers)
        assert.match(`${result}: ${reason}`, /^refused: too late/);
      await eventually(async () => (await count("ack")) + (await count("refused")) === acks + refusals + 6);
      assert.equal(await count("ack"), acks);

      // Time for which a connection is only idle is not held against it.
      await sleep(HELD_MS);
      await allObeyed();
    });

    test("are obeyed if they reached a stopped desk only in its last moment", async (context) => {
      const socket = new WebSocket(`${url}/v1/commands`, access);
      context.after(() => socket.terminate());
      await once(socket, "message");
      show.signal("london/desk", "SIGSTOP");
      await sleep(HELD_MS);
      const answer = send(socket);
      await sleep(50);
      show.signal("london/desk", "SIGCONT");
      assert.equal((await answer).result, "ack");
    });

    test("on a socket are dated from their first bytes", async (context) => {
      let holds = false;
      const relay = net.createServer((near) => {
        const far = net.connect(8080, show.ip).on("error", () => {});
        far.pipe(near).on("error", () => {});
        near.on("data", async (bytes) => {
          const cut = holds ? bytes.length - 1000 : bytes.length;
          holds = false;
          near.pause();
          far.write(bytes.subarray(0, cut));
          if (cut < bytes.length) await sleep(HELD_MS);
          far.write(bytes.subarray(cut));
          near.resume();
        });
      });
      await once(relay.listen(8082, show.ip), "listening");
      const socket = new WebSocket(`${scheme}://${show.ip}:8082/v1/commands`, access);
      context.after(() => (socket.terminate(), relay.close()));
      await once(socket, "message");
      holds = true;
      // Longer than a TLS record, of which nothing can be read until it is whole.
      socket.send(JSON.stringify({ type: "take", ...TAKE }) + " ".repeat(20_000));
      assert.match(JSON.parse((await once(socket, "message"))[0]).reason, /^too late/);
    });

    test("keep their sender's order across connections that waited for a stopped desk", async (context) => {
      if (scheme === "https") return context.skip("a handshake holds a request back until the desk wakes");
      const agent = new library.Agent({ keepAlive: true });
      context.after(() => agent.destroy());
      const asked = library.get(`${url}/v1/clock`, { ...access, agent });
      const { frame } = /** @type {any} */ (await json((await once(asked, "response"))[0]));
      show.signal("london/desk", "SIGSTOP");
      const answers = [];
      for (const [at, way] of /** @type {const} */ ([false, agent]).entries()) {
        const request = library.request(`${url}/v1/takes`, { ...access, method: "POST", agent: way });
        request.end(JSON.stringify({ ...TAKE, pressed_frame: frame + 10 * at }));
        answers.push(once(request, "response").then(([response]) => json(response)));
        await sleep(250);
      }
      show.signal("london/desk", "SIGCONT");
      const [older, newer] = /** @type {any[]} */ (await Promise.all(answers));
      assert.equal(newer.result, "ack");
      if (older.result === "ack") assert.ok(older.frame < newer.frame, JSON.stringify([older, newer]));
      else assert.match(older.reason, /^a later command/);
    });

    test("are not the only commands that expire", { skip: scheme !== "http" }, async () => {
      const pressed_ms = (await show.call("/v1/clock")).body.ms - HELD_MS;
      const commands = {
        "/v1/locks": { output: "world/out1", locked: false },
        "/v1/previews": { changes: TAKE.changes },
        "/v1/takes": { changes: TAKE.changes, not_before: Math.floor(pressed_ms / 20) + 90_000 },
      };
      let sequence = 0;
      for (const [path, fields] of Object.entries(commands)) {
        const body = { ...fields, pressed_ms, sender: "held" };
        assert.match((await show.call(path, { ...body, sequence: ++sequence })).body.reason, /^too late/);
        const patient = { ...body, sequence: ++sequence, patience_ms: 20_000 };
        assert.equal((await show.call(path, patient)).body.result, "ack");
      }
    });

    test("from the command line are unknown if their answer is lost", async (context) => {
      const relay = net.createServer((near) => {
        const far = net.connect(8080, show.ip).on("error", () => {});
        near.pipe(far);
        near.on("error", () => {});
        far.on("data", async (bytes) => {
          far.pause();
          if ((await acks()) > before) return near.destroy();
          near.write(bytes);
          far.resume();
        });
      });
      const acks = () => show.metric("london/desk", `answers_total{result="ack"`);
      const before = await acks();
      await once(relay.listen(8083, show.ip), "listening");
      context.after(() => relay.close());
      assert.equal((await type(`${scheme}://${show.ip}:8083`)).result, "unknown");
    });

    test("from the command line are refused if the network held them up", async (context) => {
      const relay = net.createServer(async (near) => {
        await sleep(HELD_MS);
        near
          .pipe(net.connect(8080, show.ip))
          .pipe(near)
          .on("error", () => {});
      });
      await once(relay.listen(8081, show.ip), "listening");
      context.after(() => relay.close());
      assert.match((await type(`${scheme}://${show.ip}:8081`)).reason, /^too late/);
    });
  });
}
