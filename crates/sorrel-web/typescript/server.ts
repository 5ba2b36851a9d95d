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
  readonly #tokenRequests = new Map<number, { resolve(value: unknown): void; reject(text: string): void }>();
  #nextTokenRequestId = 0;
  #open: OpenDevice | undefined;
  /** Starts and the stop run one at a time. */
  #transitions: Promise<unknown> = Promise.resolve();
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
    if (this.#failure) return peer.postMessage(this.#failure);
    // The next leader gets the request again.
    if (this.#isStopping) return;
    try {
      const value = await this.#runRequest(peer, message);
      // A caller finds the progress of its commit.
      this.#publishProgress();
      peer.postMessage({ type: "result", id: message.id, value });
    } catch (error) {
      if (!this.#isStopping) peer.postMessage({ type: "result", id: message.id, error: describeError(error) });
    }
  }

  removePeer(peer: Peer): void {
    if (this.#peers.delete(peer)) this.#applyPreferences().catch(() => {});
  }

  /** Ends every client, after a panic or the loss of the storage. */
  reportFailure(error: unknown): void {
    this.#isStopping = true;
    this.#failure ??= { type: "failure", error: describeError(error) };
    for (const peer of this.#peers.keys()) peer.postMessage(this.#failure);
    // The worker's end releases the files. A panicked module cannot close them, and in Chromium closing a
    // deleted file blocks for good.
    [this.#open, this.#transitions] = [undefined, Promise.resolve()];
  }

  /** Commits the calls so far and releases the files. */
  async stop(): Promise<void> {
    this.#isStopping = true;
    await this.#transitions;
    await this.#open?.device.close();
    await this.#open?.storage.close();
  }

  #runRequest(peer: Peer, request: Request): Promise<unknown> {
    if (request.type === "start") {
      const result = this.#transitions.then(() => this.#startPeer(peer, request));
      this.#transitions = result.catch(() => {});
      return result;
    }
    const state = this.#peers.get(peer);
    if (!state || !this.#open) throw new SorrelError("closed", "the client is closed");
    if (request.type === "call") return this.#open.device.call(request.method, request.parameters);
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
    this.#peers.set(peer, { isOnline: false, isForeground: false, isSubscribed: false, hasCreditSource });
    return { linkCode: this.#open.device.getLinkCode(), progress: this.#open.device.getProgress() };
  }

  async #openDevice({ mode, options, hasCreditSource }: StartRequest): Promise<OpenDevice> {
    const platform = this.#platform;
    await initializeModule({ module_or_path: await platform.loadModule() });
    const storage = await platform.openStorage(mode, options.storageKey).catch((error) => {
      throw describeError(error, "storageFailed");
    });
    let device: Device | undefined;
    try {
      installHost(platform, storage);
      const fetchTokens = hasCreditSource ? (request: Uint8Array) => this.#fetchTokens(request) : undefined;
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
        if (state.isSubscribed) peer.postMessage({ type: "events", events });
      }
    }
  }

  async #forwardProgress(device: Device): Promise<void> {
    while (this.#open && (await device.waitForProgress())) this.#publishProgress();
  }

  #publishProgress(): void {
    if (!this.#open?.device.takeProgressChange()) return;
    const progress = this.#open.device.getProgress();
    for (const peer of this.#peers.keys()) peer.postMessage({ type: "progress", progress });
  }

  #fetchTokens(request: Uint8Array): Promise<unknown> {
    return new Promise((resolve, reject) => {
      const [peer] = [...this.#peers].find(([, state]) => state.hasCreditSource) ?? [];
      if (!peer) return reject("no open tab has a credit source");
      const id = this.#nextTokenRequestId++;
      this.#tokenRequests.set(id, { resolve, reject });
      peer.postMessage({ type: "fetchTokens", id, request });
    });
  }
}

function receiveEvents(stream: Events) {
  return stream.receiveEvents().catch(() => undefined);
}
