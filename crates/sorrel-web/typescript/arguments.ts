/** Checks a caller's values before they are copied. The module checks the rest. */

import { SorrelError } from "./error.js";
import type { BlobData, SendOptions } from "./types.js";

const MAX_BLOB_BYTES = 16 << 20;

export const SEND_OPTION_NAMES: (keyof SendOptions)[] = ["key", "isSilent", "isRetained", "replaces"];

/**
 * Returns a copy of `options`, which a takeover may post again after the caller has changed them. An unknown
 * name, or a string in place of the object, would silently drop the key or the limit that the caller meant.
 */
export function copyOptions<T extends object>(options: T | undefined, names: string[], parameter = "options"): T {
  if (options !== undefined && (typeof options !== "object" || Array.isArray(options))) {
    throw new SorrelError("invalidArgument", `${parameter} is invalid: expected an object`);
  }
  const copy = { ...options } as Record<string, unknown>;
  for (const [name, value] of Object.entries(copy)) {
    if (!names.includes(name)) {
      const message = `${parameter} is invalid: name=${name.slice(0, 100)} is unknown, expected ${names.join(", ")}`;
      throw new SorrelError("invalidArgument", message);
    }
    if (Array.isArray(value)) copy[name] = [...value];
  }
  return copy as T;
}

export function requireArray<T>(value: T[], parameter: string): T[] {
  if (!Array.isArray(value)) throw new SorrelError("invalidArgument", `${parameter} is invalid: expected an array`);
  return [...value];
}

/** Returns the total length of `parts`, which form one blob. A string has at least as many bytes in UTF-8. */
export function measureBlob(parts: BlobData[], parameter: string): number {
  let blobBytes = 0;
  for (const part of parts) {
    if (typeof part !== "string" && !isByteArray(part)) {
      throw new SorrelError("invalidArgument", `${parameter} is invalid: expected a Uint8Array or a string`);
    }
    blobBytes += part.length;
  }
  if (blobBytes > MAX_BLOB_BYTES) {
    throw new SorrelError("blobTooLarge", `blob_bytes=${blobBytes} exceeds max_blob_bytes=${MAX_BLOB_BYTES}`);
  }
  return blobBytes;
}

/** The caller may reuse its buffer while the request waits, and a message would carry a view's whole buffer. */
export function copyData<T>(data: T): T {
  return isByteArray(data) ? (new Uint8Array(data) as T) : data;
}

/** `instanceof` would miss an array of another frame. */
function isByteArray(value: unknown): value is Uint8Array {
  return ArrayBuffer.isView(value) && (value as Uint8Array)[Symbol.toStringTag] === "Uint8Array";
}
