/** A device's files in a directory. */

import fs from "node:fs";
import { dirname, join } from "node:path";

import { SorrelError } from "../error.js";
import { type DeviceFile, type DeviceStorage, FILE_NAMES } from "../host.js";
import type { StartMode } from "../messages.js";
import { lockDirectory } from "./lock.js";

/** It is never written, so only a copy or a restore changes its inode or its change time. */
const INSTANCE_FILE_NAME = "device.instance";
/** It follows the first commit, so an empty database beside it is damaged. */
const COMMIT_MARKER_NAME = "device.committed";

export async function openStorage(
  directory: string,
  mode: StartMode,
  storageKey: Uint8Array | undefined,
): Promise<DeviceStorage> {
  const [databasePath, markerPath] = [join(directory, "device.db"), join(directory, COMMIT_MARKER_NAME)];
  if (mode !== "open") {
    createDirectory(directory);
  } else if (!fs.existsSync(databasePath)) {
    throw new SorrelError("deviceNotFound", `directory=${directory} holds no device`);
  }
  const releaseLock = await lockDirectory(directory);
  const files = new Map<string, DeviceFile>();
  const close = async () => {
    for (const file of files.values()) file.close();
    files.clear();
    await releaseLock();
  };
  const confirmDevice = async () => {
    if (fs.existsSync(markerPath)) return;
    openFile(markerPath).close();
    syncDirectory(directory);
  };
  try {
    const databaseBytes = fs.statSync(databasePath, { throwIfNoEntry: false })?.size;
    if (databaseBytes === undefined) fs.rmSync(markerPath, { force: true });
    // SQLite would initialize the file, and discard the write-ahead log beside it.
    if (databaseBytes === 0 && fs.existsSync(markerPath)) {
      throw new SorrelError("storageCorrupt", `databasePath=${databasePath} is empty`);
    }
    for (const name of [...FILE_NAMES, INSTANCE_FILE_NAME]) files.set(name, openFile(join(directory, name)));
    syncDirectory(directory);
    const instance = fs.statSync(join(directory, INSTANCE_FILE_NAME), { bigint: true });
    const instanceId = `${fs.statSync(databasePath, { bigint: true }).ino}/${instance.ino}/${instance.ctimeNs}`;
    return { files, storageKey, instanceId, confirmDevice, close };
  } catch (error) {
    await close();
    throw error;
  }
}

function createDirectory(directory: string): void {
  const firstCreated = fs.mkdirSync(directory, { recursive: true, mode: 0o700 });
  for (let path = directory; firstCreated && path.startsWith(firstCreated); path = dirname(path)) {
    syncDirectory(dirname(path));
  }
}

function syncDirectory(directory: string): void {
  const descriptor = fs.openSync(directory, "r");
  try {
    fs.fsyncSync(descriptor);
  } finally {
    fs.closeSync(descriptor);
  }
}

function openFile(path: string): DeviceFile {
  const descriptor = fs.openSync(path, fs.constants.O_RDWR | fs.constants.O_CREAT, 0o600);
  return {
    read: (buffer, offset) => fs.readSync(descriptor, buffer, 0, buffer.length, offset),
    write: (buffer, offset) => reportFullDisk(() => fs.writeSync(descriptor, buffer, 0, buffer.length, offset)),
    truncate: (sizeBytes) => reportFullDisk(() => fs.ftruncateSync(descriptor, sizeBytes)),
    getSize: () => fs.fstatSync(descriptor).size,
    flush: () => reportFullDisk(() => fs.fdatasyncSync(descriptor)),
    close: () => fs.closeSync(descriptor),
  };
}

function reportFullDisk<T>(operation: () => T): T {
  try {
    return operation();
  } catch (error) {
    const { code, message } = error as NodeJS.ErrnoException;
    throw code === "ENOSPC" || code === "EDQUOT" ? new DOMException(message, "QuotaExceededError") : error;
  }
}
