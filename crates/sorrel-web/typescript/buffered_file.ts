import type { DeviceFile } from "./host.js";

const BUFFER_BYTES = 1 << 20;

/**
 * Merges consecutive writes. SQLite makes two for each page of its log, and a browser takes about 40 µs for each.
 *
 * A later call reports the error of a merged write. SQLite ends every commit and checkpoint with a flush, so
 * none of those succeeds without its writes.
 */
export class BufferedFile implements DeviceFile {
  readonly #file: DeviceFile;
  readonly #buffer = new Uint8Array(BUFFER_BYTES);
  #offset = 0;
  #byteCount = 0;

  constructor(file: DeviceFile) {
    this.#file = file;
  }

  read(buffer: Uint8Array, offset: number): number {
    if (offset + buffer.length > this.#offset) this.#writeBuffer();
    return this.#file.read(buffer, offset);
  }

  write(buffer: Uint8Array, offset: number): number {
    if (offset !== this.#offset + this.#byteCount || this.#byteCount + buffer.length > BUFFER_BYTES) {
      this.#writeBuffer();
      this.#offset = offset;
    }
    // SQLite writes at most a page at a time.
    this.#buffer.set(buffer, this.#byteCount);
    this.#byteCount += buffer.length;
    return buffer.length;
  }

  truncate(sizeBytes: number): void {
    this.#writeBuffer();
    this.#file.truncate(sizeBytes);
  }

  getSize(): number {
    return Math.max(this.#file.getSize(), this.#byteCount > 0 ? this.#offset + this.#byteCount : 0);
  }

  flush(): void {
    this.#writeBuffer();
    this.#file.flush();
  }

  /** Bytes that were never flushed belong to no commit. */
  close(): void {
    this.#file.close();
  }

  #writeBuffer(): void {
    const [offset, bytes] = [this.#offset, this.#buffer.subarray(0, this.#byteCount)];
    this.#byteCount = 0;
    if (bytes.length > 0 && this.#file.write(bytes, offset) !== bytes.length) {
      throw new DOMException(`a write of byteCount=${bytes.length} was incomplete`, "QuotaExceededError");
    }
  }
}
