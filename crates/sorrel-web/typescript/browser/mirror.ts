/**
 * A copy of a new device's files in IndexedDB.
 *
 * A flush covers a file's bytes. Chromium never syncs its index of the files, so a power loss deletes a new one
 * until the operating system has written that index by itself. Linux does after up to 40 s. A strict
 * transaction of IndexedDB is durable at once, so until then a result waits for its commit to be mirrored.
 *
 * IndexedDB keeps deleted values in its own files, but stores a `Blob` as a file that it deletes. So the chunks,
 * which have blobs and keys that the database later erases, are encrypted with a key in a `Blob`.
 */

import type { DeviceFile } from "../host.js";
import { listKeys, readValue, updateStore } from "./key_store.js";

const MIRROR_DURATION_MS = 60_000;
const CHUNK_BYTES = 64 << 10;

const STATE_KEY = "mirror";
const SECRET_KEY = "mirror-secret";
/** A chunk's key is its file's name and its index. Arrays follow all other keys. */
const getChunkRange = () => IDBKeyRange.lowerBound([]);

interface MirrorState {
  /** When the files were created, in the time of `Date.now`. */
  startTimeMs: number;
  /** The files have only a part of the chunks. */
  isRestoring: boolean;
}

interface SealedChunk {
  nonce: Uint8Array<ArrayBuffer>;
  ciphertext: ArrayBuffer;
}

export class Mirror {
  readonly #keyStore: IDBDatabase;
  readonly #files = new Map<string, DeviceFile>();
  /** By file name. */
  readonly #changedChunks = new Map<string, Set<number>>();
  #state: MirrorState | undefined;
  /** The first copy replaces the secret and all chunks, which may be older than the files, as after a kill. */
  #chunkKey: CryptoKey | undefined;
  #hasFlushed = false;
  #update: Promise<void> = Promise.resolve();
  #end: Promise<void> = Promise.resolve();
  #timer: ReturnType<typeof setTimeout> | undefined;

  private constructor(keyStore: IDBDatabase, state: MirrorState | undefined) {
    [this.#keyStore, this.#state] = [keyStore, state];
  }

  /** Call it before the files are created, which would hide that they were lost. */
  static async open(keyStore: IDBDatabase, isFileMissing: boolean): Promise<Mirror> {
    const mirror = new Mirror(keyStore, await readValue<MirrorState>(keyStore, STATE_KEY));
    if (mirror.#state && isFileMissing) await mirror.#writeState(true);
    return mirror;
  }

  /** Returns `file` with its changes recorded. */
  watchFile(name: string, file: DeviceFile): DeviceFile {
    this.#files.set(name, file);
    this.#changedChunks.set(name, new Set());
    return {
      ...file,
      write: (buffer, offset) => {
        this.#markChunks(name, offset, offset + buffer.length);
        return file.write(buffer, offset);
      },
      truncate: (sizeBytes) => {
        if (this.#state) this.#markChunks(name, sizeBytes, file.getSize());
        file.truncate(sizeBytes);
      },
      flush: () => {
        file.flush();
        this.#hasFlushed = true;
      },
    };
  }

  /** Writes the mirror into the watched files, if they were lost. */
  async restoreFiles(): Promise<void> {
    if (!this.#state?.isRestoring) return;
    for (const file of this.#files.values()) file.truncate(0);
    const secret = await readValue<Blob>(this.#keyStore, SECRET_KEY);
    // A device that has none has had no commit.
    if (secret) await this.#writeChunks(await importSecret(await secret.arrayBuffer()));
    for (const file of this.#files.values()) file.flush();
    await this.#writeState(false);
  }

  /** Mirrors the files of a new device, or continues for the rest of an earlier duration. */
  async start(isNewDevice: boolean): Promise<void> {
    if (isNewDevice) await this.#writeState(false);
    if (!this.#state) return;
    for (const [name, file] of this.#files) this.#markChunks(name, 0, file.getSize());
    this.#hasFlushed = !isNewDevice;
    const remainingMs = Math.min(this.#state.startTimeMs + MIRROR_DURATION_MS - Date.now(), MIRROR_DURATION_MS);
    if (remainingMs <= 0) return this.#deleteMirror();
    this.#end = new Promise((resolve) => {
      this.#timer = setTimeout(() => resolve(this.#deleteMirror()), remainingMs);
    });
  }

  /** Resolves once everything that was flushed survives a power loss. */
  waitUntilDurable(): Promise<void> {
    if (this.#state && this.#hasFlushed) {
      this.#hasFlushed = false;
      // Without room for the mirror, only the time makes the files durable.
      this.#update = this.#update.then(() => this.#copyChangedChunks()).catch(() => this.#end);
    }
    return this.#update;
  }

  /** The mirror stays, since the next opening may follow a power loss. */
  close(): void {
    clearTimeout(this.#timer);
  }

  #markChunks(name: string, startOffset: number, endOffset: number): void {
    if (!this.#state) return;
    for (let index = Math.floor(startOffset / CHUNK_BYTES); index * CHUNK_BYTES < endOffset; index++) {
      this.#changedChunks.get(name)?.add(index);
    }
  }

  /** It reads all chunks in one task, so they are what a kill at that time would leave. */
  async #copyChangedChunks(): Promise<void> {
    if (!this.#state) return;
    const chunks = [...this.#changedChunks].flatMap(([name, indexes]) =>
      [...indexes].map((index) => {
        const buffer = new Uint8Array(CHUNK_BYTES);
        return {
          id: [name, index],
          bytes: buffer.subarray(0, this.#files.get(name)?.read(buffer, index * CHUNK_BYTES)),
        };
      }),
    );
    for (const indexes of this.#changedChunks.values()) indexes.clear();
    const [isFirstCopy, secret] = [!this.#chunkKey, crypto.getRandomValues(new Uint8Array(32))];
    const key = this.#chunkKey ?? (await importSecret(secret));
    this.#chunkKey = key;
    const sealedChunks = await Promise.all(chunks.map(({ bytes }) => bytes.length > 0 && sealChunk(key, bytes)));
    // The mirror may have ended meanwhile.
    if (!this.#state) return;
    await updateStore(this.#keyStore, (store) => {
      if (isFirstCopy) {
        store.delete(getChunkRange());
        store.put(new Blob([secret]), SECRET_KEY);
      }
      for (const [index, { id }] of chunks.entries()) {
        if (sealedChunks[index]) store.put(sealedChunks[index], id);
        else store.delete(id);
      }
    });
  }

  async #writeChunks(key: CryptoKey): Promise<void> {
    for (const id of await listKeys(this.#keyStore, getChunkRange())) {
      const [name, index] = id as [string, number];
      const { nonce, ciphertext } = (await readValue(this.#keyStore, id)) as SealedChunk;
      const bytes = new Uint8Array(await crypto.subtle.decrypt({ name: "AES-GCM", iv: nonce }, key, ciphertext));
      if (this.#files.get(name)?.write(bytes, index * CHUNK_BYTES) !== bytes.length) {
        throw new DOMException(`a write of byteCount=${bytes.length} was incomplete`, "QuotaExceededError");
      }
    }
  }

  async #writeState(isRestoring: boolean): Promise<void> {
    const state = { startTimeMs: Date.now(), isRestoring };
    await updateStore(this.#keyStore, (store) => store.put(state, STATE_KEY));
    this.#state = state;
  }

  /** After a failure, the next opening repeats it. */
  async #deleteMirror(): Promise<void> {
    this.#state = undefined;
    const deletion = updateStore(this.#keyStore, (store) => {
      store.delete(STATE_KEY);
      store.delete(SECRET_KEY);
      store.delete(getChunkRange());
    });
    await deletion.catch(() => {});
  }
}

function importSecret(secret: BufferSource): Promise<CryptoKey> {
  return crypto.subtle.importKey("raw", secret, "AES-GCM", false, ["encrypt", "decrypt"]);
}

async function sealChunk(key: CryptoKey, bytes: BufferSource): Promise<SealedChunk> {
  const nonce = crypto.getRandomValues(new Uint8Array(12));
  return { nonce, ciphertext: await crypto.subtle.encrypt({ name: "AES-GCM", iv: nonce }, key, bytes) };
}
