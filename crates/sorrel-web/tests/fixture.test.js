// Opens what the package of release 0.4.0 has left in Node and in Chromium at a kill. docs/formats.md has the rules.

import assert from "node:assert/strict";
import { cpSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { startBrowserApp, startNodeApp } from "./support/apps.js";
import { openDevice } from "./support/group.js";
import { createDirectory, TEST_OPTIONS } from "./support/relay.js";

const FIXTURE_DIRECTORY = fileURLToPath(new URL("../../../fixtures/web-database/v1", import.meta.url));

/** The first of each is in the database, and the second only in its write-ahead log. */
const RECEIVED_TEXTS = ["received 0", "received 1"];
const OWN_TEXTS = ["own 0", "own 1"];

/** @param {string[]} names */
function readFixture(...names) {
  return readFileSync(join(FIXTURE_DIRECTORY, ...names));
}

/**
 * @param {import("./support/apps.js").App} app
 * @param {string} platform
 */
async function checkDevice(app, platform) {
  // The second opening finds the upgraded database.
  for (const nextSeq of [3, 4]) {
    assert.equal(await openDevice(app, { isOnline: false }), String(readFixture(platform, "device-id.txt")));
    const contents = await app.run(async ({ client }) => {
      const decodeText = (/** @type {any} */ { data }) => new TextDecoder().decode(data);
      const { seq, isRepeat } = await client.send("own 1", { key: "own 1" });
      const contents = {
        receivedTexts: (await client.readInbox()).map(({ content }) => decodeText(content)),
        ownTexts: (await client.readOwnBlobs()).slice(0, 2).map(decodeText),
        memberCount: (await client.getStatus()).members.length,
        repeatedSeq: isRepeat && seq,
        nextSeq: (await client.send("later")).seq,
      };
      await client.close();
      return contents;
    });
    const expectedTexts = { receivedTexts: RECEIVED_TEXTS, ownTexts: OWN_TEXTS };
    assert.deepEqual(contents, { ...expectedTexts, memberCount: 2, repeatedSeq: 2, nextSeq });
  }
}

test("Node opens a directory of release 0.4.0", TEST_OPTIONS, async (context) => {
  const app = await startNodeApp(context, createDirectory());
  cpSync(join(FIXTURE_DIRECTORY, "node"), app.location, { recursive: true });
  await checkDevice(app, "node");
});

test("Chromium opens the files and the key record of release 0.4.0", TEST_OPTIONS, async (context) => {
  const app = await startBrowserApp(context, createDirectory());
  const files = ["device.db", "device.db-wal"].map((name) => ({
    name,
    data: new Uint8Array(readFixture("browser", name)),
  }));
  // A key that cannot be exported has no form in a file, so the record was written with one that can.
  const record = JSON.parse(String(readFixture("browser", "record.json")));
  await app.run(
    async (_, { files, record }) => {
      const root = await navigator.storage.getDirectory();
      const directory = await root.getDirectoryHandle("sorrel-notes", { create: true });
      for (const { name, data } of files) {
        const stream = await (await directory.getFileHandle(name, { create: true })).createWritable();
        await stream.write(data);
        await stream.close();
      }
      const { wrappingKey: key, nonce, ciphertext } = record.wrappedKey;
      const wrappingKey = await crypto.subtle.importKey("jwk", key, "AES-GCM", false, key.key_ops);
      const wrappedKey = { wrappingKey, nonce: new Uint8Array(nonce), ciphertext: new Uint8Array(ciphertext).buffer };
      const request = indexedDB.open("sorrel/notes", 1);
      request.onupgradeneeded = () =>
        request.result.createObjectStore("device").put({ ...record, wrappedKey }, "record");
      await new Promise((resolve) => request.addEventListener("success", resolve));
      request.result.close();
    },
    { files, record },
  );
  await checkDevice(app, "browser");
});
