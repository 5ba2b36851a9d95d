// The memory of a Node process, and the lock of its directory.

import assert from "node:assert/strict";
import fs from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { pathToFileURL } from "node:url";

import { PACKAGE_DIRECTORY, startNodeApp } from "./support/apps.js";
import { createDevice, openDevice } from "./support/group.js";
import { createDirectory, TEST_OPTIONS } from "./support/relay.js";

const MIB = 1 << 20;

/** @param {import("./support/apps.js").App} app */
function readPeakBytes(app) {
  return app.run(() => process.resourceUsage().maxRSS * 1024);
}

describe("Node's memory", { concurrency: 4 }, () => {
  test("refuses oversized blobs without a copy", TEST_OPTIONS, async (context) => {
    const app = await createDevice(context, startNodeApp);
    const initialBytes = await readPeakBytes(app);
    const kinds = await app.run(({ client }) => {
      const [data, part] = [new Uint8Array(2 ** 31), new Uint8Array(16 << 20)];
      const calls = [
        client.send(data),
        client.sendBatch([{ data }]),
        client.sendPacked(Array(100).fill(part)),
        client.unpackBlob(data),
        client.sendBatch(Array(100).fill({ data: part })),
      ];
      return Promise.all(calls.map((call) => call.then(String, ({ kind }) => kind)));
    });
    assert.deepEqual(kinds, [...Array(4).fill("blobTooLarge"), "other"]);
    assert.ok((await readPeakBytes(app)) - initialBytes < 100 * MIB);
    assert.equal(await app.run(async ({ client }) => (await client.send("note")).seq), 1);
  });

  test("refuses a pack of a million empty items", TEST_OPTIONS, async (context) => {
    const app = await createDevice(context, startNodeApp);
    const kind = await app.run(({ client }) => {
      const data = new Uint8Array(1 << 20);
      data.set([0xff, 0x53, 0x50, 0x4b, 0x01]);
      return client.unpackBlob(data).then(
        ({ length }) => length,
        ({ kind }) => kind,
      );
    });
    assert.equal(kind, "invalidArgument");
  });

  for (const isBatch of [false, true]) {
    test(`sends 144 MiB at once with 128 MiB in the module, isBatch=${isBatch}`, TEST_OPTIONS, async (context) => {
      const app = await createDevice(context, (context, directory) =>
        startNodeApp(context, directory, { execArgv: ["--wasm-max-mem-pages=2048"] }),
      );
      const seqs = await app.run(async ({ client }, isBatch) => {
        const blobs = Array(36).fill({ data: new Uint8Array(4 << 20) });
        const receipts = await (isBatch
          ? client.sendBatch(blobs)
          : Promise.all(blobs.map(({ data }) => client.send(data))));
        return receipts.map(({ seq }) => seq);
      }, isBatch);
      assert.deepEqual(
        seqs,
        Array.from({ length: 36 }, (_, index) => index + 1),
      );
    });
  }

  test("refuses further calls while 1 GiB is unfinished", TEST_OPTIONS, async (context) => {
    const app = await createDevice(context, startNodeApp);
    const results = await app.run(async ({ client }) => {
      const data = new Uint8Array(16 << 20);
      const calls = Array.from({ length: 64 }, () =>
        client.unpackBlob(data).catch(({ kind, isRetryable }) => `${kind} ${isRetryable}`),
      );
      return [...(await Promise.all(calls)), (await client.send(data)).seq];
    });
    assert.deepEqual(results, [...Array(63).fill("invalidArgument false"), "other true", 1]);
  });
});

describe("Node's lock", () => {
  test("needs no temporary directory", TEST_OPTIONS, async (context) => {
    const longPath = join(createDirectory(), "t".repeat(100));
    fs.mkdirSync(longPath);
    for (const TMPDIR of [longPath, join(longPath, "absent")]) {
      const app = await createDevice(context, (context, directory) =>
        startNodeApp(context, directory, { env: { ...process.env, TMPDIR } }),
      );
      assert.equal(await openDevice(app), "storageLocked");
    }
  });

  test("leaves a socket that another user can find dead", TEST_OPTIONS, async (context) => {
    const app = await createDevice(context, startNodeApp);
    await app.kill();
    const [name = ""] = fs.readdirSync(app.location).filter((name) => name.startsWith("device.lock-"));
    assert.equal(fs.statSync(join(app.location, name)).mode & 0o222, 0o222);
  });

  test("keeps the socket of another machine only on a shared file system", async (context) => {
    const { lockDirectory } = await import(pathToFileURL(join(PACKAGE_DIRECTORY, "dist/node/lock.js")).href);
    const directory = createDirectory();
    // Like another kernel's socket, a regular file refuses connections.
    const foreignPath = join(directory, `device.lock-${"1".repeat(16)}-${"2".repeat(16)}`);
    fs.writeFileSync(foreignPath, "");
    const [nfsType, ext4Type] = [0x6969, 0xef53];
    const statfs = context.mock.method(fs, "statfsSync", () => ({ type: nfsType }));

    await assert.rejects(lockDirectory(directory), { kind: "storageLocked", message: /another machine/ });
    assert.equal(fs.readdirSync(directory).length, 1);
    statfs.mock.mockImplementation(() => ({ type: ext4Type }));
    await (await lockDirectory(directory))();
    assert.deepEqual(fs.readdirSync(directory), []);
  });
});
