/** A client's requests, which outlive the worker that they were sent to. */

import { describeError, restoreError, SorrelError } from "./error.js";
import type {
  Preferences,
  Request,
  StartMode,
  StartResult,
  Transport,
  TransportFactory,
  TransportListener,
  WorkerMessage,
} from "./messages.js";
import type { ClientEvent, ClientOptions, Progress } from "./types.js";

interface PendingRequest {
  request: Request;
  /** A second execution changes nothing. */
  isRepeatable: boolean;
  isPosted: boolean;
  resolve(value: unknown): void;
  reject(error: unknown): void;
}

export class Session implements TransportListener {
  readonly eventListeners = new Set<(event: ClientEvent) => void>();
  readonly progressListeners = new Set<(progress: Progress) => void>();
  /** Resolves once the device is open. */
  readonly started: Promise<StartResult>;
  progress: Progress | undefined;
  /** Why the session has ended. */
  failure: SorrelError | undefined;
  readonly #transport: Transport;
  readonly #options: ClientOptions;
  readonly #preferences: Preferences;
  /** In the order of their IDs. */
  readonly #pendingRequests = new Map<number, PendingRequest>();
  #mode: StartMode;
  #nextId = 1;
  #isReady = false;
  #resolveStart!: (result: StartResult) => void;
  #rejectStart!: (error: unknown) => void;
  #closing: Promise<void> | undefined;

  constructor(createTransport: TransportFactory, mode: StartMode, options: ClientOptions) {
    this.#mode = mode;
    this.#options = options;
    this.#preferences = { isOnline: options.isOnline ?? true, isForeground: false, isSubscribed: false };
    this.started = new Promise((resolve, reject) => {
      [this.#resolveStart, this.#rejectStart] = [resolve, reject];
    });
    this.#transport = createTransport(this);
  }

  sendRequest(request: Request, isRepeatable = true): Promise<unknown> {
    return new Promise((resolve, reject) => {
      if (this.failure) throw this.failure;
      const [id, pending] = [this.#nextId++, { request, isRepeatable, isPosted: false, resolve, reject }];
      this.#pendingRequests.set(id, pending);
      if (this.#isReady) this.#postRequest(id, pending);
    });
  }

  async updatePreferences(changes: Partial<Preferences>): Promise<void> {
    Object.assign(this.#preferences, changes);
    await this.sendRequest({ type: "preferences", preferences: this.#preferences });
  }

  close(): Promise<void> {
    // The answer follows the commit of every earlier send.
    this.#closing ??= this.updatePreferences({})
      .catch(() => {})
      .then(() => this.#end(new SorrelError("closed", "the client is closed")));
    return this.#closing;
  }

  handleAttached(): void {
    if (this.failure) return;
    const { creditSource, ...options } = this.#options;
    const hasCreditSource = creditSource !== undefined;
    try {
      this.#transport.postMessage({ type: "start", id: 0, mode: this.#mode, options, hasCreditSource });
    } catch (error) {
      void this.#end(new SorrelError("invalidArgument", `options is invalid: ${error}`));
    }
  }

  handleDetached(): void {
    this.#isReady = false;
    for (const [id, pending] of this.#pendingRequests) {
      if (pending.isPosted && !pending.isRepeatable) {
        this.#pendingRequests.delete(id);
        const message = "the leading tab has closed, and this call may have been committed";
        pending.reject(new SorrelError("interrupted", message));
      }
    }
  }

  handleMessage(message: WorkerMessage): void {
    switch (message.type) {
      case "result": {
        const pending = this.#pendingRequests.get(message.id);
        this.#pendingRequests.delete(message.id);
        if (message.id !== 0) {
          if (message.error) pending?.reject(restoreError(message.error));
          else pending?.resolve(message.value);
        } else if (message.error) {
          void this.#end(restoreError(message.error));
        } else {
          this.#handleStarted(message.value as StartResult);
        }
        break;
      }
      case "progress":
        this.#publishProgress(message.progress);
        break;
      case "events":
        for (const event of message.events) notifyListeners(this.eventListeners, event);
        break;
      case "fetchTokens":
        void this.#fetchTokens(message.id, message.request);
        break;
      case "failure":
        void this.#end(restoreError(message.error));
    }
  }

  #handleStarted(result: StartResult): void {
    const isFirstWorker = this.progress === undefined;
    [this.#mode, this.#isReady] = ["open", true];
    for (const [id, pending] of this.#pendingRequests) this.#postRequest(id, pending);
    this.#publishProgress(result.progress);
    this.updatePreferences({}).then(
      () => isFirstWorker || notifyListeners(this.eventListeners, { type: "resubscribed" }),
      () => {},
    );
    this.#resolveStart(result);
  }

  #postRequest(id: number, pending: PendingRequest): void {
    try {
      this.#transport.postMessage({ ...pending.request, id });
      pending.isPosted = true;
    } catch (error) {
      this.#pendingRequests.delete(id);
      pending.reject(new SorrelError("invalidArgument", `an argument is not plain data: ${error}`));
    }
  }

  #publishProgress(progress: Progress): void {
    this.progress = progress;
    notifyListeners(this.progressListeners, progress);
  }

  async #fetchTokens(id: number, request: Uint8Array): Promise<void> {
    try {
      const response = await this.#options.creditSource?.(request);
      this.#transport.postMessage({ type: "tokens", id, response });
    } catch (error) {
      this.#transport.postMessage({ type: "tokens", id, error: String(error) });
    }
  }

  async #end(failure: SorrelError): Promise<void> {
    if (this.failure) return;
    [this.failure, this.#isReady] = [failure, false];
    // The files are released before any caller can react by opening them.
    this.#closing = this.#transport.close();
    await this.#closing;
    this.#rejectStart(failure);
    for (const pending of this.#pendingRequests.values()) pending.reject(failure);
    this.#pendingRequests.clear();
    if (this.progress) {
      const storageError = failure.kind === "closed" ? undefined : describeError(failure);
      this.#publishProgress({ ...this.progress, connection: { type: "offline" }, storageError });
    }
  }
}

/** A listener's exception is reported as uncaught, and keeps nothing from the other listeners. */
function notifyListeners<T>(listeners: Set<(value: T) => void>, value: T): void {
  for (const listener of [...listeners]) {
    try {
      listener(value);
    } catch (error) {
      queueMicrotask(() => {
        throw error;
      });
    }
  }
}
