/**
 * A copy of a new device's files in IndexedDB.
 *
 * A flush covers a file's bytes. Chromium never syncs its index of the files, so a power loss deletes a new one
 * until the operating system has written that index by itself. Linux does after up to 40 s. A strict
 * transaction of IndexedDB is durable at once, so until then a result waits for its commit to be mirrored.
 */

import type { DeviceFile } from "../host.js";
import { readValue, updateStore } from "./key_store.js";

const MIRROR_DURATION_MS = 60_000;
const CHUNK_BYTES = 64 << 10;

const STATE_KEY = "mirror";
/** A chunk's key is its file's name and its index. Arrays follow all other keys. */
const getChunkRange = () => IDBKeyRange.lowerBound([]);

interface MirrorState {
  /** When the files were created, in the time of `Date.now`. */
  startTimeMs: number;
  /** The files have only a part of the chunks. */
  isRestoring: boolean;
}

export class Mirror {
  readonly #keyStore: IDBDatabase;
  readonly #files = new Map<string, DeviceFile>();
  /** By file name. */
  readonly #changedChunks = new Map<string, Set<number>>();
  #state: MirrorState | undefined;
  /** The stored chunks may be older than the files, as after a kill. */
  #shouldReplaceChunks = true;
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
    await updateStore(this.#keyStore, (store) => {
      const request = store.openCursor(getChunkRange());
      request.onsuccess = () => {
        if (!request.result) return;
        const [[name, index], chunk] = [request.result.key as [string, number], request.result.value as Uint8Array];
        let isWritten = false;
        try {
          isWritten = this.#files.get(name)?.write(chunk, index * CHUNK_BYTES) === chunk.length;
        } catch {
          // The aborted transaction fails the call.
        }
        if (isWritten) request.result.continue();
        else store.transaction.abort();
      };
    });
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
    await updateStore(this.#keyStore, (store) => {
      if (this.#shouldReplaceChunks) store.delete(getChunkRange());
      this.#shouldReplaceChunks = false;
      for (const [name, indexes] of this.#changedChunks) {
        for (const index of indexes) {
          const buffer = new Uint8Array(CHUNK_BYTES);
          const byteCount = this.#files.get(name)?.read(buffer, index * CHUNK_BYTES) ?? 0;
          if (byteCount > 0) store.put(buffer.slice(0, byteCount), [name, index]);
          else store.delete([name, index]);
        }
        indexes.clear();
      }
    });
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
      store.delete(getChunkRange());
    });
    await deletion.catch(() => {});
  }
}
