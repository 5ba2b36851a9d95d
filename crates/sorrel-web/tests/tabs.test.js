// Several tabs of one device in Chromium, with its back/forward cache.

import assert from "node:assert/strict";
import { join } from "node:path";
import { describe, test } from "node:test";

import { ORIGIN, startBrowser, startSite } from "./support/apps.js";
import { createGroup, joinGroup, openDevice, readTexts, sendTexts } from "./support/group.js";
import { createDirectory, NativeDevice, runCommand, startTestRelay, TEST_OPTIONS, waitUntil } from "./support/relay.js";

/** @typedef {Awaited<ReturnType<Awaited<ReturnType<typeof startBrowser>>["openTab"]>>} Tab */

/**
 * Returns a group, and two tabs of a member, of which the first leads.
 * @param {import("node:test").TestContext} context
 */
async function openTabs(context, origin = ORIGIN) {
  const group = await createGroup(context);
  const { browser, openTab } = await startBrowser(context, group.directory);
  const [leader, follower] = [await openTab(origin), await openTab(origin)];
  const webId = await joinGroup(leader, group.phone, group.manifest.web_url);
  await openDevice(follower);
  return { ...group, browser, openTab, leader, follower, webId };
}

/**
 * Repeats a send until it succeeds, and returns its number.
 * @param {Tab} tab
 */
function sendWithRetries(tab) {
  return tab.run(async ({ client }) => {
    for (;;) {
      const result = await client.send("note", { key: "note" }).catch((error) => error);
      if (!result.isRetryable) return result.seq ?? result.message;
    }
  });
}

/**
 * Chromium freezes only a hidden page, and Playwright keeps each visible.
 * @param {Tab} tab
 * @param {string[]} types
 */
function dispatchEvents(tab, ...types) {
  return tab.run((_, types) => types.map((type) => document.dispatchEvent(new Event(type))), types);
}

/** @param {Tab} tab */
function startErasure(tab) {
  return tab.run(async (app) => {
    await app.client.close();
    app.pending = app.Client.erase("notes");
    await navigator.locks.query();
  });
}

/** @param {Tab} tab */
function countLockWaiters(tab) {
  return tab.run(
    async () => (await navigator.locks.query()).pending?.filter(({ name }) => name?.endsWith("/notes")).length ?? 0,
  );
}

describe("Tabs", { concurrency: 4 }, () => {
  test("a cached tab that was next in line stalls no takeover", TEST_OPTIONS, async (context) => {
    const { openTab, leader, follower } = await openTabs(context);
    const third = await openTab();
    await openDevice(third);
    await follower.page.goto(`${ORIGIN}/test.html?next`);
    await leader.page.close();
    assert.deepEqual(await sendTexts(third, ["note"]), [{ seq: 1, isRepeat: false }]);
  });

  test("a frozen leader stalls no tab, and works when it resumes", TEST_OPTIONS, async (context) => {
    const { leader, follower } = await openTabs(context);
    const workerEnd = leader.page.workers()[0]?.waitForEvent("close");
    await dispatchEvents(leader, "freeze");
    await workerEnd;
    assert.deepEqual(await sendTexts(follower, ["first"]), [{ seq: 1, isRepeat: false }]);
    await dispatchEvents(leader, "resume");
    assert.deepEqual(await sendTexts(leader, ["second"]), [{ seq: 2, isRepeat: false }]);
  });

  test("a cached page whose client runs in a worker stalls no tab", TEST_OPTIONS, async (context) => {
    const { openTab, leader, follower } = await openTabs(context);
    await follower.run(({ client }) => client.close());
    const tab = await openTab();
    await leader.run(({ client }) => client.close());
    await tab.run(
      () => new Promise((resolve) => (new Worker("worker.js", { type: "module" }).onmessage = () => resolve(0))),
    );
    await openDevice(follower);
    await tab.page.goto(`${ORIGIN}/test.html?next`);
    assert.deepEqual(await sendTexts(follower, ["note"]), [{ seq: 1, isRepeat: false }]);
  });

  test("a tab takes over while the site is unreachable", TEST_OPTIONS, async (context) => {
    const site = await startSite();
    const { leader, follower } = await openTabs(context, site.origin);
    site.server.close().closeAllConnections();
    await leader.page.close();
    assert.deepEqual(await sendTexts(follower, ["note"]), [{ seq: 1, isRepeat: false }]);
  });

  test("a page that resumes while the site is unreachable works, each time", TEST_OPTIONS, async (context) => {
    const site = await startSite();
    const { follower } = await openTabs(context, site.origin);
    site.server.close().closeAllConnections();
    for (const seq of [1, 2, 3]) {
      await dispatchEvents(follower, "freeze", "resume");
      assert.deepEqual(await sendTexts(follower, [`note ${seq}`]), [{ seq, isRepeat: false }]);
    }
  });

  test("a page that resumes after an erasure does not use the next device", TEST_OPTIONS, async (context) => {
    const { leader, follower, phone, manifest } = await openTabs(context);
    await dispatchEvents(follower, "freeze");
    await leader.run(({ Client, client }) => client.close().then(() => Client.erase("notes")));
    await joinGroup(leader, phone, manifest.web_url);
    await dispatchEvents(follower, "resume");
    assert.equal(await follower.run(({ client }) => client.send("note").catch(({ kind }) => kind)), "deviceNotFound");
  });

  test("a cached page with a pending erasure blocks no tab", TEST_OPTIONS, async (context) => {
    const { openTab, leader, follower, webId } = await openTabs(context);
    const editor = await openTab();
    await startErasure(follower);
    const opening = openDevice(editor);
    await waitUntil(context, async () => (await countLockWaiters(leader)) >= 2);
    await follower.page.goto(`${ORIGIN}/test.html?next`);
    assert.equal(await opening, webId);
  });

  test("followInbox outlasts a takeover that the storage fails", TEST_OPTIONS, async (context) => {
    const { leader, follower, phone } = await openTabs(context);
    const [worker] = follower.page.workers();
    await worker?.evaluate('navigator.storage.getDirectory = () => Promise.reject(new Error("injected")); 0');
    const reading = readTexts(follower, 1);
    await leader.page.close();
    await waitUntil(context, () => follower.run(({ client }) => client.getProgress().storageError));
    const error = await follower.run(({ client }) => client.getStatus().catch(({ isRetryable }) => isRetryable));
    await worker?.evaluate("delete navigator.storage.getDirectory");
    await phone.sendBlobs(["note"]);
    assert.deepEqual([error, await reading], [true, ["note"]]);
  });

  test("a tab takes over above the quota, and sends once that is raised", TEST_OPTIONS, async (context) => {
    const { browser, leader, follower } = await openTabs(context);
    const tools = await browser.newCDPSession(follower.page);
    await tools.send("Storage.overrideQuotaForOrigin", { origin: ORIGIN, quotaSize: 1 });
    await leader.page.close();
    const sendPhoto = () =>
      follower.run(({ client }) => client.send(new Uint8Array(4 << 20), { key: "photo" }).catch(({ kind }) => kind));
    assert.equal(await sendPhoto(), "storageFull");
    await tools.send("Storage.overrideQuotaForOrigin", { origin: ORIGIN });
    assert.equal(await sendWithRetries(follower), 1);
  });

  test("the error of a repeated call says that it may have been committed", TEST_OPTIONS, async (context) => {
    const { browser, leader, follower } = await openTabs(context);
    const tools = await browser.newCDPSession(follower.page);
    await tools.send("Storage.overrideQuotaForOrigin", { origin: ORIGIN, quotaSize: 1 });
    await leader.page.workers()[0]?.evaluate("BroadcastChannel.prototype.postMessage = () => {}");
    await follower.run((app) => {
      app.pending = app.client.send(new Uint8Array(4 << 20), { key: "photo" }).catch(({ message }) => message);
    });
    await leader.page.close();
    assert.match(await follower.run(({ pending }) => pending), /full.*may have been committed/);
  });

  test("time limits apply while the leader does not answer", TEST_OPTIONS, async (context) => {
    const { leader, follower } = await openTabs(context);
    await leader.page.workers()[0]?.evaluate("BroadcastChannel.prototype.postMessage = () => {}");
    const results = await follower.run(({ client }) =>
      Promise.all([
        client.syncOnce(100).then(({ type }) => type),
        client.flush({ timeLimitMs: 100 }).catch(({ kind }) => kind),
      ]),
    );
    assert.deepEqual(results, ["timedOut", "timedOut"]);
  });

  for (const ending of ["client", "tab"]) {
    test(`a removal is not made after its ${ending} has closed`, TEST_OPTIONS, async (context) => {
      const { manifest, phoneId, leader, follower } = await openTabs(context);
      const gatewayId = Number(manifest.gateways[0]?.pid);
      await leader.run(({ client }) => client.setOnline(false));
      process.kill(gatewayId, "SIGSTOP");
      try {
        await follower.run(async (app, phoneId) => {
          app.pending = app.client
            .removeDevice(phoneId, { isForced: true })
            .catch(({ kind, message }) => `${kind}: ${message}`);
          await app.client.getStatus();
        }, phoneId);
        if (ending === "tab") await follower.page.close();
        else
          assert.match(
            await follower.run(({ client, pending }) => client.close().then(() => pending)),
            /^closed: .*may have been committed/,
          );
        // A call that still ran would keep the device connecting.
        await waitUntil(context, () => leader.run(({ client }) => client.getProgress().connection.type === "offline"));
      } finally {
        process.kill(gatewayId, "SIGCONT");
      }
      const status = await leader.run(({ client }) => client.flush().then(() => client.getStatus()));
      assert.deepEqual([status.members.length, status.queuedChanges], [2, []]);
    });
  }

  test("a takeover uses the arguments as they were at the call", TEST_OPTIONS, async (context) => {
    const { directory, manifest } = await startTestRelay(context);
    const { openTab } = await startBrowser(context, directory);
    const [leader, follower] = [await openTab(), await openTab()];
    await leader.run(async ({ Client }, relayUrl) => {
      await Client.create("notes", { relayUrl, name: "Web", storageKey: new Uint8Array(32).fill(7) });
    }, manifest.web_url);
    await follower.run(async (app) => {
      const storageKey = new Uint8Array(32).fill(7);
      app.client = await app.Client.open("notes", { storageKey });
      storageKey.fill(0);
    });
    await leader.page.workers()[0]?.evaluate("BroadcastChannel.prototype.postMessage = () => {}");
    await follower.run((app) => {
      /** @type {string[]} */
      const ids = [];
      app.pending = Promise.all([app.client.send("note", { key: "note", replaces: ids }), app.client.deleteBlobs(ids)]);
      ids.push("not an ID");
    });
    await leader.page.close();
    assert.equal(await follower.run(async ({ pending }) => (await pending)[0].seq), 1);
  });

  test("a tab that opens during a pending erasure waits for it", TEST_OPTIONS, async (context) => {
    const { openTab, leader, follower } = await openTabs(context);
    const editor = await openTab();
    await startErasure(follower);
    let result = "";
    const opening = openDevice(editor).then((value) => (result = value));
    await waitUntil(context, async () => result || (await countLockWaiters(follower)) >= 2);
    await leader.page.close();
    assert.equal(await opening, "deviceNotFound");
    await follower.run(({ pending }) => pending);
  });

  test("any tab's credit source serves the device, also after another's has closed", TEST_OPTIONS, async (context) => {
    const issuer = join(createDirectory(), "issuer");
    const creditsFile = String(await runCommand(["issuer", "create", "--dir", issuer])).trim();
    const { directory, manifest } = await startTestRelay(context, ["--credits-file", creditsFile]);
    const laptop = new NativeDevice(context, join(directory, "laptop"));
    const linkCode = await laptop.runCommand("link", "--relay", manifest.url);
    const { openTab } = await startBrowser(context, directory);
    const [leader, silentTab, tab] = [await openTab(), await openTab(), await openTab()];
    await leader.run(async (app, relayUrl) => {
      app.client = await app.Client.create("notes", { relayUrl, name: "Web" });
    }, manifest.web_url);
    await silentTab.run(
      ({ Client }) =>
        new Promise((resolve) => Client.open("notes", { creditSource: () => new Promise(() => resolve(0)) })),
    );
    await silentTab.page.close();
    await waitUntil(context, () =>
      leader.run(({ client }) => client.getProgress().creditError?.includes("has closed")),
    );

    await tab.page.exposeFunction("signRequest", async (/** @type {number[]} */ request) => [
      ...(await runCommand(["issuer", "sign", "--dir", issuer, "--max-tokens", "4"], new Uint8Array(request))),
    ]);
    await tab.run(async (app, linkCode) => {
      const creditSource = async (/** @type {Uint8Array} */ request) =>
        new Uint8Array(await Reflect.get(globalThis, "signRequest")([...request]));
      app.client = await app.Client.open("notes", { creditSource });
      await app.client.addDevice(linkCode);
    }, linkCode);
    await waitUntil(context, () => tab.run(({ client }) => !client.getProgress().creditError));
    assert.deepEqual(await sendTexts(tab, ["note"]), [{ seq: 1, isRepeat: false }]);
  });
});
