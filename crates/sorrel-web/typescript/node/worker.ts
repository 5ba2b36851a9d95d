/** The thread that has a directory open. */

import { readFile } from "node:fs/promises";
import { setImmediate } from "node:timers/promises";
import { type MessagePort, parentPort, workerData } from "node:worker_threads";

import { WebSocket } from "ws";

import type { ClientMessage } from "../messages.js";
import { DeviceServer } from "../server.js";
import { openStorage } from "./storage.js";

/** Node 20 has no WebSocket of its own. */
class DeviceSocket extends WebSocket {
  constructor(address: string, subprotocols: string[]) {
    super(address, subprotocols, { perMessageDeflate: false });
    // An error without a listener would end the thread. The close event follows it.
    this.on("error", () => {});
  }
}
Object.assign(globalThis, { WebSocket: DeviceSocket });

const [port, directory] = [parentPort as MessagePort, workerData as string];
const server = new DeviceServer({
  location: directory,
  loadModule: () => readFile(new URL("../generated/sorrel_web_bg.wasm", import.meta.url)),
  openStorage: (mode, storageKey) => openStorage(directory, mode, storageKey),
  waitForNextTask: () => setImmediate(),
});

port.on("message", async (message: ClientMessage | "stop") => {
  if (message !== "stop") return server.handleMessage(port, message);
  await server.stop();
  // It ends only this thread, whose timers would keep it alive.
  process.exit();
});
