import assert from "node:assert/strict";
import { cpSync, rmSync, truncateSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";

import { startNodeApp } from "./support/apps.js";
import { createDevice, createGroup, joinGroup, openDevice, sendTexts } from "./support/group.js";
import { createDirectory, TEST_OPTIONS, waitUntil } from "./support/relay.js";
import { defineScenarios } from "./support/scenarios.js";

describe("Node", { concurrency: 4 }, () => {
  defineScenarios(startNodeApp);

  test("lets one process at a time open a directory with a long path", TEST_OPTIONS, async (context) => {
    const { manifest, phone } = await createGroup(context);
    const directory = join(createDirectory(), "d".repeat(200));
    const [first, second] = [await startNodeApp(context, directory), await startNodeApp(context, directory)];
    const webId = await joinGroup(first, phone, manifest.web_url);
    assert.equal(await openDevice(second), "storageLocked");
    await first.kill();
    assert.equal(await openDevice(second), webId);
  });

  test("reports an emptied database as corrupt, and does not replace it", TEST_OPTIONS, async (context) => {
    const { directory, manifest, phone } = await createGroup(context);
    const app = await startNodeApp(context, directory);
    await joinGroup(app, phone, manifest.web_url);
    await app.run(({ client }) => client.close());
    truncateSync(join(app.location, "device.db"));
    assert.equal(await openDevice(app), "storageCorrupt");
    await assert.rejects(joinGroup(app, phone, manifest.web_url), /is empty/);
    rmSync(join(app.location, "device.db"));
    await joinGroup(app, phone, manifest.web_url);
  });

  test("takes a result that has arrived while its thread was busy", TEST_OPTIONS, async (context) => {
    const app = await createDevice(context, startNodeApp);
    const message = await app.run(async ({ client }) => {
      await new Promise(setImmediate);
      const result = client.flush({ timeLimitMs: 10 }).catch(({ message }) => message);
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 30_000);
      return result;
    });
    assert.match(message, /^timeout after time_limit=/);
  });

  test("continues a restored backup as a new device", TEST_OPTIONS, async (context) => {
    const { directory, manifest, phone } = await createGroup(context);
    const app = await startNodeApp(context, directory);
    const webId = await joinGroup(app, phone, manifest.web_url);
    await app.run(({ client }) => client.close());
    cpSync(app.location, join(directory, "backup"), { recursive: true });
    await openDevice(app);
    await sendTexts(app, ["after the backup"]);
    await app.run(({ client }) => client.flush().then(() => client.close()));

    cpSync(join(directory, "backup"), app.location, { recursive: true });
    await openDevice(app);
    await waitUntil(context, () => app.run(({ client }) => client.getProgress().previousId));
    const { deviceId, previousId } = await app.run(({ client }) => client.getProgress());
    await sendTexts(app, ["after the restore"]);
    assert.equal(previousId, webId);
    assert.deepEqual((await phone.receiveBlobs(webId, 1)).map(String), ["after the backup"]);
    assert.deepEqual((await phone.receiveBlobs(deviceId, 1)).map(String), ["after the restore"]);
  });
});
