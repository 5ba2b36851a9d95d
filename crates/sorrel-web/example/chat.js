// A chat between this browser and a command-line device. Each start reads the inbox and the own blobs from
// their beginning.

// An app with a bundler imports from "sorrel".
import { Client, SorrelError } from "../dist/browser/index.js";
import { getElement, removeMessages, showMessage } from "./messages.js";

/** @type {{ storageName: string, relayUrl: string, addCommand: string, syncCommand: string }} */
const config = await (await fetch("config.json")).json();

const STATUS_TEXTS = {
  offline: "Offline",
  connecting: "Connecting to the relay",
  pending: "Syncing",
  notInGroup: "Not linked yet",
  waiting: `Earlier messages are on another device. To get them, run: ${config.syncCommand}`,
  synced: "Up to date",
  removed: "This browser was removed from the group",
  forked: "The relay has split the group",
};

/** The own messages that the relay has not confirmed, in their order. */
const unsentMessages = new Map();

/** @param {unknown} error */
function showError(error) {
  getElement("error").textContent = error instanceof Error ? error.message : String(error);
  if (error instanceof SorrelError && error.kind === "storageLost") getElement("relink").hidden = false;
}

/** @returns {Promise<Client>} */
async function openClient() {
  try {
    return await Client.open(config.storageName);
  } catch (error) {
    if (!(error instanceof SorrelError && error.kind === "deviceNotFound")) throw error;
  }
  // Without it, the browser may evict the device when its disk is low.
  await navigator.storage.persist();
  return Client.link(config.storageName, { relayUrl: config.relayUrl, name: "Browser" }).catch((error) => {
    // Another tab has been faster.
    if (error.kind === "deviceExists") return Client.open(config.storageName);
    throw error;
  });
}

/** @param {Client} client */
function showProgress(client) {
  const [{ connection, phase, storageError, rejection }, linkCode] = [client.getProgress(), client.getLinkCode()];
  const isExcluded = phase.type === "removed" || phase.type === "forked";
  const state = connection.type === "connected" || isExcluded ? phase.type : connection.type;
  getElement("status").textContent =
    (storageError ?? rejection)?.message ?? STATUS_TEXTS[/** @type {keyof typeof STATUS_TEXTS} */ (state)];
  getElement("relink").hidden = !isExcluded && storageError?.kind !== "storageLost";
  getElement("link-command").textContent = `${config.addCommand} ${linkCode}`;
  getElement("linking").hidden = !linkCode;
  getElement("composer").hidden = Boolean(linkCode);
}

/**
 * Also shows what the other tabs send.
 * @param {Client} client
 */
async function showOwnMessages(client) {
  /** @type {import("../dist/types.js").BlobId | undefined} */
  let lastBlob;
  const showNewBlobs = async () => {
    for (
      let blobs = await client.readOwnBlobs(lastBlob);
      blobs.length > 0;
      blobs = await client.readOwnBlobs(lastBlob)
    ) {
      for (const blob of blobs)
        unsentMessages.set({ sender: blob.sender, seq: blob.seq }, showMessage(blob, "You", "own unsent"));
      lastBlob = blobs.at(-1);
    }
    for (const [blobId, item] of unsentMessages) {
      if ((await client.getBlobState(blobId)) === "queued") break;
      item?.classList.remove("unsent");
      unsentMessages.delete(blobId);
    }
  };
  let reading = Promise.resolve();
  const scheduleReading = () => {
    reading = reading.then(showNewBlobs).catch(showError);
  };
  await client.subscribeEvents(({ type }) => ["accepted", "sent", "resubscribed"].includes(type) && scheduleReading());
  scheduleReading();
}

/** @param {Client} client */
async function showInbox(client) {
  for await (const { content } of client.followInbox()) {
    if (content.type === "blob" || content.type === "backfill") {
      showMessage(content, (await client.getDeviceName(content.sender)) ?? content.sender);
    } else if (content.type === "deletion") {
      removeMessages(content.ids);
    } else if (content.type === "lateDuplicate") {
      removeMessages([content.id]);
    } else if (content.type === "lost" || content.type === "lostHistory") {
      showError("Some earlier messages are lost");
    }
  }
}

/**
 * The text leaves the box only once it is committed.
 * @param {Client} client
 */
async function sendText(client) {
  const textBox = getElement("text");
  if (textBox.readOnly) return;
  textBox.readOnly = true;
  try {
    // With a key, the send is repeated safely if the leading tab closes meanwhile.
    await client.send(textBox.value, { key: crypto.randomUUID() });
    [textBox.value, getElement("error").textContent] = ["", ""];
  } catch (error) {
    showError(error);
  }
  textBox.readOnly = false;
}

// The erasure waits until every tab has closed the device.
const otherTabs = new BroadcastChannel(config.storageName);
otherTabs.onmessage = () => location.reload();
const opening = openClient();

getElement("relink").onclick = async () => {
  if (unsentMessages.size > 0 && !confirm(`This erases ${unsentMessages.size} unsent messages.`)) return;
  await opening.then(
    (client) => client.close(),
    () => {},
  );
  const erasure = Client.erase(config.storageName);
  otherTabs.postMessage("reload");
  await erasure.then(() => location.reload(), showError);
};

try {
  const client = await opening;
  client.watchProgress(() => showProgress(client));
  showProgress(client);
  getElement("composer").onsubmit = (event) => {
    event.preventDefault();
    void sendText(client);
  };
  getElement("text").onkeydown = (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    getElement("text").form?.requestSubmit();
  };
  await Promise.all([showOwnMessages(client), showInbox(client)]);
} catch (error) {
  showError(error);
}
