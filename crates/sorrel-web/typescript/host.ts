/** What the WebAssembly module needs from its worker. It finds this as the global `sorrelHost`. */

import { BufferedFile } from "./buffered_file.js";
import type { StartMode } from "./messages.js";

export const FILE_NAMES = ["device.db", "device.db-journal", "device.db-wal"];

/**
 * Every method blocks. The module knows errors by their names: `QuotaExceededError` on a full disk, `NotFoundError`,
 * `InvalidModificationError` if a new file exists, and `NotSupportedError`.
 */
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

/** The operations with which the module detects copies and keeps space free. They behave like `DeviceFile`'s. */
export interface DeviceDirectory {
  openFile(name: string, shouldCreate: boolean, mustBeNew: boolean): DeviceFile;
  readStatus(name: string): FileStatus;
  setModificationTime(name: string, timeMs: number): void;
  removeFile(name: string): void;
  syncDirectory(): void;
  /** Returns a text that differs in a copy of the files. */
  readDatabaseId(): string;
  /** `linuxType` is `f_type` of Linux's `statfs`. */
  readVolume(): { freeBytes: number; totalBytes: number; linuxType: number | undefined };
}

interface FileStatus {
  fileIndex: number;
  changeTimeMs: number;
  modificationTimeMs: number;
  sizeBytes: number;
  allocatedBytes: number;
}

/** A device's files, to which this worker has exclusive access. */
export interface DeviceStorage {
  /** By the names of `FILE_NAMES`. */
  files: Map<string, DeviceFile>;
  storageKey: Uint8Array | undefined;
  /** It differs for a later device in the same location, where a client can outlive an erasure. */
  storageId?: string;
  directory: DeviceDirectory;
  /** Follows the first commit of a new device, and every opening. */
  confirmDevice(): Promise<void>;
  /** Resolves once a power loss cannot delete the files with what was flushed. */
  waitUntilDurable(): Promise<void>;
  close(): Promise<void>;
}

export interface Platform {
  /** Names the device in errors. */
  location: string;
  loadModule(): Promise<BufferSource>;
  openStorage(mode: StartMode, storageKey: Uint8Array | undefined): Promise<DeviceStorage>;
  /** Resolves after the event loop has run the tasks that are queued now. */
  waitForNextTask(): Promise<void>;
}

export function installHost(platform: Platform, storage: DeviceStorage): void {
  const files = new Map(FILE_NAMES.map((name) => [name, new BufferedFile(storage.files.get(name) as DeviceFile)]));
  const { directory } = storage;
  const sorrelHost = {
    ...directory,
    getDatabaseFile(name: string): BufferedFile {
      const file = files.get(name);
      if (!file) throw new Error(`fileName=${name} is not one of the device's files`);
      return file;
    },
    openFile: (name: string, shouldCreate: boolean, mustBeNew: boolean) =>
      files.get(name) ?? directory.openFile(name, shouldCreate, mustBeNew),
    readFileSize: (name: string) => files.get(name)?.getSize() ?? directory.readStatus(name).sizeBytes,
    // It precedes each commit, so at most one is not durable.
    waitForNextTask: () => storage.waitUntilDurable().then(platform.waitForNextTask),
  };
  Object.assign(globalThis, { sorrelHost });
}
