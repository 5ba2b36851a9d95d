/** A client's worker. It forwards that client's requests, and once it has the leader lock it serves all. */

import { DeviceServer } from "../server.js";
import {
  acquireWithRenewal,
  announceLife,
  type ElectionMessage,
  getLeaderLockName,
  getUsageLockName,
  openElectionChannel,
  openRequestChannel,
  waitForEnd,
} from "./election.js";
import { Follower } from "./follower.js";
import { delayUntilDurable } from "./socket.js";
import { openStorage } from "./storage.js";
import type { OwnWorkerMessage, PageMessage } from "./transport.js";

const BrowserSocket = WebSocket;

let follower: Follower | undefined;
let server: DeviceServer | undefined;
let isStopped = false;

self.onmessage = async ({ data }: MessageEvent<PageMessage>) => {
  if (data === "stop") {
    isStopped = true;
    await server?.stop().catch(() => {});
    postToPage("stopped");
  } else if ("message" in data) {
    follower?.postMessage(data.message, data.attachmentCount);
  } else {
    joinTabs(data.storageName, data.module).catch(reportError);
  }
};

postToPage("loaded");

async function joinTabs(storageName: string, module: ArrayBuffer): Promise<void> {
  await acquireWithRenewal(getUsageLockName(storageName), "shared");
  follower = new Follower(storageName, {
    handleAttached: () => postToPage("attached"),
    handleDetached: () => postToPage("detached"),
    handleMessage: postToPage,
  });
  await leadTabs(storageName, module);
}

function postToPage(message: OwnWorkerMessage): void {
  postMessage(message);
}

// A panic of the module arrives as either event.
addEventListener("error", (event) => reportFailure(event, event.error));
addEventListener("unhandledrejection", (event) => reportFailure(event, event.reason));

function reportFailure(event: Event, error: unknown): void {
  if (!server) return;
  event.preventDefault();
  server.reportFailure(error);
}

async function leadTabs(storageName: string, module: ArrayBuffer): Promise<void> {
  const leaderId = crypto.randomUUID();
  await acquireWithRenewal(getLeaderLockName(storageName), "exclusive");
  await announceLife(leaderId);
  if (isStopped) return;
  const deviceServer: DeviceServer = new DeviceServer({
    location: storageName,
    loadModule: async () => module,
    async openStorage(mode, key) {
      const storage = await openStorage(storageName, mode, key, (error) => deviceServer.reportFailure(error));
      globalThis.WebSocket = delayUntilDurable(BrowserSocket, storage.waitUntilDurable);
      return storage;
    },
    waitForNextTask: createTaskWaiter(),
  });
  server = deviceServer;

  const [election, clientIds] = [openElectionChannel(storageName), new Set<string>()];
  election.onmessage = ({ data }: MessageEvent<ElectionMessage>) => {
    if (data.type !== "hello") return;
    const { clientId } = data;
    if (!clientIds.has(clientId)) {
      clientIds.add(clientId);
      void serveClient(deviceServer, leaderId, clientId).then(() => clientIds.delete(clientId));
    }
    election.postMessage({ type: "attached", clientId, leaderId } satisfies ElectionMessage);
  };
  election.postMessage({ type: "elected" } satisfies ElectionMessage);
}

async function serveClient(deviceServer: DeviceServer, leaderId: string, clientId: string): Promise<void> {
  let channel: BroadcastChannel | undefined = openRequestChannel(leaderId, clientId);
  const peer = { postMessage: (message: unknown) => channel?.postMessage(message) };
  channel.onmessage = ({ data }) => void deviceServer.handleMessage(peer, data);
  await waitForEnd(clientId);
  channel.close();
  channel = undefined;
  deviceServer.removePeer(peer);
}

/** A timer would add 4 ms to each commit. */
function createTaskWaiter(): () => Promise<void> {
  const { port1, port2 } = new MessageChannel();
  const waiters: (() => void)[] = [];
  port1.onmessage = () => waiters.shift()?.();
  return () =>
    new Promise((resolve) => {
      waiters.push(resolve);
      port2.postMessage(null);
    });
}
