/** The package in Node. */

import { resolve } from "node:path";
import { Worker } from "node:worker_threads";

import { DeviceClient } from "../client.js";
import { describeError, SorrelError } from "../error.js";
import type { StartMode, Transport, TransportListener } from "../messages.js";
import { Session } from "../session.js";
import type { ClientOptions, CreateOptions } from "../types.js";

export type * from "../types.js";
export { SorrelError };

/** Node has no key store, so the app keeps the key. */
interface KeyOption {
  storageKey: Uint8Array;
}

/** A device in a directory, which one client at a time may open. It keeps the process alive until it is closed. */
export class Client extends DeviceClient {
  /** Creates a device and a new group in `directory`, which must not hold a device. */
  static create(directory: string, options: CreateOptions & KeyOption): Promise<Client> {
    return startClient(directory, "create", options);
  }

  /** Creates a device that waits until a member adds its link code. */
  static link(directory: string, options: CreateOptions & KeyOption): Promise<Client> {
    return startClient(directory, "link", options);
  }

  /** Opens the device and resumes its outbox. */
  static open(directory: string, options: ClientOptions & KeyOption): Promise<Client> {
    return startClient(directory, "open", options);
  }
}

async function startClient(directory: string, mode: StartMode, options: ClientOptions): Promise<Client> {
  if (!(options?.storageKey instanceof Uint8Array)) {
    throw new SorrelError("invalidArgument", "storageKey is invalid: expected a Uint8Array of 32 random bytes");
  }
  const session = new Session((listener) => startWorker(resolve(directory), listener), mode, options);
  return new Client(session, (await session.started).linkCode);
}

/** The device runs on its own thread, because its commits block. */
function startWorker(directory: string, listener: TransportListener): Transport {
  // The process's options, such as `--input-type`, need not suit this module.
  const worker = new Worker(new URL("./worker.js", import.meta.url), { workerData: directory, execArgv: [] });
  const exit = new Promise((resolveExit) => worker.once("exit", resolveExit));
  worker.on("online", () => listener.handleAttached());
  worker.on("message", (message) => listener.handleMessage(message));
  worker.on("error", (error) => listener.handleMessage({ type: "failure", error: describeError(error) }));
  return {
    postMessage: (message) => worker.postMessage(message),
    async close() {
      worker.postMessage("stop");
      await exit;
    },
  };
}
