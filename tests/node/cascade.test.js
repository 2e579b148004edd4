// An output as another production's source, from the reload that adds it to the one that removes it.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { eventually, Show } from "./show.js";

const VENUES = { v1: "cameras = 2", wembley: "cameras = 2" };

describe("a cascade", () => {
  const show = new Show();
  let nina = "";

  /** @param {string[]} cascade */
  const write = (cascade) =>
    show.write({
      venues: VENUES,
      productions:
        `[[production]]\nname = "world"\noutputs = 2\nvenues = ["wembley"]\n` +
        `[[production]]\nname = "es"\noutputs = 1\nvenues = ["v1"]\ndelay_ms = 400\n` +
        `cascade = ${JSON.stringify(cascade)}`,
    });
  /** @param {string[]} cascade */
  const reload = (cascade) => {
    write(cascade);
    for (const name of show.roles.keys()) show.signal(name, "SIGHUP");
  };
  const cameras = async () =>
    (await show.call("/v1/show", undefined, nina)).body.cameras.map((/** @type {any} */ { name }) => name);

  before(async () => {
    await write([]).up();
    nina = await show.admit("nina", "-p", "es");
  });
  after(() => show.down());

  test("is added by a reload, and can be taken and logged", async () => {
    reload(["world/out1"]);
    await eventually(async () => (await cameras()).includes("world/out1"));
    await eventually(async () => (await show.take("es/out1", ["world/out1"])).result === "ack");
    await eventually(async () => (await show.metric("london/receiver", "streams_sent")) === 1);
    await eventually(async () =>
      /es\/out1/.test((await show.call("/v1/as-run.csv?camera=world/out1", undefined, nina)).body),
    );
  });

  test("is all that a token downstream sees of its production", async () => {
    assert.deepEqual(await cameras(), ["v1/cam1", "v1/cam2", "world/out1"]);
    for (const route of ["show", "outputs", "status", "as-run"]) {
      const { body } = await show.call(`/v1/${route}`, undefined, nina);
      assert.doesNotMatch(JSON.stringify(body), /wembley|world(?!\/out1)/, route);
    }
    assert.equal(
      (await show.call("/v1/takes", { changes: { "world/out1": ["wembley/cam2"] } }, nina)).status,
      403,
    );
  });

  test("may be watched downstream, but its output may not be metered", async () => {
    const { send, instants, events } = await show.open("/v1/commands", nina);
    send({ type: "watch", cameras: ["world/out1"] });
    await eventually(() => instants.some(({ header }) => header.tiles[0].bytes > 0));
    send({ type: "meters", outputs: ["world/out1"] });
    await eventually(() => events.some(({ error }) => /world\/out1/.test(error ?? "")));
  });

  test("has the tile of the camera that it shows", async () => {
    const { send, instants } = await show.open("/v1/commands");
    send({ type: "watch", cameras: ["world/out1", "wembley/cam1", "wembley/cam2"] });
    for (const camera of [2, 1]) {
      const { frame } = await show.take("world/out1", [`wembley/cam${camera}`]);
      await eventually(() =>
        instants.some(({ header, jpegs }) => {
          const [feed, first, second] = header.tiles.map((/** @type {any} */ tile) => tile.bytes);
          const own = camera === 1 ? jpegs.subarray(feed, feed + first) : jpegs.subarray(-second);
          return header.frame >= frame && feed > 0 && own.equals(jpegs.subarray(0, feed));
        }),
      );
    }
  });

  test("is removed by a reload only when it is off air", async () => {
    reload([]);
    await eventually(async () =>
      /world\/out1 is on air on es\/out1/.test(JSON.stringify((await show.call("/v1/status")).body)),
    );
    await show.take("es/out1", ["v1/cam1"]);
    await eventually(async () => (await show.metric("london/receiver", "streams_sent")) === 0);
    reload([]);
    await eventually(async () => !(await cameras()).includes("world/out1"));
  });
});
