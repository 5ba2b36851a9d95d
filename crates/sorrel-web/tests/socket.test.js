import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { delayUntilDurable } from "../dist/browser/socket.js";

test("a browser's socket sends and closes in order, once the earlier commits are durable", async () => {
  /** @type {unknown[]} */
  const output = [];
  class RecordingSocket {
    get bufferedAmount() {
      return 0;
    }
    send(/** @type {Uint8Array} */ data) {
      output.push([...data]);
    }
    close() {
      output.push("close");
    }
  }
  let finishMirroring = () => {};
  const durability = [new Promise((resolve) => (finishMirroring = () => resolve(0))), Promise.resolve()];
  const Socket = delayUntilDurable(/** @type {any} */ (RecordingSocket), () => /** @type {any} */ (durability.shift()));
  const [socket, buffer] = [new Socket(""), new Uint8Array([1])];

  socket.send(buffer);
  socket.send(buffer.fill(2));
  socket.close();

  await setImmediate();
  assert.deepEqual([output, socket.bufferedAmount], [[], 2]);
  finishMirroring();
  await setImmediate();
  assert.deepEqual([output, socket.bufferedAmount], [[[1], [2], "close"], 0]);
});
