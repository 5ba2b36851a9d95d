// Connecting to gateways that hang or refuse.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";

import { startNodeApp } from "./support/apps.js";
import { UNREACHABLE_URL } from "./support/group.js";
import { createDirectory, TEST_OPTIONS, waitUntil } from "./support/relay.js";

/**
 * Returns the address of a server on the loopback interface.
 * @param {import("node:test").TestContext} context
 * @param {(socket: import("node:net").Socket) => void} handleConnection
 */
async function startServer(context, handleConnection) {
  const server = createServer(handleConnection).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => void server.close());
  return `127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
}

test("redials a refusing gateway while another hangs", TEST_OPTIONS, async (context) => {
  let [refusalCount, timeoutCount] = [0, 0];
  const addresses = [
    await startServer(context, (socket) => {
      socket.on("error", () => {}).on("close", () => timeoutCount++);
      socket.resume();
    }),
    await startServer(context, (socket) => {
      refusalCount++;
      socket.destroy();
    }),
  ];
  const app = await startNodeApp(context, createDirectory());
  await app.run(
    async (app, { location, relayUrl }) => {
      app.client = await app.Client.create(location, { ...app.options, relayUrl, name: "Web" });
    },
    { location: app.location, relayUrl: UNREACHABLE_URL.replace("127.0.0.1:1", addresses.join()) },
  );

  await waitUntil(context, () => refusalCount >= 2);

  assert.equal(timeoutCount, 0);
});
