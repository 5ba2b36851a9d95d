import type { DeviceFile } from "./host.js";

const MAX_PENDING_BYTES = 1 << 20;

interface PendingWrite {
  /** Its position among the pending writes, of which a later one may overlap an earlier one. */
  index: number;
  offset: number;
  bytes: Uint8Array;
}

/**
 * Merges adjacent writes. SQLite makes two for each page of its log, in descending order, and a browser
 * takes 10 to 40 µs for each.
 *
 * A later call reports the error of a pending write, and discards all of them. That is safe only because SQLite
 * ends every commit and checkpoint with a flush, for which the module declares power-safe overwrites.
 */
export class BufferedFile implements DeviceFile {
  readonly #file: DeviceFile;
  #writes: PendingWrite[] = [];
  #pendingBytes = 0;
  #firstOffset = Number.POSITIVE_INFINITY;

  constructor(file: DeviceFile) {
    this.#file = file;
  }

  read(buffer: Uint8Array, offset: number): number {
    // A short read may lie in a gap before the pending writes.
    if (offset + buffer.length <= this.#firstOffset) {
      const byteCount = this.#file.read(buffer, offset);
      if (byteCount === buffer.length) return byteCount;
    }
    this.applyWrites();
    return this.#file.read(buffer, offset);
  }

  write(buffer: Uint8Array, offset: number): number {
    this.#writes.push({ index: this.#writes.length, offset, bytes: buffer.slice() });
    this.#pendingBytes += buffer.length;
    this.#firstOffset = Math.min(this.#firstOffset, offset);
    if (this.#pendingBytes >= MAX_PENDING_BYTES) this.applyWrites();
    return buffer.length;
  }

  truncate(sizeBytes: number): void {
    this.applyWrites();
    this.#file.truncate(sizeBytes);
  }

  getSize(): number {
    return Math.max(this.#file.getSize(), ...this.#writes.map(({ offset, bytes }) => offset + bytes.length));
  }

  flush(): void {
    this.applyWrites();
    this.#file.flush();
  }

  /** The storage closes the file itself. Bytes that were never flushed belong to no commit. */
  close(): void {}

  applyWrites(): void {
    const writes = this.#writes;
    [this.#writes, this.#pendingBytes, this.#firstOffset] = [[], 0, Number.POSITIVE_INFINITY];
    for (const { start, end, members } of groupAdjacentWrites(writes)) {
      const merged = new Uint8Array(end - start);
      members.sort((left, right) => left.index - right.index);
      for (const { offset, bytes } of members) merged.set(bytes, offset - start);
      if (this.#file.write(merged, start) !== merged.length) {
        throw new DOMException(`a write of byteCount=${merged.length} was incomplete`, "QuotaExceededError");
      }
    }
  }
}

/** Returns the ranges that `writes` cover without a gap. */
function groupAdjacentWrites(writes: PendingWrite[]) {
  const ranges: { start: number; end: number; members: PendingWrite[] }[] = [];
  for (const write of writes.sort((left, right) => left.offset - right.offset)) {
    const [range, end] = [ranges.at(-1), write.offset + write.bytes.length];
    if (range && write.offset <= range.end) {
      range.end = Math.max(range.end, end);
      range.members.push(write);
    } else {
      ranges.push({ start: write.offset, end, members: [write] });
    }
  }
  return ranges;
}
