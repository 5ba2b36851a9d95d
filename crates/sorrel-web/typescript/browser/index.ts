/** The package in a browser. */

import { DeviceClient } from "../client.js";
import { SorrelError } from "../error.js";
import type { StartMode } from "../messages.js";
import { Session } from "../session.js";
import type { ClientOptions, CreateOptions } from "../types.js";
import { getLeaderLockName, getUsageLockName } from "./election.js";
import { eraseStorage } from "./storage.js";
import { startTransport } from "./transport.js";

export type * from "../types.js";
export { SorrelError };

/** A device in the origin's private storage. Any number of tabs may open it. */
export class Client extends DeviceClient {
  /** Creates a device and a new group under `storageName`, which must not hold a device. */
  static create(storageName: string, options: CreateOptions): Promise<Client> {
    return startClient(storageName, "create", options);
  }

  /** Creates a device that waits until a member adds its link code. */
  static link(storageName: string, options: CreateOptions): Promise<Client> {
    return startClient(storageName, "link", options);
  }

  /** Opens the device and resumes its outbox. Fails with `deviceNotFound` or `storageLost` if it is gone. */
  static open(storageName: string, options: ClientOptions = {}): Promise<Client> {
    return startClient(storageName, "open", options);
  }

  /** Deletes the device for good, as soon as no tab has it open. A later `open` waits for that. Its group must still remove it. */
  static async erase(storageName: string): Promise<void> {
    checkEnvironment(storageName);
    // A frozen page would get the locks, and keep them.
    const pending = new AbortController();
    const options = { signal: pending.signal };
    const cancel = () =>
      pending.abort(new SorrelError("interrupted", "the page was left or frozen before the erasure"));
    for (const type of ["pagehide", "freeze"]) addEventListener(type, cancel, { ...options, capture: true });
    // A tab of release 0.4.0 holds only the second lock.
    await navigator.locks
      .request(getUsageLockName(storageName), options, () =>
        navigator.locks.request(getLeaderLockName(storageName), options, () => eraseStorage(storageName)),
      )
      .finally(() => pending.abort());
  }
}

async function startClient(storageName: string, mode: StartMode, options: ClientOptions): Promise<Client> {
  checkEnvironment(storageName);
  const session = new Session((listener) => startTransport(storageName, listener), mode, options);
  const client = new Client(session, (await session.started).linkCode);
  const reportVisibility = () => {
    if (session.failure) document.removeEventListener("visibilitychange", reportVisibility);
    else client.setForeground(document.visibilityState === "visible").catch(() => {});
  };
  if (typeof document !== "undefined") {
    document.addEventListener("visibilitychange", reportVisibility);
    reportVisibility();
  }
  return client;
}

function checkEnvironment(storageName: string): void {
  if (typeof storageName !== "string" || !/^[\w-]{1,100}$/.test(storageName)) {
    const message = "storageName is invalid: expected 1 to 100 letters, digits, hyphens and underscores";
    throw new SorrelError("invalidArgument", message);
  }
  if (!isSecureContext) {
    throw new SorrelError("storageFailed", "the page needs HTTPS or localhost to use private storage");
  }
}
