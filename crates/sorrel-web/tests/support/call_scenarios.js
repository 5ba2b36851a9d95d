// The order, the limits and the arguments of calls, which are the same in a browser and in Node.

import assert from "node:assert/strict";
import { test } from "node:test";

import { createDevice, openDevice } from "./group.js";
import { TEST_OPTIONS } from "./relay.js";

/** @param {import("./apps.js").AppStarter} startApp */
export function defineCallScenarios(startApp) {
  test("numbers blobs in the order of unawaited calls", TEST_OPTIONS, async (context) => {
    const app = await createDevice(context, startApp);
    const seqs = await app.run(async ({ client }) => {
      const photo = new Uint8Array(6 << 20);
      const sendPhotos = () => Array.from({ length: 4 }, () => client.send(photo));
      const calls = [
        client.sendBatch(Array.from({ length: 3000 }, (_, index) => ({ data: `note ${index}` }))),
        client.send("after the notes"),
        client.sendBatch(Array.from({ length: 7 }, () => ({ data: photo }))),
        client.send("after the batch"),
        ...sendPhotos(),
        client.sendPacked(["caption"]),
        ...sendPhotos(),
        client.send(""),
      ];
      return (await Promise.all(calls)).flat().map(({ seq }) => seq);
    });
    assert.equal(seqs.length, 3019);
    assert.equal(
      seqs.findIndex((seq, index) => seq !== index + 1),
      -1,
    );
  });

  test("commits the earlier sends at close, and refuses later ones", TEST_OPTIONS, async (context) => {
    const app = await createDevice(context, startApp);
    const results = await app.run(async ({ client }) => {
      const calls = [
        ...Array.from({ length: 8 }, () => client.send(new Uint8Array(6 << 20))),
        client.sendBatch(Array.from({ length: 5000 }, (_, index) => ({ data: `note ${index}` }))),
        client.flush(),
        client.close(),
        client.send("late"),
      ];
      return (await Promise.allSettled(calls)).map((result) =>
        result.status === "rejected" ? result.reason.kind : "ok",
      );
    });
    assert.deepEqual(results, [...Array(9).fill("ok"), "closed", "ok", "closed"]);
    await openDevice(app);
    assert.equal(await app.run(async ({ client }) => (await client.getStatus()).ownBlobCount), 5008);
  });

  test("refuses arguments that it would drop or change, and sends nothing", TEST_OPTIONS, async (context) => {
    const app = await createDevice(context, startApp);
    const results = await app.run((/** @type {any} */ { client }) => {
      const photos = Array.from({ length: 3 }, () => ({ data: new Uint8Array(16 << 20) }));
      const calls = [
        client.send("a", "note-1"),
        client.sendPacked(["a"], ["note-1"]),
        client.flush(5),
        client.send("a", { key: "\ud83d" }),
        client.send("\ud83d"),
        client.send(new ArrayBuffer(1)),
        client.send("a", { idempotencyKey: "note-1" }),
        client.sendBatch([{ data: "a" }, { data: "b", retain: true }]),
        client.sendBatch([...photos, { data: "a", key: "k".repeat(5000) }]),
        client.leaveGroup({ force: true }),
        client.send("a", { key: "\ufffd \ud83d\ude00" }),
        client.send("a", null),
      ];
      const getSeq = (/** @type {any} */ receipt) => receipt?.seq;
      return Promise.all(calls.map((call) => call.then(getSeq, (/** @type {any} */ error) => error.kind)));
    });
    assert.deepEqual(results, [...Array(10).fill("invalidArgument"), 1, 2]);
    assert.equal(await openDevice(app, /** @type {any} */ ({ online: false })), "invalidArgument");
  });
}
