/** A client's state, which outlives the worker that serves it. */

import { copyData, copyOptions } from "./arguments.js";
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
import { PendingRequests, type RequestOptions } from "./requests.js";
import type { ClientEvent, ClientOptions, CreateOptions, ErrorDetails, Progress } from "./types.js";

/** `open` ignores those of a creation, so an app can pass the same object to both. */
const OPTION_NAMES: (keyof CreateOptions)[] = [
  "storageKey",
  "isOnline",
  "maxDatabaseBytes",
  "channelLifetimeMs",
  "creditSource",
  "relayUrl",
  "name",
  "releaseAfterMs",
];

/** Time until a takeover that the storage has failed is repeated. */
const RESTART_DELAY_MS = 1000;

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
  readonly #requests = new PendingRequests();
  #mode: StartMode;
  #hasStarted = false;
  #storageId: string | undefined;
  #restartTimer: ReturnType<typeof setTimeout> | undefined;
  #resolveStart!: (result: StartResult) => void;
  #rejectStart!: (error: unknown) => void;
  /** Set once it takes no further request. */
  #closing: Promise<void> | undefined;
  #ending: Promise<void> | undefined;

  constructor(createTransport: TransportFactory, mode: StartMode, options: ClientOptions) {
    this.#mode = mode;
    this.#options = copyOptions(options, OPTION_NAMES);
    this.#options.storageKey = copyData(this.#options.storageKey);
    this.#preferences = { isOnline: this.#options.isOnline ?? true, isForeground: false, isSubscribed: false };
    this.started = new Promise((resolve, reject) => {
      [this.#resolveStart, this.#rejectStart] = [resolve, reject];
    });
    this.#transport = createTransport(this);
  }

  /** Calls `buildRequest`, which copies the caller's blobs, only if they fit. */
  async sendRequest(buildRequest: () => Request, options: RequestOptions = {}): Promise<unknown> {
    if (this.#closing) throw this.failure ?? describeClosing();
    this.#requests.requireRoom(options.dataBytes ?? 0);
    return this.#requests.addRequest(buildRequest(), options);
  }

  async updatePreferences(changes: Partial<Preferences>): Promise<void> {
    if (this.#closing) throw this.failure ?? describeClosing();
    Object.assign(this.#preferences, changes);
    await this.#postPreferences();
  }

  close(): Promise<void> {
    this.#closing ??= (async () => {
      this.#requests.cancelWaits();
      // Its answer shows that the worker has stopped those calls.
      this.#postPreferences().catch(() => {});
      await this.#requests.waitForLocalResults();
      await this.#end(describeClosing());
    })();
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
    clearTimeout(this.#restartTimer);
    this.#requests.detachWorker();
  }

  handleMessage(message: WorkerMessage): void {
    switch (message.type) {
      case "result":
        if (message.id !== 0) this.#requests.handleResult(message);
        else if (message.error) this.#handleFailedStart(message.error);
        else this.#handleStarted(message.value as StartResult);
        break;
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
    if (this.failure) return;
    const isFirstWorker = !this.#hasStarted;
    if (!isFirstWorker && result.storageId !== this.#storageId) {
      void this.#end(new SorrelError("deviceNotFound", "the device was erased while this page was frozen or cached"));
      return;
    }
    [this.#mode, this.#hasStarted, this.#storageId] = ["open", true, result.storageId];
    this.#requests.attachWorker((message) => this.#transport.postMessage(message));
    this.#publishProgress(result.progress);
    this.#postPreferences().then(
      () => isFirstWorker || notifyListeners(this.eventListeners, { type: "resubscribed" }),
      () => {},
    );
    this.#resolveStart(result);
  }

  #handleFailedStart(error: ErrorDetails): void {
    const isTemporary = error.isRetryable || error.kind === "storageFailed";
    if (this.progress && isTemporary && !this.failure) {
      const storageError = { ...error, isRetryable: true };
      this.#requests.failRequests(restoreError(storageError));
      this.#publishProgress({ ...this.progress, connection: { type: "offline" }, storageError });
      this.#restartTimer = setTimeout(() => this.handleAttached(), RESTART_DELAY_MS);
    } else {
      void this.#end(restoreError(error));
    }
  }

  #postPreferences(): Promise<unknown> {
    return this.#requests.addRequest({ type: "preferences", preferences: this.#preferences });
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

  #end(failure: SorrelError): Promise<void> {
    this.#ending ??= this.#releaseDevice(failure);
    this.#closing ??= this.#ending;
    return this.#ending;
  }

  async #releaseDevice(failure: SorrelError): Promise<void> {
    this.failure = failure;
    clearTimeout(this.#restartTimer);
    // The files are released before any caller can react by opening them.
    await this.#transport.close();
    this.#rejectStart(failure);
    this.#requests.failRequests(failure);
    if (this.progress) {
      const storageError = failure.kind === "closed" ? undefined : describeError(failure);
      this.#publishProgress({ ...this.progress, connection: { type: "offline" }, storageError });
    }
  }
}

function describeClosing(): SorrelError {
  return new SorrelError("closed", "the client is closed");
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
