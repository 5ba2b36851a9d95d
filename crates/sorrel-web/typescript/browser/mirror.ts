/**
 * A copy of a device's files in IndexedDB.
 *
 * A flush covers a file's bytes. Chromium never syncs its index of the files, so a power loss deletes a new one
 * until the operating system has written that index by itself, which no page can observe. A strict transaction of
 * IndexedDB is durable at once, so a result waits for its commit to be mirrored.
 *
 * The mirror ends only on a full storage, where the device could otherwise neither commit nor free space.
 */

import { type DeviceFile, FILE_NAMES } from "../host.js";
import { listKeys, readValue, updateStore } from "./key_store.js";
import {
  buildTable,
  type ChunkDigest,
  computeDigest,
  generateSecret,
  openChunk,
  type SealedChunk,
  sealChunk,
  splitTable,
} from "./mirror_keys.js";

/** By default, Linux writes the index within 40 s. */
const MIN_DURATION_MS = 60_000;
/** Chromium would store a value of over 64 KiB as a file, with a sync of its own. */
const CHUNK_BYTES = 32 << 10;
/** The chunks that an opening hashes at once. */
const BATCH_CHUNK_COUNT = 128;

const [DATABASE_NAME, ...LOG_NAMES] = FILE_NAMES as [string, ...string[]];

const STATE_KEY = "mirror";
/** A `Blob` with the logs' secret, and then those of the database's chunks. */
const SECRETS_KEY = "mirror-secrets";
const FINGERPRINTS_KEY = "mirror-fingerprints";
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
  /** Of the database, by chunk index. A chunk that was never written may have none. */
  readonly #digests: (ChunkDigest | undefined)[] = [];
  #state: MirrorState | undefined;
  /** Without it, the next copy replaces the logs and their secret. */
  #logSecret: Uint8Array<ArrayBuffer> | undefined;
  #hasFlushed = false;
  #update: Promise<void> = Promise.resolve();
  #end: Promise<void> | undefined;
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
        let byteCount = 0;
        try {
          byteCount = file.write(buffer, offset);
          return byteCount;
        } finally {
          if (byteCount !== buffer.length) void this.#endMirror();
        }
      },
      truncate: (sizeBytes) => {
        const previousBytes = this.#state ? file.getSize() : sizeBytes;
        file.truncate(sizeBytes);
        // An extension only allocates space.
        if (sizeBytes >= previousBytes) return;
        this.#markChunks(name, sizeBytes, previousBytes);
        if (name === DATABASE_NAME) return;
        // It completes an erasure, for which no result may wait.
        [this.#logSecret, this.#hasFlushed] = [undefined, true];
        queueMicrotask(() => void this.waitUntilDurable());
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
    const secrets = await readValue<Blob>(this.#keyStore, SECRETS_KEY);
    // A device that has none has had no commit.
    if (secrets) await this.#writeChunks(splitTable(new Uint8Array(await secrets.arrayBuffer())));
    for (const file of this.#files.values()) file.flush();
    await this.#writeState(false);
  }

  /** Starts the mirror of a new device, or finds the chunks in which an earlier one differs, as after a kill. */
  async start(isNewDevice: boolean): Promise<void> {
    if (isNewDevice) await this.#writeState(false);
    if (!this.#state) return;
    for (let start = 0, count = this.#countChunks(DATABASE_NAME); start < count; start += BATCH_CHUNK_COUNT) {
      const length = Math.min(BATCH_CHUNK_COUNT, count - start);
      const chunks = Array.from({ length }, (_, index) => this.#readChunk(DATABASE_NAME, start + index));
      this.#digests.push(...(await Promise.all(chunks.map(computeDigest))));
    }
    const table = await readValue<Uint8Array<ArrayBuffer>>(this.#keyStore, FINGERPRINTS_KEY);
    const fingerprints = splitTable(table ?? new Uint8Array());
    for (let index = 0; index < Math.max(this.#digests.length, fingerprints.length); index++) {
      if (String(this.#digests[index]?.fingerprint) === String(fingerprints[index])) continue;
      this.#changedChunks.get(DATABASE_NAME)?.add(index);
    }
    this.#hasFlushed = !isNewDevice;
  }

  /** Resolves once everything that was flushed survives a power loss. */
  waitUntilDurable(): Promise<void> {
    if (this.#state && this.#hasFlushed) {
      this.#hasFlushed = false;
      // Without room for the mirror, only the time makes the files durable.
      this.#update = this.#update.then(() => this.#copyChangedChunks()).catch(() => this.#endMirror());
    }
    return this.#update;
  }

  /** The mirror stays, since the next opening may follow a power loss. */
  close(): void {
    clearTimeout(this.#timer);
    this.#state = undefined;
  }

  #markChunks(name: string, startOffset: number, endOffset: number): void {
    if (!this.#state) return;
    for (let index = Math.floor(startOffset / CHUNK_BYTES); index * CHUNK_BYTES < endOffset; index++) {
      this.#changedChunks.get(name)?.add(index);
    }
  }

  #countChunks(name: string): number {
    return Math.ceil((this.#files.get(name)?.getSize() ?? 0) / CHUNK_BYTES);
  }

  #readChunk(name: string, index: number): Uint8Array<ArrayBuffer> {
    const buffer = new Uint8Array(CHUNK_BYTES);
    return buffer.slice(0, this.#files.get(name)?.read(buffer, index * CHUNK_BYTES));
  }

  /** It reads all chunks in one task, so they are what a kill at that time would leave. */
  async #copyChangedChunks(): Promise<void> {
    if (!this.#state) return;
    const replacedLogNames = this.#logSecret ? [] : LOG_NAMES;
    this.#logSecret ??= generateSecret();
    const logSecret = this.#logSecret;
    for (const name of replacedLogNames) this.#markChunks(name, 0, this.#countChunks(name) * CHUNK_BYTES);
    const chunks = [...this.#changedChunks].flatMap(([name, indexes]) =>
      [...indexes].map((index) => ({ name, index, bytes: this.#readChunk(name, index) })),
    );
    for (const indexes of this.#changedChunks.values()) indexes.clear();
    const hasNewSecret = replacedLogNames.length > 0 || chunks.some(({ name }) => name === DATABASE_NAME);
    if (hasNewSecret) this.#digests.length = this.#countChunks(DATABASE_NAME);
    const sealedChunks = await Promise.all(
      chunks.map(async ({ name, index, bytes }) => {
        if (bytes.length === 0) return undefined;
        if (name !== DATABASE_NAME) return sealChunk(logSecret, bytes);
        const digest = await computeDigest(bytes);
        this.#digests[index] = digest;
        return sealChunk(digest.secret, bytes);
      }),
    );
    // The mirror may have ended meanwhile.
    if (!this.#state) return;
    await updateStore(this.#keyStore, (store) => {
      for (const name of replacedLogNames) store.delete(IDBKeyRange.bound([name], [name, []]));
      for (const [position, { name, index }] of chunks.entries()) {
        if (sealedChunks[position]) store.put(sealedChunks[position], [name, index]);
        else if (!replacedLogNames.includes(name)) store.delete([name, index]);
      }
      if (!hasNewSecret) return;
      store.put(new Blob([buildTable([logSecret, ...this.#digests.map((digest) => digest?.secret)])]), SECRETS_KEY);
      store.put(buildTable(this.#digests.map((digest) => digest?.fingerprint)), FINGERPRINTS_KEY);
    });
  }

  async #writeChunks([logSecret, ...databaseSecrets]: BufferSource[]): Promise<void> {
    for (const id of await listKeys(this.#keyStore, getChunkRange())) {
      const [name, index] = id as [string, number];
      const secret = (name === DATABASE_NAME ? databaseSecrets[index] : logSecret) as BufferSource;
      const bytes = await openChunk(secret, (await readValue(this.#keyStore, id)) as SealedChunk);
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

  /** Deletes the mirror once the files have the age `MIN_DURATION_MS`. */
  #endMirror(): Promise<void> {
    const remainingMs = Math.min((this.#state?.startTimeMs ?? 0) + MIN_DURATION_MS - Date.now(), MIN_DURATION_MS);
    this.#end ??= new Promise((resolve) => {
      this.#timer = setTimeout(() => resolve(this.#deleteMirror()), remainingMs);
    });
    return this.#end;
  }

  /** After a failure, the next opening continues the mirror. */
  async #deleteMirror(): Promise<void> {
    if (!this.#state) return;
    this.#state = undefined;
    const deletion = updateStore(this.#keyStore, (store) => {
      for (const key of [STATE_KEY, SECRETS_KEY, FINGERPRINTS_KEY, getChunkRange()]) store.delete(key);
    });
    await deletion.catch(() => {});
  }
}
