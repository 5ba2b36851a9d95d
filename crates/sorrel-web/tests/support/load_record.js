// What the load of load.js records, and the rules for that record.

import assert from "node:assert/strict";

/**
 * @typedef {{ method: string, texts: string[], hasKey: boolean, paddingBytes: number }} Call
 * @typedef {Call & { ids?: string[], kind?: string, message?: string }} Write A call, and its receipts or its error.
 * @typedef {{ type: string, id: string, sender: string, seq: number, text: string }} Blob
 */

/**
 * Makes `calls` without awaiting any, and returns their results.
 * @param {import("./apps.js").App} app
 * @param {Call[]} calls
 */
export function runCalls(app, calls) {
  return app.run(({ client }, calls) => {
    const results = calls.map(async ({ method, texts, hasKey, paddingBytes }) => {
      const blobs = texts.map((text) => ({ data: text + " ".repeat(paddingBytes), key: hasKey ? text : undefined }));
      const { data = "", key } = blobs[0] ?? {};
      if (method === "sendBatch") return client.sendBatch(blobs);
      return method === "send" ? [await client.send(data, { key })] : client.sendPacked([data], { key });
    });
    const listIds = (/** @type {{ id: string }[]} */ receipts) => ({ ids: receipts.map(({ id }) => id) });
    return Promise.all(results.map((result) => result.then(listIds, ({ kind, message }) => ({ kind, message }))));
  }, calls);
}

/**
 * Returns the inbox, and then the own blobs.
 * @param {import("./apps.js").App} app
 * @returns {Promise<Blob[]>}
 */
export function readBlobs(app) {
  return app.run(async ({ client }) => {
    /** @type {any[]} */
    const blobs = [];
    for (let page = await client.readInbox(); page.length > 0; page = await client.readInbox(page.at(-1)?.cursor)) {
      blobs.push(...page.map(({ content }) => ({ ...content, data: undefined })));
    }
    for (let page = await client.readOwnBlobs(); page.length > 0; page = await client.readOwnBlobs(page.at(-1))) {
      blobs.push(...page.map((blob) => ({ ...blob, type: "own", data: undefined })));
    }
    return blobs;
  });
}

/**
 * Requires that no blob is lost or doubled, and that each sender's are in their order.
 * @param {Blob[]} blobs
 * @param {string[]} restoredIds Each restore may fork the stream of its ID once.
 */
export function checkInbox(blobs, restoredIds) {
  const [ids, lastSeqs] = [new Set(), new Map()];
  const forkableIds = new Set(restoredIds);
  for (const blob of blobs.filter(({ type }) => type !== "deferred")) {
    assert.ok(["blob", "backfill", "own"].includes(blob.type), `unexpected entry: ${JSON.stringify(blob)}`);
    assert.ok(!ids.has(blob.id), `doubled: ${JSON.stringify(blob)}`);
    ids.add(blob.id);
    if (blob.type !== "blob") continue;
    const isInOrder = blob.seq > (lastSeqs.get(blob.sender) ?? 0) || forkableIds.delete(blob.sender);
    assert.ok(isInOrder, `out of order: ${JSON.stringify(blob)}`);
    lastSeqs.set(blob.sender, blob.seq);
  }
}

/**
 * Requires that each result tells the truth, and that each writer's calls keep their order. Counts the results.
 * @param {Write[]} writes
 * @param {Blob[]} delivered
 */
export function checkWrites(writes, delivered) {
  const [idsByText, lastIndexes] = [new Map(), new Map()];
  for (const blob of delivered) {
    const [text, writerName, index] = /(\w+-\d)\/(\d+)\//.exec(blob.text) ?? [];
    assert.ok(text && !idsByText.has(text), `unknown or doubled: ${JSON.stringify(blob)}`);
    idsByText.set(text, blob.id);
    const stream = `${writerName} ${blob.sender}`;
    assert.ok(Number(index) > (lastIndexes.get(stream) ?? -1), `overtaken: ${JSON.stringify(blob)}`);
    lastIndexes.set(stream, Number(index));
  }
  /** @type {Record<string, number>} */
  const resultCounts = {};
  for (const write of writes) {
    const { method, texts, ids, kind = "ok", message = "" } = write;
    resultCounts[kind] = (resultCounts[kind] ?? 0) + 1;
    const deliveredIds = texts.map((text) => idsByText.get(text));
    const deliveredCount = deliveredIds.filter(Boolean).length;
    assert.ok(["ok", "killed", "interrupted", "closed", "storageFull"].includes(kind), JSON.stringify(write));
    if (ids) assert.deepEqual(deliveredIds, ids, `lost: ${JSON.stringify(write)}`);
    assert.ok(deliveredIds.slice(0, deliveredCount).every(Boolean), `a batch has a gap: ${JSON.stringify(write)}`);
    if (!ids && kind !== "killed" && !message.includes(" may ")) {
      const maxCount = method === "sendBatch" ? texts.length - 1 : 0;
      assert.ok(deliveredCount <= maxCount, `failed and delivered: ${JSON.stringify(write)}`);
    }
  }
  return resultCounts;
}
