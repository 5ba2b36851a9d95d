// Opens the stored database of a killed web device. docs/formats.md has the rules.

import assert from "node:assert/strict";
import { cpSync, existsSync, mkdirSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { startBrowserApp, startNodeApp } from "./support/apps.js";
import { createGroup, joinGroup, openDevice, readTexts, sendTexts } from "./support/group.js";
import { createDirectory, TEST_OPTIONS } from "./support/relay.js";

const FIXTURE_DIRECTORY = fileURLToPath(new URL("../../../fixtures/web-database/v1", import.meta.url));
const FILE_NAMES = ["device.db", "device.db-wal"];
const STORAGE_KEY = new Uint8Array(32).fill(7);

/** The first of each is in the database, and the second only in its write-ahead log. */
const RECEIVED_TEXTS = ["received 0", "received 1"];
const OWN_TEXTS = ["own 0", "own 1"];

/** @param {import("node:test").TestContext} context */
async function createFixture(context) {
  const { directory, manifest, phone } = await createGroup(context);
  const app = await startNodeApp(context, directory);
  const deviceId = await joinGroup(app, phone, manifest.web_url);
  for (const index of [0, 1]) {
    await app.run(({ client }) => client.close());
    await openDevice(app);
    await phone.sendBlobs(RECEIVED_TEXTS.slice(index, index + 1));
    await readTexts(app, index + 1);
    await sendTexts(app, OWN_TEXTS.slice(index, index + 1));
  }
  await app.kill();
  mkdirSync(FIXTURE_DIRECTORY, { recursive: true });
  for (const name of FILE_NAMES) cpSync(join(app.location, name), join(FIXTURE_DIRECTORY, name));
  writeFileSync(join(FIXTURE_DIRECTORY, "device-id.txt"), deviceId);
}

/** @param {import("./support/apps.js").App} app */
async function checkDevice(app) {
  const deviceId = readFileSync(join(FIXTURE_DIRECTORY, "device-id.txt"), "utf8");
  assert.equal(await openDevice(app, { isOnline: false }), deviceId);
  const contents = await app.run(async ({ client }) => {
    const decodeText = (/** @type {any} */ { data }) => new TextDecoder().decode(data);
    const { seq, isRepeat } = await client.send("own 1", { key: "own 1" });
    return {
      receivedTexts: (await client.readInbox()).map(({ content }) => decodeText(content)),
      ownTexts: (await client.readOwnBlobs()).map(decodeText),
      memberCount: (await client.getStatus()).members.length,
      repeatedSeq: isRepeat && seq,
      nextSeq: (await client.send("own 2")).seq,
    };
  });
  const expectedTexts = { receivedTexts: RECEIVED_TEXTS, ownTexts: OWN_TEXTS };
  assert.deepEqual(contents, { ...expectedTexts, memberCount: 2, repeatedSeq: 2, nextSeq: 3 });
}

test("Node opens a database of version 1", TEST_OPTIONS, async (context) => {
  if (process.env.SORREL_CREATE_FIXTURES && !existsSync(FIXTURE_DIRECTORY)) await createFixture(context);
  assert.ok(statSync(join(FIXTURE_DIRECTORY, "device.db-wal")).size > 0);
  const app = await startNodeApp(context, createDirectory());
  cpSync(FIXTURE_DIRECTORY, app.location, { recursive: true });
  await checkDevice(app);
});

test("Chromium opens that database with a key record of version 1", TEST_OPTIONS, async (context) => {
  const app = await startBrowserApp(context, createDirectory());
  const files = FILE_NAMES.map((name) => ({ name, data: new Uint8Array(readFileSync(join(FIXTURE_DIRECTORY, name))) }));
  // A `CryptoKey` has no form in a file, so these names and fields are the fixture of the record.
  await app.run(
    async (_, { files, storageKey }) => {
      const root = await navigator.storage.getDirectory();
      const directory = await root.getDirectoryHandle("sorrel-notes", { create: true });
      for (const { name, data } of files) {
        const stream = await (await directory.getFileHandle(name, { create: true })).createWritable();
        await stream.write(data);
        await stream.close();
      }
      const wrappingKey = await crypto.subtle.generateKey({ name: "AES-GCM", length: 256 }, false, [
        "encrypt",
        "decrypt",
      ]);
      const nonce = new Uint8Array(12);
      const ciphertext = await crypto.subtle.encrypt({ name: "AES-GCM", iv: nonce }, wrappingKey, storageKey);
      const record = { isCommitted: true, wrappedKey: { wrappingKey, nonce, ciphertext } };
      const request = indexedDB.open("sorrel/notes", 1);
      request.onupgradeneeded = () => request.result.createObjectStore("device").put(record, "record");
      await new Promise((resolve) => request.addEventListener("success", resolve));
      request.result.close();
    },
    { files, storageKey: STORAGE_KEY },
  );
  await checkDevice(app);
});
