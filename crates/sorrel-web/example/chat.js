// A chat between this browser and a command-line device. It keeps no state of its own: each start reads
// the inbox and the own blobs from their beginning.

// An app with a bundler imports from "sorrel".
import { Client, SorrelError } from "../dist/browser/index.js";

const MAX_SHOWN_BYTES = 10_000;

/** @type {{ storageName: string, relayUrl: string, addCommand: string }} */
const config = await (await fetch("config.json")).json();

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLInputElement} */ (document.getElementById(id));
}

/**
 * Names and messages come from other devices, so they enter the page only as text.
 * @param {string} senderName
 * @param {Uint8Array | string} data
 */
function showMessage(senderName, data) {
  const [item, name] = [document.createElement("li"), document.createElement("bdi")];
  name.textContent = senderName;
  const text = typeof data === "string" ? data : new TextDecoder().decode(data.subarray(0, MAX_SHOWN_BYTES));
  item.append(name, `: ${text}`);
  getElement("messages").append(item);
}

/** @param {unknown} error */
function showError(error) {
  getElement("status").textContent = String(error);
  getElement("relink").hidden = !(error instanceof SorrelError && ["storageLost", "removed"].includes(error.kind));
}

/** @returns {Promise<Client>} */
async function openClient() {
  try {
    return await Client.open(config.storageName);
  } catch (error) {
    if (!(error instanceof SorrelError && error.kind === "deviceNotFound")) throw error;
    // Without it, the browser may evict the device when its disk is low.
    await navigator.storage.persist();
    return Client.link(config.storageName, { relayUrl: config.relayUrl, name: "Browser" });
  }
}

/** @param {Client} client */
function showProgress(client) {
  const [{ connection, phase, storageError, rejection }, linkCode] = [client.getProgress(), client.getLinkCode()];
  const error = storageError ?? rejection;
  if (error) return showError(new SorrelError(error.kind, error.message));
  if (phase.type === "removed") return showError(new SorrelError("removed", "this browser was removed"));
  getElement("status").textContent = connection.type === "connected" ? phase.type : connection.type;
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
    for (let blobs = await client.readOwnBlobs(lastBlob); blobs.length > 0;) {
      for (const blob of blobs) showMessage("You", blob.data);
      lastBlob = blobs.at(-1);
      blobs = await client.readOwnBlobs(lastBlob);
    }
  };
  let reading = Promise.resolve();
  const scheduleReading = () => {
    reading = reading.then(showNewBlobs).catch(showError);
  };
  await client.subscribeEvents(({ type }) => ["accepted", "resubscribed"].includes(type) && scheduleReading());
  scheduleReading();
}

/** @param {Client} client */
async function showInbox(client) {
  for await (const { content } of client.followInbox()) {
    if (content.type === "blob" || content.type === "backfill") {
      showMessage((await client.getDeviceName(content.sender)) ?? content.sender, content.data);
    } else if (content.type === "lost" || content.type === "lostHistory") {
      showMessage("Sorrel", "some messages are lost");
    }
  }
}

/** @type {Client | undefined} */
let openedClient;

getElement("relink").onclick = async () => {
  await openedClient?.close();
  await Client.erase(config.storageName);
  location.reload();
};

try {
  const client = await openClient();
  openedClient = client;
  client.watchProgress(() => showProgress(client));
  showProgress(client);
  getElement("composer").onsubmit = (event) => {
    event.preventDefault();
    // With a key, the send is repeated safely if the leading tab closes meanwhile.
    client.send(getElement("text").value, { key: crypto.randomUUID() }).catch(showError);
    getElement("text").value = "";
  };
  await Promise.all([showOwnMessages(client), showInbox(client)]);
} catch (error) {
  showError(error);
}
