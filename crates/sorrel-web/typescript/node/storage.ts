/** A device's files in a directory. */

import fs from "node:fs";
import { dirname, join } from "node:path";

import { SorrelError } from "../error.js";
import { type DeviceDirectory, type DeviceFile, type DeviceStorage, FILE_NAMES } from "../host.js";
import type { StartMode } from "../messages.js";
import { lockDirectory } from "./lock.js";

/** It is never written, so only a copy or a restore changes its inode or its change time. */
const INSTANCE_FILE_NAME = "device.instance";
/** The module creates it after the database's header, and takes an empty database beside it for damaged. */
const MARKER_FILE_NAME = "device.lock";

const RESERVE_FILE_NAME = "device.reserve";
const RESERVE_STEP_BYTES = 256 << 10;

const STAT_BLOCK_BYTES = 512;

/** By the code of a system call's error: its name for the module. */
const ERROR_NAMES = new Map([
  ["ENOSPC", "QuotaExceededError"],
  ["EDQUOT", "QuotaExceededError"],
  ["ENOENT", "NotFoundError"],
  ["EEXIST", "InvalidModificationError"],
]);

export async function openStorage(
  path: string,
  mode: StartMode,
  storageKey: Uint8Array | undefined,
): Promise<DeviceStorage> {
  const databasePath = join(path, "device.db");
  if (mode !== "open") {
    createDirectory(path);
  } else if (!fs.existsSync(databasePath)) {
    throw new SorrelError("deviceNotFound", `directory=${path} holds no device`);
  }
  const releaseLock = await lockWithReserve(path);
  const [directory, files] = [openDirectory(path), new Map<string, DeviceFile>()];
  const close = async () => {
    for (const file of files.values()) file.close();
    files.clear();
    await releaseLock();
  };
  try {
    if (!fs.existsSync(databasePath)) fs.rmSync(join(path, MARKER_FILE_NAME), { force: true });
    for (const name of [...FILE_NAMES, INSTANCE_FILE_NAME]) files.set(name, directory.openFile(name, true, false));
    directory.syncDirectory();
    return { files, storageKey, directory, confirmDevice: async () => {}, waitUntilDurable: async () => {}, close };
  } catch (error) {
    await close();
    throw error;
  }
}

/** XFS needs some MiB to create the lock's socket. The module, which refills the reserve, has no files before that. */
async function lockWithReserve(path: string): Promise<() => Promise<void>> {
  for (const reservePath = join(path, RESERVE_FILE_NAME); ;) {
    try {
      return await lockDirectory(path);
    } catch (error) {
      if (ERROR_NAMES.get((error as NodeJS.ErrnoException).code ?? "") !== "QuotaExceededError") throw error;
      const reserveBytes = fs.statSync(reservePath, { throwIfNoEntry: false })?.size;
      if (!reserveBytes) throw new SorrelError("storageFull", `directory=${path} has no space for its lock`, true);
      fs.truncateSync(reservePath, Math.max(0, reserveBytes - RESERVE_STEP_BYTES));
    }
  }
}

function createDirectory(path: string): void {
  fs.mkdirSync(path, { recursive: true, mode: 0o700 });
  // A directory that has other content is not the device's alone, so it keeps its mode.
  if (fs.readdirSync(path).length === 0) fs.chmodSync(path, 0o700);
  // Any ancestor may be as new as the device: the app may have created it. One that cannot be opened is older.
  const fileSystemId = fs.statSync(path).dev;
  for (let child = path; child !== dirname(child) && fs.statSync(dirname(child)).dev === fileSystemId;) {
    child = dirname(child);
    try {
      syncDirectory(child);
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code === "EACCES") break;
      throw error;
    }
  }
}

function syncDirectory(path: string): void {
  const descriptor = fs.openSync(path, "r");
  try {
    fs.fsyncSync(descriptor);
  } finally {
    fs.closeSync(descriptor);
  }
}

function openDirectory(path: string): DeviceDirectory {
  return convertErrors<DeviceDirectory>({
    openFile(name, shouldCreate, mustBeNew) {
      const { O_CREAT, O_EXCL, O_RDWR } = fs.constants;
      const flags = O_RDWR | (shouldCreate ? O_CREAT : 0) | (mustBeNew ? O_EXCL : 0);
      // The module needs the times of its empty files to be durable too.
      return wrapFile(fs.openSync(join(path, name), flags, 0o600), !FILE_NAMES.includes(name));
    },
    readStatus(name) {
      const { ino, ctimeMs, mtimeMs, size, blocks } = fs.statSync(join(path, name));
      const [times, allocatedBytes] = [
        { changeTimeMs: ctimeMs, modificationTimeMs: mtimeMs },
        blocks * STAT_BLOCK_BYTES,
      ];
      return { ...times, fileIndex: ino, sizeBytes: size, allocatedBytes };
    },
    setModificationTime: (name, timeMs) => fs.utimesSync(join(path, name), new Date(timeMs), new Date(timeMs)),
    removeFile: (name) => fs.unlinkSync(join(path, name)),
    syncDirectory: () => syncDirectory(path),
    readDatabaseId() {
      const instance = fs.statSync(join(path, INSTANCE_FILE_NAME), { bigint: true });
      return `${fs.statSync(join(path, "device.db"), { bigint: true }).ino}/${instance.ino}/${instance.ctimeNs}`;
    },
    readVolume() {
      const { bavail, blocks, bsize, type } = fs.statfsSync(path);
      if (blocks === 0) throw new DOMException("the file system reports no size", "NotSupportedError");
      const linuxType = process.platform === "linux" ? type : undefined;
      return { freeBytes: bavail * bsize, totalBytes: blocks * bsize, linuxType };
    },
  });
}

function wrapFile(descriptor: number, shouldSyncTimes: boolean): DeviceFile {
  return convertErrors<DeviceFile>({
    read: (buffer, offset) => fs.readSync(descriptor, buffer, 0, buffer.length, offset),
    write: (buffer, offset) => fs.writeSync(descriptor, buffer, 0, buffer.length, offset),
    truncate: (sizeBytes) => fs.ftruncateSync(descriptor, sizeBytes),
    getSize: () => fs.fstatSync(descriptor).size,
    flush: () => (shouldSyncTimes ? fs.fsyncSync(descriptor) : fs.fdatasyncSync(descriptor)),
    close: () => fs.closeSync(descriptor),
  });
}

/** Returns `methods`, each of which throws errors with the names of `ERROR_NAMES`. */
function convertErrors<T extends object>(methods: T): T {
  const wrapMethod =
    (method: (...parameters: unknown[]) => unknown) =>
    (...parameters: unknown[]) => {
      try {
        return method(...parameters);
      } catch (error) {
        const { code = "", message } = error as NodeJS.ErrnoException;
        throw ERROR_NAMES.has(code) ? new DOMException(message, ERROR_NAMES.get(code)) : error;
      }
    };
  return Object.fromEntries(Object.entries(methods).map(([name, method]) => [name, wrapMethod(method)])) as T;
}
