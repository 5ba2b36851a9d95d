// The tests that a browser and Node must both pass.

import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { defineCallScenarios } from "./call_scenarios.js";
import { createGroup, generateTexts, joinGroup, openDevice, readTexts, sendTexts } from "./group.js";
import { createDirectory, NativeDevice, runCommand, startTestRelay, TEST_OPTIONS, waitUntil } from "./relay.js";

/** @param {import("./apps.js").AppStarter} startApp */
export function defineScenarios(startApp) {
  defineCallScenarios(startApp);

  test("exchanges blobs with a native device through a node kill", TEST_OPTIONS, async (context) => {
    const { directory, manifest, phone } = await createGroup(context);
    const app = await startApp(context, directory);
    const webId = await joinGroup(app, phone, manifest.web_url);
    const [fromWeb, fromPhone] = [generateTexts("web ✓", 200), generateTexts("phone ✓", 200)];
    for (let start = 0; start < 200; start += 20) {
      const [webPart, phonePart] = [fromWeb.slice(start, start + 20), fromPhone.slice(start, start + 20)];
      const sending = Promise.all([sendTexts(app, webPart), phone.sendBlobs(phonePart)]);
      if (start === 60) process.kill(Number(manifest.nodes[0]?.pid), "SIGKILL");
      await sending;
    }
    assert.deepEqual(await readTexts(app, 200), fromPhone);
    assert.deepEqual((await phone.receiveBlobs(webId, 200)).map(String), fromWeb);

    const status = await app.run(async ({ client }) => {
      await client.waitUntilDelivered(200);
      return client.getStatus();
    });
    assert.deepEqual([status.deliveredCount, status.inboxCount, status.members.length], [200, 200, 2]);
    assert.ok(status.members.find(({ deviceId }) => deviceId !== webId)?.lastSeen instanceof Date);
  });

  test("keeps every confirmed send and its inbox through SIGKILL, encrypted", TEST_OPTIONS, async (context) => {
    const { directory, manifest, phone } = await createGroup(context);
    const appDirectory = createDirectory();
    let app = await startApp(context, appDirectory);
    const webId = await joinGroup(app, phone, manifest.web_url);
    const [fromWeb, fromPhone] = [generateTexts("secret of the web", 600), generateTexts("secret of the phone", 600)];
    for (const start of [0, 200, 400]) {
      const receiving = phone.sendBlobs(fromPhone.slice(start, start + 200));
      // It returns after 30 commits, while the others continue.
      await app.run(
        async ({ client }, texts) => {
          for (const text of texts.slice(0, 30)) await client.send(text, { key: text });
          void (async () => {
            for (const text of texts.slice(30)) await client.send(text, { key: text });
          })();
        },
        fromWeb.slice(start, start + 200),
      );
      await app.kill();
      await receiving;
      app = await startApp(context, appDirectory);
      assert.equal(await openDevice(app), webId);
      const receipts = await sendTexts(app, fromWeb.slice(start, start + 200));
      assert.ok(receipts.every(({ seq, isRepeat }, index) => seq === start + index + 1 && (isRepeat || index >= 30)));
    }
    assert.deepEqual(await readTexts(app, 600), fromPhone);
    assert.deepEqual((await phone.receiveBlobs(webId, 600)).map(String), fromWeb);

    await app.kill();
    await phone.stop();
    assert.ok(hasText(appDirectory, "CREATE TABLE entries") && !hasText(appDirectory, "secret of the"));
    assert.ok(hasText(join(directory, "phone"), "secret of the"));
  });

  test("replaces and deletes blobs, and erases those that a peer has deleted", TEST_OPTIONS, async (context) => {
    const { directory, manifest, phone } = await createGroup(context);
    const app = await startApp(context, directory);
    await joinGroup(app, phone, manifest.web_url);
    const [ids, remainingIds] = await app.run(async ({ client }) => {
      const [first, second] = await client.sendBatch([{ data: "version 1" }, { data: "mistake" }]);
      const ids = [first?.id ?? "", second?.id ?? ""];
      const third = await client.send("version 2", { replaces: ids.slice(0, 1), isRetained: true });
      await client.waitUntilSent(third);
      await client.deleteBlobs(ids.slice(1));
      await client.waitUntilDeleted();
      return [[...ids, third.id], (await client.readOwnBlobs()).map(({ id }) => id)];
    });
    assert.deepEqual(remainingIds, ids.slice(2));
    const listDeletedIds = () => phone.listEvents("deletion").flatMap((event) => event.ids);
    await waitUntil(context, () => listDeletedIds().length >= 2);
    assert.deepEqual(listDeletedIds().sort(), ids.slice(0, 2).sort());

    await phone.sendBlobs(["secret"]);
    // The own deletions have entries too.
    assert.deepEqual(await readTexts(app, 3), ["deletion", "deletion", "secret"]);
    await phone.runCommand("delete", "--timeout", "10m", phone.listEvents("queued")[0].id);
    await readTexts(app, 4);
    assert.deepEqual(await readTexts(app, 4), ["deletion", "deletion", "erased", "deletion"]);
  });

  test("fetches evicted blobs from a peer", TEST_OPTIONS, async (context) => {
    const deviceOptions = ["--release-after", "1s"];
    const { directory, relayDirectory, manifest, phone, phoneId } = await createGroup(context, { deviceOptions });
    const laptop = new NativeDevice(context, join(directory, "laptop"));
    await phone.addDevice(await laptop.runCommand("link", "--relay", manifest.url, ...deviceOptions));
    laptop.start();
    const app = await startApp(context, directory);
    await joinGroup(app, phone, manifest.web_url);
    await app.run(({ client }) => client.close());

    // The web device's copies take about 1,000 cells on each of three replicas.
    const texts = generateTexts("x".repeat(20_000), 50);
    await phone.sendBlobs(texts);
    await laptop.receiveBlobs(phoneId, 50);
    await waitUntil(context, async () => {
      const status = await runCommand(["cluster", "status", "--dir", relayDirectory, "--json"]).catch(() => "{}");
      return JSON.parse(String(status)).stored_cells < 300;
    });
    await Promise.all([phone.stop(), laptop.stop()]);
    await openDevice(app);
    assert.equal((await app.run(({ client }) => client.syncOnce(300_000))).type, "waiting");

    laptop.start();
    await waitUntil(context, () => app.run(async ({ client }) => (await client.syncOnce(600_000)).type === "synced"));
    assert.equal((await app.run(({ client }) => client.getStatus())).inboxCount, 50);
    assert.deepEqual(await readTexts(app, 50), texts);
  });

  test("receives 20,000 small blobs, and exchanges one of 16 MiB", TEST_OPTIONS, async (context) => {
    const { directory, manifest, phone } = await createGroup(context);
    const app = await startApp(context, directory);
    const webId = await joinGroup(app, phone, manifest.web_url);
    await app.run(({ client }) => client.setOnline(false));
    const texts = generateTexts("a small edit of a note, number", 20_000);
    await phone.sendBlobs(texts);

    const startTime = performance.now();
    await app.run(({ client }) => client.setOnline(true));
    const received = await readTexts(app, texts.length);
    context.diagnostic(`small_blobs_s=${((performance.now() - startTime) / 1000).toFixed(1)}`);
    assert.deepEqual(received, texts);

    const blob = randomBytes(16 << 20);
    const cursor = await app.run(async ({ client }) => {
      let cursor;
      for (let page = await client.readInbox(); page.length > 0; page = await client.readInbox(cursor)) {
        cursor = page.at(-1)?.cursor;
      }
      return cursor;
    });
    await phone.sendBlobs([blob]);
    const prunedCount = await app.run(async ({ client }, cursor) => {
      const { value: entry } = await client.followInbox(cursor).next();
      if (entry?.content.type !== "blob") throw new Error("expected a blob");
      await client.waitUntilDelivered(await client.send(entry.content.data));
      return client.prune(entry.cursor);
    }, cursor);
    const [echo = ""] = await phone.receiveBlobs(webId, 1);
    assert.equal(createHash("sha256").update(echo).digest("hex"), createHash("sha256").update(blob).digest("hex"));
    assert.equal(prunedCount, 20_002);
  });

  test("founds a group on a relay with credits, and reports events and errors", TEST_OPTIONS, async (context) => {
    const issuer = join(createDirectory(), "issuer");
    const creditsFile = String(await runCommand(["issuer", "create", "--dir", issuer])).trim();
    const { directory, manifest } = await startTestRelay(context, ["--credits-file", creditsFile]);
    const laptop = new NativeDevice(context, join(directory, "laptop"));
    const linkCode = await laptop.runCommand("link", "--relay", manifest.url);
    const app = await startApp(context, directory);
    assert.equal(await openDevice(app), "deviceNotFound");
    const webId = await app.run(
      async (app, { location, relayUrl }) => {
        app.pending = { events: [], requests: [] };
        /** @type {(request: Uint8Array) => Promise<Uint8Array>} */
        const creditSource = (request) => new Promise((resolve) => app.pending.requests.push({ request, resolve }));
        app.client = await app.Client.create(location, { ...app.options, relayUrl, name: "Web", creditSource });
        await app.client.subscribeEvents((event) => app.pending.events.push(event));
        return app.client.getDeviceId();
      },
      { location: app.location, relayUrl: manifest.web_url },
    );
    laptop.start();
    const sending = app.run(async ({ client }, linkCode) => {
      await client.addDevice(linkCode);
      const [receipt] = await client.sendPacked(["a", new Uint8Array([0, 98, 0]).subarray(1, 2)], { key: "k" });
      await client.waitUntilDelivered(receipt ?? 0);
      const [blob] = await client.readOwnBlobs();
      return (await client.unpackBlob(blob?.data ?? new Uint8Array())).map((item) => [...item]);
    }, linkCode);
    await waitUntil(context, async () => {
      const request = await app.run(({ pending }) => pending.requests[0]?.request);
      if (request) {
        const response = await runCommand(["issuer", "sign", "--dir", issuer, "--max-tokens", "4"], request);
        await app.run(({ pending }, response) => pending.requests.shift().resolve(response), new Uint8Array(response));
      }
      return laptop.listEvents("blob").length > 0;
    });
    assert.deepEqual(await sending, [[97], [98]]);
    const events = await app.run(({ pending }) => pending.events);
    assert.ok(events.some((/** @type {any} */ { type, addedBy }) => type === "memberAdded" && addedBy === webId));
    assert.ok(events.some((/** @type {any} */ { type, seq }) => type === "sent" && seq === 1));

    const errors = await app.run(async ({ client }, relayUrl) => {
      const anyClient = /** @type {any} */ (client);
      const calls = [
        () => anyClient.send(17),
        () => anyClient.send("a", { key: () => {} }),
        () => client.send(new Uint8Array((16 << 20) + 1)),
        () => client.readInbox("not a cursor"),
        () => client.readInbox(undefined, -1),
        () => client.addDevice("not a code"),
        () => client.waitUntilSent(99),
        () => client.syncOnce(Number.NaN),
        async () => {
          await client.setOnline(false);
          await client.setRelayUrl([...relayUrl.split("/").slice(0, 5), "A".repeat(22)].join("/"));
          await client.flush();
        },
        () => client.close().then(() => client.getStatus()),
      ];
      const errors = [];
      for (const call of calls) errors.push(await call().then(String, (/** @type {any} */ error) => error.kind));
      return errors;
    }, manifest.web_url);
    const invalid = "invalidArgument";
    const expected = [invalid, invalid, "blobTooLarge", invalid, invalid, invalid, "unknownBlob", invalid];
    assert.deepEqual(errors, [...expected, "unauthorized", "closed"]);
    assert.equal(await openDevice(app, { storageKey: new Uint8Array(32) }), "wrongStorageKey");
    assert.equal(await openDevice(app, { storageKey: new Uint8Array(3) }), invalid);
    assert.equal(await openDevice(app), webId);
  });
}

/**
 * @param {string} directory
 * @param {Buffer | string} text
 */
export function hasText(directory, text) {
  const entries = readdirSync(directory, { recursive: true, withFileTypes: true });
  return entries.some((entry) => {
    try {
      return entry.isFile() && readFileSync(join(entry.parentPath, entry.name)).includes(text);
    } catch (error) {
      // A running browser may have deleted it.
      if (/** @type {NodeJS.ErrnoException} */ (error).code === "ENOENT") return false;
      throw error;
    }
  });
}
