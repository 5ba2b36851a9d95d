// The commands of `sorrel device` that the tests of a device's storage use, on the npm package.
// Usage: node node_device.mjs ENTRY_URL COMMAND --dir DIRECTORY [OPTION...]

import { createInterface } from "node:readline";
import { buffer } from "node:stream/consumers";
import { parseArgs } from "node:util";

/** `sorrel device` counts its timeout from the last progress, so only a wait for a member gets that one. */
const SYNC_TIMEOUT_MS = 240_000;

const textOptions = ["dir", "relay", "name", "timeout", "after", "through"].map((name) => [name, { type: "string" }]);
const options = { ...Object.fromEntries(textOptions), json: { type: "boolean" } };
const { values, positionals } = parseArgs({ options, allowPositionals: true });
const [entryUrl, command, ...ids] = positionals;
const { Client } = await import(entryUrl);

const printJson = (value) => console.log(JSON.stringify(value));

async function printInbox(client) {
  for (let page = await client.readInbox(values.after); page.length > 0; ) {
    for (const { cursor, content } of page) {
      const { type: event, data, ...fields } = content;
      printJson({ event, cursor, ...fields, data: data && Buffer.from(data).toString("base64") });
    }
    page = await client.readInbox(page.at(-1).cursor);
  }
}

const COMMANDS = {
  link: (client) => console.log(client.getLinkCode()),
  async status(client) {
    const { deviceId, silentMembers, queuedCount } = await client.getStatus();
    printJson({ id: deviceId, silent: silentMembers, outbox: { queued: queuedCount } });
  },
  async send(client) {
    const receipt = await client.send(await buffer(process.stdin));
    await client.flush({ timeLimitMs: SYNC_TIMEOUT_MS });
    await client.waitUntilSent(receipt, { timeLimitMs: SYNC_TIMEOUT_MS });
  },
  async recv(client) {
    const deadline = performance.now() + 1000 * Number.parseFloat(values.timeout ?? "30s");
    // A sync waits for space until its time limit.
    const storageFailure = new Promise((_, reject) => {
      const checkStorage = () => performance.now() > deadline && client.getProgress().storageError;
      setInterval(() => checkStorage() && reject(checkStorage()), 100).unref();
    });
    storageFailure.catch(() => {});
    try {
      for (;;) {
        const { type } = await Promise.race([client.syncOnce(SYNC_TIMEOUT_MS), storageFailure]);
        if (type === "synced") break;
        if (performance.now() > deadline) throw new Error(`outcome=${type}`);
      }
    } finally {
      await printInbox(client);
    }
  },
  async delete(client) {
    await client.deleteBlobs(ids);
    await client.setOnline(true);
    await client.waitUntilDeleted({ timeLimitMs: SYNC_TIMEOUT_MS });
  },
  prune: async (client) => console.log(`pruned record_count=${await client.prune(values.through)}`),
  async run(client) {
    await client.subscribeEvents(({ type, ...fields }) =>
      printJson({ event: type === "accepted" ? "queued" : type, ...fields }),
    );
    await client.setOnline(true);
    for await (const line of createInterface(process.stdin)) {
      const { key, data } = JSON.parse(line);
      client.send(Buffer.from(data, "base64"), { key }).catch(({ message }) => printJson({ event: "error", key, message }));
    }
  },
};

let client;
try {
  const startOptions = { storageKey: new Uint8Array(32).fill(7), isOnline: false };
  client = await (command === "link"
    ? Client.link(values.dir, { ...startOptions, relayUrl: values.relay, name: values.name })
    : Client.open(values.dir, startOptions));
  await COMMANDS[command](client);
} catch (error) {
  console.error(`error: ${error.message}`);
  process.exitCode = 1;
} finally {
  await client?.close();
}
