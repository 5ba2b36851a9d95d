/** The record in IndexedDB that says that a device exists, and has its storage key. */

const STORE_NAME = "device";
const RECORD_KEY = "record";

export interface DeviceRecord {
  /** The database has had its first commit. */
  isCommitted: boolean;
  /** Random. Release 0.4.0 has stored none. */
  storageId?: string;
  /** Absent if the app supplies the storage key. */
  wrappedKey?: WrappedKey;
}

interface WrappedKey {
  /** Scripts can use it, but not export it. */
  wrappingKey: CryptoKey;
  nonce: Uint8Array<ArrayBuffer>;
  ciphertext: ArrayBuffer;
}

export async function openKeyStore(storageName: string): Promise<IDBDatabase> {
  const request = indexedDB.open(`sorrel/${storageName}`, 1);
  request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
  return waitForRequest(request);
}

export async function deleteKeyStore(storageName: string): Promise<void> {
  await waitForRequest(indexedDB.deleteDatabase(`sorrel/${storageName}`));
}

export function readRecord(keyStore: IDBDatabase): Promise<DeviceRecord | undefined> {
  return readValue(keyStore, RECORD_KEY);
}

export function writeRecord(keyStore: IDBDatabase, record: DeviceRecord): Promise<void> {
  return updateStore(keyStore, (store) => store.put(record, RECORD_KEY));
}

export function readValue<T>(keyStore: IDBDatabase, key: IDBValidKey): Promise<T | undefined> {
  return waitForRequest(keyStore.transaction(STORE_NAME).objectStore(STORE_NAME).get(key));
}

export function listKeys(keyStore: IDBDatabase, range: IDBKeyRange): Promise<IDBValidKey[]> {
  return waitForRequest(keyStore.transaction(STORE_NAME).objectStore(STORE_NAME).getAllKeys(range));
}

/** Makes all changes of `update` or none, and resolves once they survive a power loss. */
export async function updateStore(keyStore: IDBDatabase, update: (store: IDBObjectStore) => unknown): Promise<void> {
  const transaction = keyStore.transaction(STORE_NAME, "readwrite", { durability: "strict" });
  try {
    update(transaction.objectStore(STORE_NAME));
  } catch (error) {
    transaction.abort();
    throw error;
  }
  await new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => reject(transaction.error ?? new Error("the transaction of IndexedDB was aborted"));
  });
}

export async function generateWrappedKey(): Promise<WrappedKey> {
  const algorithm = { name: "AES-GCM", length: 256 };
  const wrappingKey = await crypto.subtle.generateKey(algorithm, false, ["encrypt", "decrypt"]);
  const [nonce, key] = [crypto.getRandomValues(new Uint8Array(12)), crypto.getRandomValues(new Uint8Array(32))];
  const ciphertext = await crypto.subtle.encrypt({ name: "AES-GCM", iv: nonce }, wrappingKey, key);
  return { wrappingKey, nonce, ciphertext };
}

export async function unwrapKey({ wrappingKey, nonce, ciphertext }: WrappedKey): Promise<Uint8Array> {
  return new Uint8Array(await crypto.subtle.decrypt({ name: "AES-GCM", iv: nonce }, wrappingKey, ciphertext));
}

function waitForRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
