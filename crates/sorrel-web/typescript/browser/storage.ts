/** A device's files in the origin private file system. The caller holds the leader lock. */

import { SorrelError } from "../error.js";
import { type DeviceDirectory, type DeviceFile, type DeviceStorage, FILE_NAMES } from "../host.js";
import type { StartMode } from "../messages.js";
import {
  type DeviceRecord,
  deleteKeyStore,
  generateWrappedKey,
  openKeyStore,
  readRecord,
  unwrapKey,
  writeRecord,
} from "./key_store.js";
import { LossWatcher } from "./loss_watcher.js";
import { Mirror } from "./mirror.js";
import { RESERVE_FILE_NAME, Reserve } from "./reserve.js";

/** A browser releases an ended worker's files some time after its locks. */
const FILE_RELEASE_TIMEOUT_MS = 60_000;
const FILE_RETRY_DELAY_MS = 20;

/** Only workers have it, so TypeScript's types for pages do not. */
interface SyncAccessHandle extends Omit<DeviceFile, "read" | "write"> {
  read(buffer: Uint8Array, options: { at: number }): number;
  write(buffer: Uint8Array, options: { at: number }): number;
}

/** A browser opens, lists and measures only asynchronously, so no file exists except those of `FILE_NAMES` and `reserve`. */
function buildDirectory(reserve: Reserve): DeviceDirectory {
  return {
    openFile(name, shouldCreate) {
      if (name === RESERVE_FILE_NAME) return reserve.getFile(shouldCreate);
      return throwError(shouldCreate ? "NotSupportedError" : "NotFoundError");
    },
    readStatus(name) {
      if (name !== RESERVE_FILE_NAME) throwError(FILE_NAMES.includes(name) ? "NotSupportedError" : "NotFoundError");
      const sizeBytes = reserve.getFile(false).getSize();
      return { fileIndex: 0, changeTimeMs: 0, modificationTimeMs: 0, sizeBytes, allocatedBytes: sizeBytes };
    },
    setModificationTime: () => throwError("NotSupportedError"),
    removeFile: (name) => (name === RESERVE_FILE_NAME ? reserve.removeFile() : throwError("NotFoundError")),
    syncDirectory: () => {},
    readDatabaseId: () => throwError("NotSupportedError"),
    readVolume: () => throwError("NotSupportedError"),
  };
}

function throwError(name: string): never {
  throw new DOMException("a browser has only the database's files", name);
}

/** `reportLoss` is called if the browser deletes the origin's data while the device is open. */
export async function openStorage(
  storageName: string,
  mode: StartMode,
  suppliedKey: Uint8Array | undefined,
  reportLoss: (error: SorrelError) => void,
): Promise<DeviceStorage> {
  const keyStore = await openKeyStore(storageName);
  const files = new Map<string, DeviceFile>();
  let mirror: Mirror | undefined;
  let reserve: Reserve | undefined;
  let lossWatcher: LossWatcher | undefined;
  const close = async () => {
    await mirror?.waitUntilDurable();
    mirror?.close();
    for (const file of files.values()) file.close();
    files.clear();
    await reserve?.close();
    await lossWatcher?.close();
    keyStore.close();
  };
  try {
    const root = await navigator.storage.getDirectory();
    const directory = await root.getDirectoryHandle(getDirectoryName(storageName), { create: true });
    mirror = await Mirror.open(keyStore, await isFileMissing(directory));
    for (const name of FILE_NAMES) files.set(name, mirror.watchFile(name, await openFile(directory, name)));
    await mirror.restoreFiles();
    const hasData = [...files.values()].some((file) => file.getSize() > 0);
    let record = await readRecord(keyStore);
    if (hasData ? !record && !suppliedKey : mode === "open" && record?.isCommitted) {
      throw describeLoss(storageName, hasData ? "storage key" : "database");
    }
    if (!hasData && mode === "open") {
      const message = `name=${storageName} holds no device; if it did, the browser has deleted the site's data`;
      throw new SorrelError("deviceNotFound", message);
    }
    if (!hasData) {
      // The key is durable before anything is encrypted with it.
      const wrappedKey = suppliedKey ? undefined : await generateWrappedKey();
      record = { isCommitted: false, storageId: crypto.randomUUID(), wrappedKey };
      await writeRecord(keyStore, record);
    }
    const storageKey = suppliedKey ?? (await readGeneratedKey(record, mode, storageName));
    await mirror.start(!hasData);
    lossWatcher = new LossWatcher(storageName, keyStore, () => reportLoss(describeLoss(storageName, "storage")));
    reserve = new Reserve(() => openFile(directory, RESERVE_FILE_NAME));
    await reserve.open();
    // The commit after a removal of the reserve may restore it.
    const waitUntilDurable = async () =>
      void (await Promise.all([mirror?.waitUntilDurable(), reserve?.waitUntilOpen()]));
    const confirmDevice = async () => {
      await waitUntilDurable();
      if (!record?.isCommitted) await writeRecord(keyStore, { ...record, isCommitted: true });
    };
    return {
      files,
      storageKey,
      storageId: record?.storageId,
      directory: buildDirectory(reserve),
      confirmDevice,
      waitUntilDurable,
      close,
    };
  } catch (error) {
    await close();
    throw error;
  }
}

export async function eraseStorage(storageName: string): Promise<void> {
  const [root, name] = [await navigator.storage.getDirectory(), getDirectoryName(storageName)];
  await root.getDirectoryHandle(name, { create: true });
  await retryWhileInUse(() => root.removeEntry(name, { recursive: true }));
  await deleteKeyStore(storageName);
}

function getDirectoryName(storageName: string): string {
  return `sorrel-${storageName}`;
}

function describeLoss(storageName: string, part: string): SorrelError {
  const message = `the browser has deleted the ${part} of name=${storageName}; erase it, and link the device again`;
  return new SorrelError("storageLost", message);
}

function readGeneratedKey(record: DeviceRecord | undefined, mode: StartMode, storageName: string) {
  if (record?.wrappedKey) return unwrapKey(record.wrappedKey);
  throw mode === "open"
    ? new SorrelError("wrongStorageKey", "the device was created with a storage key, and none was given")
    : new SorrelError("deviceExists", `name=${storageName} already holds a device`);
}

/** An empty database counts as missing. */
async function isFileMissing(directory: FileSystemDirectoryHandle): Promise<boolean> {
  try {
    const [database] = await Promise.all(
      FILE_NAMES.map(async (name) => (await directory.getFileHandle(name)).getFile()),
    );
    return database?.size === 0;
  } catch (error) {
    if (error instanceof DOMException && error.name === "NotFoundError") return true;
    throw error;
  }
}

async function openFile(directory: FileSystemDirectoryHandle, name: string): Promise<DeviceFile> {
  const file = (await directory.getFileHandle(name, { create: true })) as FileSystemFileHandle & {
    createSyncAccessHandle(): Promise<SyncAccessHandle>;
  };
  const handle = await retryWhileInUse(() => file.createSyncAccessHandle());
  return {
    read: (buffer, offset) => handle.read(buffer, { at: offset }),
    write: (buffer, offset) => handle.write(buffer, { at: offset }),
    truncate: (sizeBytes) => handle.truncate(sizeBytes),
    getSize: () => handle.getSize(),
    flush: () => handle.flush(),
    close: () => handle.close(),
  };
}

async function retryWhileInUse<T>(operation: () => Promise<T>): Promise<T> {
  for (const deadline = performance.now() + FILE_RELEASE_TIMEOUT_MS; ;) {
    try {
      return await operation();
    } catch (error) {
      const isInUse = error instanceof DOMException && error.name === "NoModificationAllowedError";
      if (!isInUse || performance.now() > deadline) throw error;
      await new Promise((resolve) => setTimeout(resolve, FILE_RETRY_DELAY_MS));
    }
  }
}
