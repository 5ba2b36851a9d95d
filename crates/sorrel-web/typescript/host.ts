/** What the WebAssembly module needs from its worker. It finds this as the global `sorrelHost`. */

import { BufferedFile } from "./buffered_file.js";
import type { StartMode } from "./messages.js";

export const FILE_NAMES = ["device.db", "device.db-journal", "device.db-wal"];

/** Every method blocks. On a full disk it throws an error named `QuotaExceededError`. */
export interface DeviceFile {
  /** Returns the number of bytes, which is less than the buffer's only at the end of the file. */
  read(buffer: Uint8Array, offset: number): number;
  write(buffer: Uint8Array, offset: number): number;
  truncate(sizeBytes: number): void;
  getSize(): number;
  /** Returns once the earlier writes survive a power loss. */
  flush(): void;
  close(): void;
}

/** A device's files, to which this worker has exclusive access. */
export interface DeviceStorage {
  /** By the names of `FILE_NAMES`. */
  files: Map<string, DeviceFile>;
  storageKey: Uint8Array | undefined;
  /** A text that differs in a copy of the files, if the platform can tell. */
  instanceId: string | undefined;
  /** Follows the first commit of a new device, and every opening. */
  confirmDevice(): Promise<void>;
  close(): Promise<void>;
}

export interface Platform {
  /** Names the device in errors. */
  location: string;
  loadModule(): Promise<BufferSource | Response>;
  openStorage(mode: StartMode, storageKey: Uint8Array | undefined): Promise<DeviceStorage>;
  /** Resolves after the event loop has run the tasks that are queued now. */
  waitForNextTask(): Promise<void>;
}

export function installHost(platform: Platform, storage: DeviceStorage): void {
  const files = new Map(FILE_NAMES.map((name) => [name, new BufferedFile(storage.files.get(name) as DeviceFile)]));
  const sorrelHost = {
    getFile(name: string): DeviceFile {
      const file = files.get(name);
      if (!file) throw new Error(`fileName=${name} is not one of the device's files`);
      return file;
    },
    getInstanceId: () => storage.instanceId,
    waitForNextTask: platform.waitForNextTask,
  };
  Object.assign(globalThis, { sorrelHost });
}
