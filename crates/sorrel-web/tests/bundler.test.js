import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { createServer } from "vite";

import { startBrowser } from "./support/apps.js";
import { UNREACHABLE_URL } from "./support/group.js";
import { createDirectory, TEST_OPTIONS } from "./support/relay.js";

test("an app that Vite serves with its defaults creates a device", TEST_OPTIONS, async (context) => {
  // The installed package is in the parent directory.
  const root = createDirectory();
  writeFileSync(join(root, "index.html"), '<!doctype html><script type="module" src="/main.js"></script>');
  writeFileSync(join(root, "main.js"), 'import { Client } from "sorrel"; globalThis.app = { Client };');
  const server = await createServer({
    root,
    logLevel: "error",
    server: { host: "127.0.0.1", port: 0, fs: { allow: [".."] } },
  });
  context.after(() => server.close());
  await server.listen();
  const { openTab } = await startBrowser(context, createDirectory());
  const tab = await openTab(String(server.resolvedUrls?.local[0]).slice(0, -1));

  const seq = await tab.run(async ({ Client }, relayUrl) => {
    const client = await Client.create("notes", { relayUrl, name: "Web", isOnline: false });
    return (await client.send("note")).seq;
  }, UNREACHABLE_URL);
  assert.equal(seq, 1);
});
