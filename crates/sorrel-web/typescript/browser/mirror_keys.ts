/**
 * The encryption of a mirror's chunks, which makes their deletion final.
 *
 * IndexedDB keeps deleted values in its own files, but stores a `Blob` as a file that it deletes. So all keys are in
 * one `Blob`. A chunk of the database has its own key, which ends with that version of the chunk. The chunks of the
 * logs share a key, which ends with a truncation.
 */

const KEY_BYTES = 16;

export interface SealedChunk {
  nonce: Uint8Array<ArrayBuffer>;
  ciphertext: ArrayBuffer;
}

/** The halves of a chunk's hash. An opening derives them again, since a `Blob` that it has read would keep its file. */
export interface ChunkDigest {
  secret: Uint8Array<ArrayBuffer>;
  /** It identifies the chunk's contents, and does not reveal `secret`. */
  fingerprint: Uint8Array<ArrayBuffer>;
}

export async function computeDigest(bytes: BufferSource): Promise<ChunkDigest> {
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", bytes));
  return { secret: hash.subarray(0, KEY_BYTES), fingerprint: hash.subarray(KEY_BYTES) };
}

export function generateSecret(): Uint8Array<ArrayBuffer> {
  return crypto.getRandomValues(new Uint8Array(KEY_BYTES));
}

/** Concatenates secrets or fingerprints, with zeros for an absent one. */
export function buildTable(entries: (Uint8Array | undefined)[]): Uint8Array<ArrayBuffer> {
  const table = new Uint8Array(entries.length * KEY_BYTES);
  for (const [index, entry] of entries.entries()) table.set(entry ?? [], index * KEY_BYTES);
  return table;
}

export function splitTable(table: Uint8Array<ArrayBuffer>): Uint8Array<ArrayBuffer>[] {
  const length = table.length / KEY_BYTES;
  return Array.from({ length }, (_, index) => table.subarray(index * KEY_BYTES, (index + 1) * KEY_BYTES));
}

export async function sealChunk(secret: BufferSource, bytes: BufferSource): Promise<SealedChunk> {
  const nonce = crypto.getRandomValues(new Uint8Array(12));
  const ciphertext = await crypto.subtle.encrypt({ name: "AES-GCM", iv: nonce }, await importSecret(secret), bytes);
  return { nonce, ciphertext };
}

export async function openChunk(secret: BufferSource, { nonce, ciphertext }: SealedChunk): Promise<Uint8Array> {
  const key = await importSecret(secret);
  return new Uint8Array(await crypto.subtle.decrypt({ name: "AES-GCM", iv: nonce }, key, ciphertext));
}

function importSecret(secret: BufferSource): Promise<CryptoKey> {
  return crypto.subtle.importKey("raw", secret, "AES-GCM", false, ["encrypt", "decrypt"]);
}
