/** Runs in the worker that has a device open, and serves that device's clients. */

import { describeError, SorrelError } from "./error.js";
import initializeModule, { Device, type Events } from "./generated/sorrel_web.js";
import { type DeviceStorage, installHost, type Platform } from "./host.js";
import type { ClientMessage, Preferences, Request, StartResult, WorkerMessage } from "./messages.js";

type StartRequest = Extract<Request, { type: "start" }>;

/** The worker's side of one client. */
export interface Peer {
  postMessage(message: WorkerMessage): void;
}

interface PeerState extends Preferences {
  hasCreditSource: boolean;
  /** By request ID: the function that cancels a running call. */
  cancellations: Map<number, () => void>;
}

interface OpenDevice {
  device: Device;
  storage: DeviceStorage;
  /** The key that the first client has supplied, if any. */
  suppliedKey: Uint8Array | undefined;
}

export class DeviceServer {
  readonly #platform: Platform;
  /** The clients whose start has succeeded. */
  readonly #peers = new Map<Peer, PeerState>();
  readonly #tokenRequests = new Map<
    number,
    { peer: Peer; resolve(value: unknown): void; reject(text: string): void }
  >();
  #nextTokenRequestId = 0;
  #open: OpenDevice | undefined;
  /** Starts and the stop run one at a time. */
  #transitions: Promise<unknown> = Promise.resolve();
  /** Messages leave in their order, each once the commits before it are durable. */
  #output: Promise<void> = Promise.resolve();
  #subscription: Promise<void> | undefined;
  #isStopping = false;
  #failure: WorkerMessage | undefined;

  constructor(platform: Platform) {
    this.#platform = platform;
  }

  async handleMessage(peer: Peer, message: ClientMessage): Promise<void> {
    if (message.type === "tokens") {
      const request = this.#tokenRequests.get(message.id);
      this.#tokenRequests.delete(message.id);
      return message.error === undefined ? request?.resolve(message.response) : request?.reject(message.error);
    }
    if (message.type === "cancel") return this.#peers.get(peer)?.cancellations.get(message.callId)?.();
    if (this.#failure) return peer.postMessage(this.#failure);
    // The next leader gets the request again.
    if (this.#isStopping) return;
    try {
      const value = await this.#runRequest(peer, message);
      // A caller finds the progress of its commit.
      this.#publishProgress();
      this.#postMessage(peer, { type: "result", id: message.id, value });
    } catch (error) {
      if (!this.#isStopping) this.#postMessage(peer, { type: "result", id: message.id, error: describeError(error) });
    }
  }

  removePeer(peer: Peer): void {
    // A start that is under way adds its peer later.
    void this.#transitions.then(() => {
      for (const cancel of this.#peers.get(peer)?.cancellations.values() ?? []) cancel();
      for (const [id, request] of this.#tokenRequests) {
        if (request.peer !== peer) continue;
        this.#tokenRequests.delete(id);
        request.reject("the tab with the credit source has closed");
      }
      if (this.#peers.delete(peer)) this.#applyPreferences().catch(() => {});
    });
  }

  /** Ends every client, after a panic or the loss of the storage. */
  reportFailure(error: unknown): void {
    this.#isStopping = true;
    this.#failure ??= { type: "failure", error: describeError(error) };
    for (const peer of this.#peers.keys()) peer.postMessage(this.#failure);
    // The worker's end releases the files. A panicked module cannot close them, and in Chromium closing a
    // deleted file blocks for good.
    [this.#open, this.#transitions, this.#output] = [undefined, Promise.resolve(), Promise.resolve()];
  }

  /** Commits the calls so far and releases the files. */
  async stop(): Promise<void> {
    this.#isStopping = true;
    await this.#transitions;
    await this.#open?.device.close();
    await this.#open?.storage.waitUntilDurable();
    await this.#output;
    await this.#open?.storage.close();
  }

  #postMessage(peer: Peer, message: WorkerMessage): void {
    const durability = this.#open?.storage.waitUntilDurable();
    this.#output = this.#output.then(() => durability).then(() => peer.postMessage(message));
  }

  #runRequest(peer: Peer, request: Request & { id: number }): Promise<unknown> {
    if (request.type === "start") {
      const result = this.#transitions.then(() => this.#startPeer(peer, request));
      this.#transitions = result.catch(() => {});
      return result;
    }
    const state = this.#peers.get(peer);
    if (!state || !this.#open) throw new SorrelError("closed", "the client is closed");
    if (request.type === "call") {
      if (!request.isCancellable) return this.#open.device.call(request.method, request.parameters);
      const cancellation = new Promise<void>((resolve) => state.cancellations.set(request.id, resolve));
      return this.#open.device.call(request.method, request.parameters, cancellation).finally(() => {
        // The module frees its callbacks only once the promise has resolved.
        state.cancellations.get(request.id)?.();
        state.cancellations.delete(request.id);
      });
    }
    Object.assign(state, request.preferences);
    return this.#applyPreferences();
  }

  async #startPeer(peer: Peer, request: StartRequest): Promise<StartResult> {
    if (!this.#open) {
      this.#open = await this.#openDevice(request);
      void this.#forwardProgress(this.#open.device);
    } else if (request.mode !== "open") {
      throw new SorrelError("deviceExists", `name=${this.#platform.location} already holds a device`);
    } else if (String(request.options.storageKey) !== String(this.#open.suppliedKey)) {
      throw new SorrelError("wrongStorageKey", "the storage key differs from that of the leading tab");
    }
    const { hasCreditSource } = request;
    const preferences = { isOnline: false, isForeground: false, isSubscribed: false };
    this.#peers.set(peer, { ...preferences, hasCreditSource, cancellations: new Map() });
    // The calls so far may have found no source.
    if (hasCreditSource) this.#open.device.call("refillCredits", {}).catch(() => {});
    const { device, storage } = this.#open;
    return { linkCode: device.getLinkCode(), progress: device.getProgress(), storageId: storage.storageId };
  }

  async #openDevice({ mode, options }: StartRequest): Promise<OpenDevice> {
    const platform = this.#platform;
    await initializeModule({ module_or_path: await platform.loadModule() });
    const storage = await platform.openStorage(mode, options.storageKey).catch((error) => {
      throw describeError(error, "storageFailed");
    });
    let device: Device | undefined;
    try {
      installHost(platform, storage);
      // A later tab may have a source, even if this one has none.
      const fetchTokens = (request: Uint8Array) => this.#fetchTokens(request);
      const parameters = { ...options, storageKey: storage.storageKey };
      device = await Device.start(mode, platform.location, parameters, fetchTokens);
      await storage.confirmDevice();
      return { device, storage, suppliedKey: options.storageKey };
    } catch (error) {
      await device?.close();
      await storage.close();
      throw error;
    }
  }

  async #applyPreferences(): Promise<void> {
    const [device, states] = [this.#open?.device, [...this.#peers.values()]];
    if (!device) return;
    // A subscription confirms a restore to the device, so there is none until a client listens.
    if (states.some((state) => state.isSubscribed)) {
      this.#subscription ??= device.subscribeEvents().then(
        (events) => void this.#forwardEvents(events),
        (error) => {
          this.#subscription = undefined;
          throw error;
        },
      );
    }
    await Promise.all([
      this.#subscription,
      device.call("setForeground", { isForeground: states.some((state) => state.isForeground) }),
      device.call("setOnline", { isOnline: states.some((state) => state.isOnline) }),
    ]);
  }

  async #forwardEvents(stream: Events): Promise<void> {
    // The stream ends with the device. It cannot overflow, since this task runs between any two commits.
    for (let events = await receiveEvents(stream); events; events = await receiveEvents(stream)) {
      this.#publishProgress();
      for (const [peer, state] of this.#peers) {
        if (state.isSubscribed) this.#postMessage(peer, { type: "events", events });
      }
    }
  }

  async #forwardProgress(device: Device): Promise<void> {
    while (this.#open && (await device.waitForProgress())) this.#publishProgress();
  }

  #publishProgress(): void {
    if (!this.#open?.device.takeProgressChange()) return;
    const progress = this.#open.device.getProgress();
    for (const peer of this.#peers.keys()) this.#postMessage(peer, { type: "progress", progress });
  }

  #fetchTokens(request: Uint8Array): Promise<unknown> {
    return new Promise((resolve, reject) => {
      const [peer] = [...this.#peers].find(([, state]) => state.hasCreditSource) ?? [];
      if (!peer) return reject("no open client has a credit source");
      const id = this.#nextTokenRequestId++;
      this.#tokenRequests.set(id, { peer, resolve, reject });
      peer.postMessage({ type: "fetchTokens", id, request });
    });
  }
}

function receiveEvents(stream: Events) {
  return stream.receiveEvents().catch(() => undefined);
}
