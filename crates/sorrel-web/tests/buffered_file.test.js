import assert from "node:assert/strict";
import { test } from "node:test";

import { BufferedFile } from "../dist/buffered_file.js";

/** A file in memory that counts its writes. */
class MemoryFile {
  bytes = new Uint8Array(0);
  writeCount = 0;

  /** @type {(buffer: Uint8Array, offset: number) => number} */
  read = (buffer, offset) => {
    const part = this.bytes.subarray(offset, offset + buffer.length);
    buffer.set(part);
    return part.length;
  };

  /** @type {(buffer: Uint8Array, offset: number) => number} */
  write = (buffer, offset) => {
    this.writeCount++;
    this.truncate(Math.max(this.bytes.length, offset + buffer.length));
    this.bytes.set(buffer, offset);
    return buffer.length;
  };

  /** @param {number} sizeBytes */
  truncate(sizeBytes) {
    const previous = this.bytes.subarray(0, sizeBytes);
    this.bytes = new Uint8Array(sizeBytes);
    this.bytes.set(previous);
  }

  getSize = () => this.bytes.length;
  flush() {}
  close() {}
}

test("a buffered file behaves like the file itself", () => {
  let state = 1;
  /** @param {number} limit */
  const drawInteger = (limit) => {
    state = (state * 48_271) % 2_147_483_647;
    return state % limit;
  };
  const [expected, actual] = [new MemoryFile(), new MemoryFile()];
  const buffered = new BufferedFile(actual);
  for (let step = 0; step < 50_000; step++) {
    const [kind, offset, byteCount] = [drawInteger(20), drawInteger(300), 1 + drawInteger(40)];
    const [first, second] = [expected, buffered].map((file) => {
      const buffer = new Uint8Array(byteCount).fill(step);
      if (kind < 15) return file.write(buffer, offset);
      if (kind < 18) return [buffer.subarray(0, file.read(buffer, offset)), file.getSize()];
      return kind === 18 ? file.truncate(offset) : file.flush();
    });
    assert.deepEqual(second, first, `step=${step}`);
    if (kind === 19) assert.deepEqual(actual.bytes, expected.bytes);
  }
});

test("a buffered file writes the frames of a log in one call", () => {
  const file = new MemoryFile();
  const buffered = new BufferedFile(file);
  for (let offset = 0; offset < 100 * 4120; offset += 4120) {
    buffered.write(new Uint8Array(4096), offset + 24);
    buffered.write(new Uint8Array(24), offset);
  }
  buffered.flush();
  assert.equal(file.writeCount, 1);
});
