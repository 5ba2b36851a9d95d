import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { gzipSync } from "node:zlib";

import { startRelay } from "../example/local_relay.js";
import { ORIGIN, PACKAGE_DIRECTORY, startBrowser, startBrowserApp } from "./support/apps.js";
import {
  createDevice,
  createGroup,
  generateTexts,
  joinGroup,
  openDevice,
  readTexts,
  sendTexts,
} from "./support/group.js";
import { createDirectory, TEST_OPTIONS, waitUntil } from "./support/relay.js";
import { defineScenarios, hasText } from "./support/scenarios.js";

/**
 * Ages a closed device beyond the time in which IndexedDB has a copy of its files.
 * @param {import("./support/apps.js").App} tab
 */
function endMirror(tab) {
  return tab.run(async ({ Client }) => {
    const request = indexedDB.open("sorrel/notes");
    await new Promise((resolve) => request.addEventListener("success", resolve));
    request.result.transaction("device", "readwrite").objectStore("device").put({ startTimeMs: 0 }, "mirror");
    request.result.close();
    await (await Client.open("notes")).close();
  });
}

describe("Chromium", { concurrency: 4 }, () => {
  defineScenarios(startBrowserApp);

  test("the module has at most 1.5 MB with gzip", (context) => {
    const gzipBytes = gzipSync(readFileSync(join(PACKAGE_DIRECTORY, "dist/generated/sorrel_web_bg.wasm"))).length;
    context.diagnostic(`gzip_bytes=${gzipBytes}`);
    assert.ok(gzipBytes <= 1_500_000);
  });

  test("tabs share one device, and take over from a closed leader", TEST_OPTIONS, async (context) => {
    const { directory, manifest, phone } = await createGroup(context);
    const { openTab } = await startBrowser(context, directory);
    const [first, second, third] = [await openTab(), await openTab(), await openTab()];
    const webId = await joinGroup(first, phone, manifest.web_url);
    assert.equal(await openDevice(second, { storageKey: new Uint8Array(32) }), "wrongStorageKey");
    assert.deepEqual([await openDevice(second), await openDevice(third)], [webId, webId]);
    await third.run(async (app) => {
      app.pending = [];
      await app.client.subscribeEvents(({ type }) => app.pending.push(type));
    });

    const [fromWeb, fromPhone] = [generateTexts("web", 300), generateTexts("phone", 300)];
    await sendTexts(first, fromWeb.slice(0, 20));
    const reading = readTexts(third, 300);
    const receiving = phone.sendBlobs(fromPhone.slice(0, 200));
    const sending = third.run(async ({ client }, texts) => {
      for (const text of texts) await client.send(text, { key: text });
    }, fromWeb.slice(20));
    // The first leader's tab is closed, and the second leader closes its client.
    await phone.receiveBlobs(webId, 30);
    await first.page.close();
    await waitUntil(context, () => third.run(({ pending }) => pending.includes("resubscribed")));
    await second.run(({ client }) => client.close());
    await Promise.all([sending, receiving]);
    await phone.sendBlobs(fromPhone.slice(200));

    assert.deepEqual(await reading, fromPhone);
    assert.deepEqual((await phone.receiveBlobs(webId, 300)).map(String), fromWeb);
    assert.equal(await third.run(async ({ client }) => (await client.getStatus()).ownBlobCount), 300);
  });

  test("a leader in the back/forward cache stalls no tab, and works when it returns", TEST_OPTIONS, async (context) => {
    const { directory, manifest, phone } = await createGroup(context);
    const { openTab } = await startBrowser(context, directory);
    const [leader, follower] = [await openTab(), await openTab()];
    const webId = await joinGroup(leader, phone, manifest.web_url);
    await openDevice(follower);
    // Playwright cannot evaluate in a page that returns from the cache, so the page acts by itself.
    await leader.run(({ client }) =>
      addEventListener("pageshow", ({ persisted }) => client.send(`persisted=${persisted}`)),
    );
    await leader.page.goto(`${ORIGIN}/test.html?next`);
    await sendTexts(follower, ["from the follower"]);
    await leader.page.evaluate("setTimeout(() => history.back())");
    assert.deepEqual((await phone.receiveBlobs(webId, 2)).map(String), ["from the follower", "persisted=true"]);
  });

  test("does not repeat a send without a key for a new leader", TEST_OPTIONS, async (context) => {
    const { directory, manifest, phone } = await createGroup(context);
    const { openTab } = await startBrowser(context, directory);
    const [leader, follower] = [await openTab(), await openTab()];
    const webId = await joinGroup(leader, phone, manifest.web_url);
    await openDevice(follower);
    const [worker] = leader.page.workers();
    // The leader commits, and its results never leave.
    await worker?.evaluate("BroadcastChannel.prototype.postMessage = () => {}");
    const results = follower.run(({ client }) =>
      Promise.all([client.send("a").catch(({ kind }) => kind), client.send("b", { key: "b" })]),
    );
    await phone.receiveBlobs(webId, 2);
    await leader.page.close();
    const [kind, { seq, isRepeat }] = await results;
    assert.deepEqual([kind, seq, isRepeat], ["interrupted", 2, true]);
  });

  test("reports a full quota, and loses nothing once it is raised", TEST_OPTIONS, async (context) => {
    const { directory, manifest, phone } = await createGroup(context);
    const { browser, openTab } = await startBrowser(context, directory);
    const tab = await openTab();
    const tools = await browser.newCDPSession(tab.page);
    await tools.send("Storage.overrideQuotaForOrigin", { origin: ORIGIN, quotaSize: 4 << 20 });
    const webId = await joinGroup(tab, phone, manifest.web_url);
    const kind = await tab.run(({ client }) => client.send(new Uint8Array(6 << 20)).catch(({ kind }) => kind));
    assert.equal(kind, "storageFull");
    const texts = generateTexts("x".repeat(100_000), 60);
    await phone.sendBlobs(texts);
    await waitUntil(context, () => tab.run(({ client }) => client.getProgress().storageError?.kind === "storageFull"));

    await tools.send("Storage.overrideQuotaForOrigin", { origin: ORIGIN });
    assert.deepEqual(await readTexts(tab, 60), texts);
    await tab.run(({ client }) => client.close());
    assert.equal(await openDevice(tab), webId);
    assert.deepEqual(await readTexts(tab, 60), texts);
    assert.deepEqual(await sendTexts(tab, ["first"]), [{ seq: 1, isRepeat: false }]);
  });

  for (const hasReserve of [true, false]) {
    test(`prunes at a full quota, hasReserve=${hasReserve}`, TEST_OPTIONS, async (context) => {
      const { directory, manifest, phone } = await createGroup(context);
      const { browser, openTab } = await startBrowser(context, directory);
      const tab = await openTab();
      await joinGroup(tab, phone, manifest.web_url);
      // IndexedDB would return the space of a large mirror at some later time.
      await tab.run(({ client }) => client.close());
      await endMirror(tab);
      await openDevice(tab);
      await phone.sendBlobs(generateTexts("x".repeat(1 << 20), 24));
      const cursor = await tab.run(async ({ client }) => {
        while ((await client.syncOnce(60_000)).type !== "synced");
        const entries = [];
        for await (const entry of client.followInbox()) if (entries.push(entry) === 24) break;
        await client.close();
        return entries.at(-1)?.cursor;
      });
      // Release 0.4.0 has no reserve, and the opening must not give it the rest of the quota.
      const freeBytes = hasReserve ? 0 : 12 << 20;
      await tab.run(async (_, hasReserve) => {
        const directory = await (await navigator.storage.getDirectory()).getDirectoryHandle("sorrel-notes");
        if (!hasReserve) await directory.removeEntry("device.reserve");
      }, hasReserve);
      const tools = await browser.newCDPSession(tab.page);
      const { usage } = await tools.send("Storage.getUsageAndQuota", { origin: ORIGIN });
      await tools.send("Storage.overrideQuotaForOrigin", { origin: ORIGIN, quotaSize: usage + freeBytes });
      await openDevice(tab, { isOnline: false });
      const reserveBytes = await tab.run(async () => {
        const directory = await (await navigator.storage.getDirectory()).getDirectoryHandle("sorrel-notes");
        return (await (await directory.getFileHandle("device.reserve")).getFile()).size;
      });
      assert.ok(hasReserve || reserveBytes <= freeBytes / 2, `reserveBytes=${reserveBytes}`);

      assert.equal(await tab.run(({ client }, cursor) => client.prune(cursor).catch(({ kind }) => kind), cursor), 24);
    });
  }

  test("prunes after received blobs have filled its quota", TEST_OPTIONS, async (context) => {
    const { directory, manifest, phone } = await createGroup(context);
    const { browser, openTab } = await startBrowser(context, directory);
    const tab = await openTab();
    await joinGroup(tab, phone, manifest.web_url);
    await tab.run(({ client }) => client.close());
    await endMirror(tab);
    const tools = await browser.newCDPSession(tab.page);
    await tools.send("Storage.overrideQuotaForOrigin", { origin: ORIGIN, quotaSize: 48 << 20 });
    await openDevice(tab);
    const isFull = () => tab.run(({ client }) => client.getProgress().storageError?.kind === "storageFull");
    const countEntries = () => tab.run(async ({ client }) => (await client.getStatus()).inboxCount);
    // Pairs of blobs are no backlog.
    for (let blobCount = 2; !(await isFull()); blobCount += 2) {
      await phone.sendBlobs(generateTexts("x".repeat(1 << 20), 2));
      await waitUntil(context, async () => (await countEntries()) === blobCount || isFull());
    }

    await tab.run(async ({ client }) => {
      /** @type {string | undefined} */
      let cursor;
      for (let page = await client.readInbox(); page.length > 0; page = await client.readInbox(cursor)) {
        cursor = page.at(-1)?.cursor;
      }
      await client.prune(cursor);
    });

    assert.equal(await tab.run(async ({ client }) => (await client.syncOnce(300_000)).type), "synced");
  });

  test("reports lost storage, and can be linked again", TEST_OPTIONS, async (context) => {
    const { directory, manifest, phone } = await createGroup(context);
    const { browser, openTab } = await startBrowser(context, directory);
    const tab = await openTab();
    const tools = await browser.newCDPSession(tab.page);
    /** @param {string} storageTypes */
    const clearData = (storageTypes) => tools.send("Storage.clearDataForOrigin", { origin: ORIGIN, storageTypes });
    await phone.sendBlobs(["history"]);

    for (const storageTypes of ["file_systems", "indexeddb", "all"]) {
      await joinGroup(tab, phone, manifest.web_url);
      assert.deepEqual(await readTexts(tab, 1), ["history"]);
      await tab.run(({ client }) => client.close());
      await endMirror(tab);
      await clearData(storageTypes);
      assert.equal(await openDevice(tab), storageTypes === "all" ? "deviceNotFound" : "storageLost");
      await tab.run(({ Client }, location) => Client.erase(location), tab.location);
    }

    await joinGroup(tab, phone, manifest.web_url);
    await clearData("all");
    await waitUntil(context, () => tab.run(({ client }) => client.getProgress().storageError?.kind === "storageLost"));
    assert.equal(await tab.run(({ client }) => client.send("a").catch(({ kind }) => kind)), "storageLost");
  });

  test("refuses a database that has pages of two commits", TEST_OPTIONS, async (context) => {
    const tab = await createDevice(context, startBrowserApp);
    await tab.run(async ({ Client, client }) => {
      await client.sendBatch(Array.from({ length: 200 }, (_, index) => ({ data: `note ${index}` })));
      await client.close();
      const root = await navigator.storage.getDirectory();
      const file = await (await root.getDirectoryHandle("sorrel-notes")).getFileHandle("device.db");
      const oldBytes = await (await file.getFile()).arrayBuffer();
      const nextClient = await Client.open("notes", { isOnline: false });
      await nextClient.send("last");
      await nextClient.close();
      const stream = await file.createWritable({ keepExistingData: true });
      await stream.write(oldBytes.slice(0, 4096 * Math.floor(oldBytes.byteLength / 8192)));
      await stream.close();
    });
    assert.equal(await openDevice(tab), "storageCorrupt");
  });

  test("leaves nothing readable of a new device's mirror", TEST_OPTIONS, async (context) => {
    const directory = createDirectory();
    const { openTab } = await startBrowser(context, directory);
    const firstTab = await openTab();
    const tab = await createDevice(context, async () => firstTab);
    const secret = await tab.run(async ({ client }) => {
      await client.close();
      const request = indexedDB.open("sorrel/notes");
      await new Promise((resolve) => request.addEventListener("success", resolve));
      const read = request.result.transaction("device").objectStore("device").get("mirror-secret");
      await new Promise((resolve) => read.addEventListener("success", resolve));
      request.result.close();
      // On a slow machine, the mirror has ended already.
      return read.result && new Uint8Array(await read.result.arrayBuffer());
    });
    // The page's reference keeps the secret's file.
    await firstTab.page.close();
    const indexedDbDirectory = join(directory, "profile/Default/IndexedDB");
    assert.ok(!hasText(indexedDbDirectory, "SQLite format 3"));
    assert.ok(!secret || hasText(indexedDbDirectory, Buffer.from(secret)));

    await endMirror(await openTab());
    await waitUntil(context, () => !secret || !hasText(indexedDbDirectory, Buffer.from(secret)));
  });

  test("connects to a listener with a web certificate, past a dead address", TEST_OPTIONS, async (context) => {
    const { directory, relayDirectory, manifest, phone, stop } = await createGroup(context);
    const [certificateFile, keyFile] = [join(directory, "web.pem"), join(directory, "web.key")];
    const request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=relay.test".split(" ");
    const outputs = ["-addext", "subjectAltName=DNS:relay.test", "-out", certificateFile, "-keyout", keyFile];
    execFileSync("openssl", [...request, ...outputs], { stdio: "ignore" });
    await stop();
    const configFile = String(manifest.gateways[0]?.command.find((word) => word.endsWith(".toml")));
    const settings = `[web]\ncertificate_file = "${certificateFile}"\nprivate_key_file = "${keyFile}"`;
    writeFileSync(configFile, readFileSync(configFile, "utf8").replace("[web]", settings));
    context.after((await startRelay(relayDirectory)).stop);

    const publicKey = new X509Certificate(readFileSync(certificateFile)).publicKey;
    const keyDigest = createHash("sha256")
      .update(publicKey.export({ type: "spki", format: "der" }))
      .digest("base64");
    const { openTab } = await startBrowser(context, directory, [`--ignore-certificate-errors-spki-list=${keyDigest}`]);
    const tab = await openTab();
    const webId = await joinGroup(tab, phone, manifest.web_url.replace("127.0.0.1", "unknown.test:1,relay.test"));
    await sendTexts(tab, ["over TLS"]);
    assert.deepEqual((await phone.receiveBlobs(webId, 1)).map(String), ["over TLS"]);
  });
});
