// The steps that most tests share.

import { join } from "node:path";

import { createDirectory, NativeDevice, startTestRelay } from "./relay.js";

/** @typedef {import("./apps.js").App} App */

/**
 * Starts a relay, and a phone that has created a group.
 * @param {import("node:test").TestContext} context
 * @param {{ relayOptions?: string[], deviceOptions?: string[] }} options
 */
export async function createGroup(context, { relayOptions = [], deviceOptions = [] } = {}) {
  const relay = await startTestRelay(context, relayOptions);
  const phone = new NativeDevice(context, join(relay.directory, "phone"));
  const phoneId = await phone.runCommand("create", "--relay", relay.manifest.url, ...deviceOptions);
  phone.start();
  return { ...relay, phone, phoneId };
}

/** Nothing listens on its port. */
export const UNREACHABLE_URL = `sorrel1://127.0.0.1:1/${"AgIC".repeat(10)}AgI/${"AgIC".repeat(10)}AgI/${"AwMD".repeat(5)}Aw`;

/**
 * Returns an app that has created a device, which never reaches a relay.
 * @param {import("node:test").TestContext} context
 * @param {import("./apps.js").AppStarter} startApp
 */
export async function createDevice(context, startApp) {
  const app = await startApp(context, createDirectory());
  await app.run(
    async (app, { location, relayUrl }) => {
      app.client = await app.Client.create(location, { ...app.options, relayUrl, name: "Web", isOnline: false });
    },
    { location: app.location, relayUrl: UNREACHABLE_URL },
  );
  return app;
}

/**
 * Links `app`, lets `sponsor` add it, and returns its ID once it is synced.
 * @param {App} app
 * @param {NativeDevice} sponsor
 * @param {string} relayUrl
 */
export async function joinGroup(app, sponsor, relayUrl) {
  const linkCode = await app.run(
    async (app, { location, relayUrl }) => {
      app.client = await app.Client.link(location, { ...app.options, relayUrl, name: "Web" });
      return app.client.getLinkCode() ?? "";
    },
    { location: app.location, relayUrl },
  );
  const deviceId = await sponsor.addDevice(linkCode);
  await app.run(async ({ client }) => {
    await client.waitUntilAdded();
    while ((await client.syncOnce(60_000)).type !== "synced");
  });
  return deviceId;
}

/**
 * Opens the device, and returns its ID, or the kind of the error.
 * @param {App} app
 * @param {import("../../dist/types.js").ClientOptions} options
 */
export function openDevice(app, options = {}) {
  return app.run(
    async (app, { location, options }) => {
      try {
        app.client = await app.Client.open(location, { ...app.options, ...options });
        return app.client.getDeviceId();
      } catch (error) {
        return /** @type {import("../../dist/error.js").SorrelError} */ (error).kind;
      }
    },
    { location: app.location, options },
  );
}

/**
 * Returns the whole inbox as texts, once it has `entryCount` entries. An entry without a blob is its type.
 * @param {App} app
 * @param {number} entryCount
 */
export function readTexts(app, entryCount) {
  return app.run(async ({ client }, entryCount) => {
    const texts = [];
    const decoder = new TextDecoder();
    for await (const { cursor, content } of client.followInbox()) {
      texts.push(content.type === "blob" ? decoder.decode(content.data) : content.type);
      if (texts.length >= entryCount && (await client.readInbox(cursor)).length === 0) break;
    }
    return texts;
  }, entryCount);
}

/**
 * Sends each text with itself as the key, and resolves once all are sent.
 * @param {App} app
 * @param {string[]} texts
 */
export function sendTexts(app, texts) {
  return app.run(async ({ client }, texts) => {
    const receipts = await Promise.all(texts.map((text) => client.send(text, { key: text })));
    await client.waitUntilSent(Math.max(...receipts.map(({ seq }) => seq)));
    return receipts.map(({ seq, isRepeat }) => ({ seq, isRepeat }));
  }, texts);
}

/**
 * @param {string} prefix
 * @param {number} textCount
 */
export function generateTexts(prefix, textCount) {
  return Array.from({ length: textCount }, (_, index) => `${prefix} ${index}`);
}
