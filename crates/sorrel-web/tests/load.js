// Two Node devices and three tabs write under faults, and their record is checked against a native device's.
// It is no part of `npm test`. SORREL_VOLUME is an empty file system of about 200 MiB, which it fills at times:
//   SORREL_SEED=1 SORREL_DURATION_S=180 SORREL_VOLUME=DIRECTORY scripts/test tests/load.js

import assert from "node:assert/strict";
import fs from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { ORIGIN, startBrowser, startNodeApp } from "./support/apps.js";
import { createGroup, joinGroup, openDevice } from "./support/group.js";
import { checkInbox, checkWrites, readBlobs, runCalls } from "./support/load_record.js";
import { createDirectory, waitUntil } from "./support/relay.js";

const { SORREL_SEED = "1", SORREL_DURATION_S = "180", SORREL_VOLUME = "" } = process.env;
const CALL_TIMEOUT_MS = 240_000;

let randomState = Number(SORREL_SEED);
/** @param {number} bound */
function drawInteger(bound) {
  randomState = (randomState * 48_271) % 0x7fff_ffff;
  return randomState % bound;
}

/** @typedef {{ name: string, app?: any, nextIndex: number }} Writer */

test(`load with seed=${SORREL_SEED}`, async (context) => {
  assert.ok(SORREL_VOLUME && fs.statfsSync(SORREL_VOLUME).blocks < 1 << 18, "SORREL_VOLUME is no small file system");
  const { directory, manifest, phone, phoneId } = await createGroup(context);
  /** @type {import("./support/load_record.js").Write[]} */
  const writes = [];
  /** @type {Record<string, number>} */
  const faultCounts = {};
  /** @type {string[]} */
  const restoredIds = [];
  const readDeviceId = (/** @type {any} */ app) => app.run((/** @type {any} */ { client }) => client.getDeviceId());
  const createWriter = (/** @type {string} */ name) => /** @type {Writer} */ ({ name, nextIndex: 0 });
  const [nodes, tabs] = [["node-0", "node-1"].map(createWriter), ["tab-0", "tab-1", "tab-2"].map(createWriter)];
  const [profileParent, fillerPath] = [createDirectory(), join(SORREL_VOLUME, "filler")];
  let browser = await startBrowser(context, profileParent);

  /** @param {Writer} writer */
  const startApp = (writer) =>
    nodes.includes(writer) ? startNodeApp(context, join(SORREL_VOLUME, writer.name)) : browser.openTab();
  /** @param {Writer} writer */
  const reopenDevice = async (writer) => {
    const app = await startApp(writer);
    assert.match(await openDevice(app), /^[0-9a-f]{32}$/, `${writer.name} does not open`);
    writer.app = app;
  };
  /** @param {Writer} writer */
  const takeApp = (writer) => {
    const { app } = writer;
    writer.app = undefined;
    return app;
  };
  for (const writer of [...nodes, ...tabs]) {
    if (tabs.indexOf(writer) > 0) {
      await reopenDevice(writer);
    } else {
      writer.app = await startApp(writer);
      await joinGroup(writer.app, phone, manifest.web_url);
    }
  }

  /** A device that is `synced` has every blob that the phone had sent before the call. */
  const checkSync = async (/** @type {any} */ app) => {
    const sentCount = phone.listEvents("sent").length;
    await waitUntil(context, () =>
      app.run(async (/** @type {any} */ { client }) => (await client.syncOnce(60_000)).type === "synced"),
    );
    const blobs = await readBlobs(app);
    checkInbox(blobs, restoredIds);
    assert.ok(blobs.filter(({ sender }) => sender === phoneId).length >= sentCount, "synced without a sent blob");
    return blobs;
  };

  let isRunning = true;
  /** @param {Writer} writer */
  const writeBursts = async (writer) => {
    for (; isRunning; await setTimeout(drawInteger(600))) {
      const { app } = writer;
      if (!app) continue;
      const calls = Array.from({ length: 1 + drawInteger(6) }, () => {
        const method = ["send", "send", "sendBatch", "sendPacked"][drawInteger(4)] ?? "";
        const texts = Array.from(
          { length: method === "sendBatch" ? 4 : 1 },
          () => `${writer.name}/${writer.nextIndex++}/`,
        );
        return { method, texts, hasKey: drawInteger(3) > 0, paddingBytes: drawInteger(60) ? 50 : 60_000 };
      });
      const timeout = setTimeout(CALL_TIMEOUT_MS, "hung", { ref: false });
      // A cached page answers nothing.
      const results = await Promise.race([
        runCalls(app, calls).catch(() => []),
        waitUntilReplaced(writer, app),
        timeout,
      ]);
      assert.notEqual(results, "hung", `the calls of ${writer.name} hang`);
      writes.push(
        ...calls.map((call, index) => ({ ...call, .../** @type {any} */ (results?.[index] ?? { kind: "killed" }) })),
      );
    }
  };
  /** @type {WeakMap<object, Promise<void>>} */
  const replacements = new WeakMap();
  const waitUntilReplaced = (/** @type {Writer} */ writer, /** @type {object} */ app) => {
    const wait = () =>
      waitUntil(context, () => !isRunning || (writer.app && writer.app !== app)).then(() =>
        writer.app === app ? new Promise(() => {}) : undefined,
      );
    if (!replacements.has(app)) replacements.set(app, /** @type {Promise<void>} */ (wait()));
    return replacements.get(app);
  };

  /** A restore undoes the blobs that are only queued. */
  const waitUntilAllSent = (/** @type {any} */ app) =>
    waitUntil(context, () =>
      app.run(async (/** @type {any} */ { client }) => (await client.getStatus()).queuedCount === 0),
    );
  const killBrowser = async (shouldSendAll = false) => {
    const apps = tabs.map(takeApp);
    for (const app of shouldSendAll ? apps : []) await waitUntilAllSent(app);
    await apps[0].kill();
  };
  const restartBrowser = async () => {
    browser = await startBrowser(context, profileParent);
    for (const tab of tabs) await reopenDevice(tab);
  };
  /** @type {Record<string, (node: Writer, tab: Writer) => Promise<unknown>>} */
  const faults = {
    killNode: (node) =>
      takeApp(node)
        .kill()
        .then(() => reopenDevice(node)),
    async closeNode(node) {
      const app = node.app;
      await app.run((/** @type {any} */ { client }) => client.close());
      await reopenDevice(node);
      await app.kill();
    },
    async restoreNode(node) {
      const [app, backup] = [takeApp(node), join(directory, "node-backup")];
      await app.run((/** @type {any} */ { client }) => client.close());
      fs.rmSync(backup, { recursive: true, force: true });
      fs.cpSync(app.location, backup, { recursive: true });
      await reopenDevice(node);
      await app.kill();
      await setTimeout(3000);
      const lastApp = takeApp(node);
      await waitUntilAllSent(lastApp);
      restoredIds.push(await readDeviceId(lastApp));
      await lastApp.kill();
      if (drawInteger(2)) fs.copyFileSync(join(backup, "device.db"), join(app.location, "device.db"));
      else fs.cpSync(backup, app.location, { recursive: true });
      await reopenDevice(node);
      await checkSync(node.app);
    },
    async fillDisk(node) {
      const { bavail, bsize } = fs.statfsSync(SORREL_VOLUME);
      assert.throws(() => fs.writeFileSync(fillerPath, Buffer.alloc(bavail * bsize + (1 << 26))), { code: "ENOSPC" });
      await setTimeout(4000);
      await takeApp(node).kill();
      fs.rmSync(fillerPath);
      await reopenDevice(node);
    },
    closeTab: (_, tab) =>
      takeApp(tab)
        .page.close()
        .then(() => reopenDevice(tab)),
    navigateTab: (_, tab) =>
      takeApp(tab)
        .page.goto(`${ORIGIN}/test.html?next`)
        .then(() => reopenDevice(tab)),
    async freezeTab(_, tab) {
      await tab.app.run(() => document.dispatchEvent(new Event("freeze")));
      await setTimeout(2000);
      await tab.app.run(() => document.dispatchEvent(new Event("resume")));
    },
    killBrowser: () => killBrowser().then(restartBrowser),
    async restoreBrowser() {
      const backup = join(directory, "profile-backup");
      await killBrowser();
      fs.rmSync(backup, { recursive: true, force: true });
      fs.cpSync(profileParent, backup, { recursive: true, verbatimSymlinks: true });
      await restartBrowser();
      await setTimeout(3000);
      restoredIds.push(await readDeviceId(tabs[0]?.app));
      await killBrowser(true);
      fs.rmSync(profileParent, { recursive: true, maxRetries: 10 });
      fs.renameSync(backup, profileParent);
      await restartBrowser();
      await checkSync(tabs[0]?.app);
    },
    async fillQuota(_, tab) {
      const tools = await browser.browser.newCDPSession(await browser.browser.newPage());
      await tools.send("Storage.overrideQuotaForOrigin", { origin: ORIGIN, quotaSize: 1 });
      await takeApp(tab).page.close();
      await setTimeout(4000);
      await tools.send("Storage.overrideQuotaForOrigin", { origin: ORIGIN });
      await reopenDevice(tab);
    },
  };
  const injectFaults = async () => {
    const [names, deadline] = [Object.keys(faults), performance.now() + 1000 * Number(SORREL_DURATION_S)];
    while (performance.now() < deadline) {
      const name = names[drawInteger(names.length)] ?? "";
      await phone.sendBlobs([`phone/${phone.listEvents("sent").length}/`]);
      await faults[name]?.(/** @type {Writer} */ (nodes[drawInteger(2)]), /** @type {Writer} */ (tabs[drawInteger(3)]));
      faultCounts[name] = (faultCounts[name] ?? 0) + 1;
      await setTimeout(drawInteger(1500));
    }
    isRunning = false;
  };
  await Promise.all([injectFaults(), ...[...nodes, ...tabs].map(writeBursts)]).finally(() => (isRunning = false));

  const apps = [...nodes, ...tabs].map(({ app }) => app);
  for (const app of apps) await waitUntilAllSent(app);
  const output = await phone.runCommand("recv", "--json", "--timeout", "4m");
  const events = output.split("\n").map((line) => JSON.parse(line));
  const delivered = events.map(({ event, data, ...fields }) => ({
    ...fields,
    type: event,
    text: atob(data ?? "").slice(0, 60),
  }));
  checkInbox(delivered, restoredIds);
  const resultCounts = checkWrites(writes, delivered);
  for (const app of apps) {
    const ids = new Set((await checkSync(app)).map(({ id }) => id));
    assert.deepEqual(
      delivered.filter(({ id }) => !ids.has(id)),
      [],
      "a synced device lacks blobs",
    );
  }
  context.diagnostic(JSON.stringify({ deliveredCount: delivered.length, resultCounts, faultCounts }));
});
