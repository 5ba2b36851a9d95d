import { copyData, copyOptions, measureBlob, requireArray, SEND_OPTION_NAMES } from "./arguments.js";
import { SorrelError } from "./error.js";
import { REQUEST_OVERHEAD_BYTES, type RequestOptions } from "./requests.js";
import type { Session } from "./session.js";
import type {
  BlobData,
  BlobId,
  BlobState,
  ClientEvent,
  Cursor,
  DeviceId,
  InboxEntry,
  Progress,
  PushEndpoint,
  RecordId,
  RejectedChange,
  SendOptions,
  SendReceipt,
  Status,
  StoredBlob,
  SyncOutcome,
  WaitOptions,
} from "./types.js";

const DEFAULT_PAGE_ENTRIES = 1000;
const READ_RETRY_DELAY_MS = 1000;

/**
 * One open device. A result is returned only after it is durable. Every call works offline except those
 * that wait or change the group. Calls start in their order, and reject with a `SorrelError`.
 */
export class DeviceClient {
  readonly #session: Session;
  readonly #linkCode: string | undefined;

  /** @internal */
  constructor(session: Session, linkCode: string | undefined) {
    this.#session = session;
    this.#linkCode = linkCode;
  }

  /** It changes with the event `restored`. */
  getDeviceId(): DeviceId {
    return this.getProgress().deviceId;
  }

  /** Returns the code with which a member adds this device, until it is in a group. It is a secret. */
  getLinkCode(): string | undefined {
    return this.getProgress().isAdded ? undefined : this.#linkCode;
  }

  getProgress(): Progress {
    return this.#session.progress as Progress;
  }

  /** Calls `listener` after each commit, until the returned function is called. */
  watchProgress(listener: (progress: Progress) => void): () => void {
    this.#session.progressListeners.add(listener);
    return () => void this.#session.progressListeners.delete(listener);
  }

  /**
   * Calls `listener` with every later event, until the returned function is called. To miss none, open
   * the client offline, subscribe, and then call `setOnline`.
   */
  async subscribeEvents(listener: (event: ClientEvent) => void): Promise<() => void> {
    this.#session.eventListeners.add(listener);
    await this.#session.updatePreferences({ isSubscribed: true });
    return () => void this.#session.eventListeners.delete(listener);
  }

  /**
   * Commits a blob of up to 16 MiB to the outbox, from which it is retried until every member has it.
   * Concurrent sends share a commit, and keep the order of their calls.
   */
  async send(data: BlobData, options?: SendOptions): Promise<SendReceipt> {
    const [dataBytes, copy] = [measureBlob([data], "data"), copyOptions(options, SEND_OPTION_NAMES)];
    return this.#callWithBlobs("send", () => ({ ...copy, data: copyData(data) }), dataBytes, [copy]);
  }

  /** It is not atomic, but no blob after a failed one is sent. So after an error, repeat it with the same keys. */
  async sendBatch(blobs: (SendOptions & { data: BlobData })[]): Promise<SendReceipt[]> {
    const names = ["data", ...SEND_OPTION_NAMES];
    const copies = requireArray(blobs, "blobs").map((blob) => copyOptions(blob, names, "a blob"));
    const dataBytes = copies.reduce((sum, { data }) => sum + measureBlob([data], "data") + REQUEST_OVERHEAD_BYTES, 0);
    const copyBlobs = () => ({ blobs: copies.map((blob) => ({ ...blob, data: copyData(blob.data) })) });
    return this.#callWithBlobs("sendBatch", copyBlobs, dataBytes, copies);
  }

  /** Commits all `items` or none, in blobs of up to 24,000 bytes. A recipient reads each with `unpackBlob`. */
  async sendPacked(items: BlobData[], options?: SendOptions): Promise<SendReceipt[]> {
    const [dataBytes, copy] = [
      measureBlob(requireArray(items, "items"), "items"),
      copyOptions(options, SEND_OPTION_NAMES),
    ];
    return this.#callWithBlobs("sendPacked", () => ({ ...copy, items: items.map(copyData) }), dataBytes, [copy]);
  }

  /** Returns the items of a blob from `sendPacked`. */
  async unpackBlob(data: Uint8Array): Promise<Uint8Array[]> {
    return this.#callWithBlobs("unpackBlob", () => ({ data: copyData(data) }), measureBlob([data], "data"), []);
  }

  getBlobState(blob: BlobId | number): Promise<BlobState | undefined> {
    return this.#call("getBlobState", { blob });
  }

  /** Fails with `refused` once only refused copies remain. The client keeps retrying those. */
  waitUntilSent(blob: BlobId | number, options?: WaitOptions): Promise<void> {
    return this.#callAndWait("waitUntilSent", { blob }, options);
  }

  /** Waits until every member has acknowledged `blob`, however long one of them stays offline. */
  waitUntilDelivered(blob: BlobId | number, options?: WaitOptions): Promise<void> {
    return this.#callAndWait("waitUntilDelivered", { blob }, options);
  }

  /** Deletes the blobs `ids` on every member, or none if one is unknown. It works offline. */
  async deleteBlobs(ids: RecordId[]): Promise<void> {
    return this.#call("deleteBlobs", { ids: requireArray(ids, "ids") });
  }

  /** Waits until the deletions of the earlier `deleteBlobs` calls are sent. */
  waitUntilDeleted(options?: WaitOptions): Promise<void> {
    return this.#callAndWait("waitUntilDeleted", {}, options);
  }

  /** Returns up to `limit` entries after `after`, fewer once they total about 4 MiB. Empty at the end. */
  readInbox(after?: Cursor, limit = DEFAULT_PAGE_ENTRIES): Promise<InboxEntry[]> {
    return this.#call("readInbox", { after, limit });
  }

  /**
   * Yields every entry after `after`, and waits for later ones. It repeats a read that can succeed later, and
   * ends when the client is closed.
   */
  async *followInbox(after?: Cursor): AsyncGenerator<InboxEntry, void> {
    let [hasChanged, wakeUp] = [false, () => {}];
    const stopWatching = this.watchProgress(() => {
      hasChanged = true;
      wakeUp();
    });
    try {
      for (let cursor = after; ;) {
        hasChanged = false;
        const entries = await this.#readInboxWithRetries(cursor);
        yield* entries;
        cursor = entries.at(-1)?.cursor ?? cursor;
        if (entries.length === 0 && !hasChanged) {
          await new Promise<void>((resolve) => {
            wakeUp = resolve;
          });
        }
      }
    } catch (error) {
      if (!(error instanceof SorrelError && error.kind === "closed")) throw error;
    } finally {
      stopWatching();
    }
  }

  /** Returns about `limit` of the blobs that this device has sent after `after`. The inbox omits them. */
  readOwnBlobs(after?: BlobId, limit = DEFAULT_PAGE_ENTRIES): Promise<StoredBlob[]> {
    return this.#call("readOwnBlobs", { after: after && { sender: after.sender, seq: after.seq }, limit });
  }

  /** Deletes the inbox entries up to `through`, and the blobs that every member has. Returns their number. */
  prune(through?: Cursor): Promise<number> {
    return this.#call("prune", { through });
  }

  getStatus(): Promise<Status> {
    return this.#call("getStatus");
  }

  /** Returns the name of a current or former member. */
  getDeviceName(deviceId: DeviceId): Promise<string | undefined> {
    return this.#call("getDeviceName", { deviceId });
  }

  waitUntilAdded(options?: WaitOptions): Promise<void> {
    return this.#callAndWait("waitUntilAdded", {}, options);
  }

  /** Adds the device that shows `linkCode`. With `isRestricted`, that device cannot add or remove members. */
  addDevice(linkCode: string, options?: WaitOptions & { isRestricted?: boolean }): Promise<DeviceId> {
    return this.#callAndWait("addDevice", { linkCode }, options, ["isRestricted"]);
  }

  /** Without `isForced`, it fails and changes nothing if blobs could be lost with that device. */
  removeDevice(deviceId: DeviceId, options?: WaitOptions & { isForced?: boolean }): Promise<void> {
    return this.#callAndWait("removeDevice", { deviceId }, options, ["isForced"], true);
  }

  /** Without `isForced`, it fails and changes nothing while only this device has some blobs. */
  leaveGroup(options?: WaitOptions & { isForced?: boolean }): Promise<void> {
    return this.#callAndWait("leaveGroup", {}, options, ["isForced"]);
  }

  /** Waits until `successor`, or without one any member, holds every blob that this device holds. */
  waitUntilSafeToWipe(options?: WaitOptions & { successor?: DeviceId }): Promise<void> {
    return this.#callAndWait("waitUntilSafeToWipe", {}, options, ["successor"]);
  }

  /** Returns the roster changes that were rejected after their call had ended, each once. */
  takeRejectedChanges(): Promise<RejectedChange[]> {
    return this.#call("takeRejectedChanges", {}, { isUnrepeatable: true });
  }

  /** Syncs until what was due at the call is done. An offline client connects for the duration of the call. */
  async syncOnce(timeLimitMs: number): Promise<SyncOutcome> {
    try {
      return await this.#callAndWait("syncOnce", {}, { timeLimitMs });
    } catch (error) {
      if (!(error instanceof SorrelError && error.kind === "timedOut")) throw error;
      return { type: "timedOut", connection: this.getProgress().connection };
    }
  }

  /** Waits until the mailbox is drained, and the relay has answered everything that was due for upload. */
  flush(options?: WaitOptions): Promise<void> {
    return this.#callAndWait("flush", {}, options);
  }

  /** The device stays connected while any of its tabs is online. */
  setOnline(isOnline: boolean): Promise<void> {
    return this.#session.updatePreferences({ isOnline });
  }

  /** In the foreground, an idle device leaves a silent gateway within 30 s. A page's visibility sets it too. */
  setForeground(isForeground: boolean): Promise<void> {
    return this.#session.updatePreferences({ isForeground });
  }

  /** Replaces the addresses and the access token. The relay must be the same. */
  setRelayUrl(relayUrl: string): Promise<void> {
    return this.#call("setRelayUrl", { relayUrl });
  }

  /** Calls the credit source again without its backoff. */
  refillCredits(): Promise<void> {
    return this.#call("refillCredits");
  }

  /** Commits the Web Push subscription at which the device is woken, or without one its removal. */
  setPushEndpoint(subscription?: PushEndpoint): Promise<void> {
    return this.#call("setPushEndpoint", { subscription });
  }

  waitUntilPushUpdated(options?: WaitOptions): Promise<void> {
    return this.#callAndWait("waitUntilPushUpdated", {}, options);
  }

  /** Finishes the writes made so far, cancels the calls that wait, and ends this client. Another tab takes over. */
  close(): Promise<void> {
    return this.#session.close();
  }

  async #readInboxWithRetries(after: Cursor | undefined): Promise<InboxEntry[]> {
    for (;;) {
      try {
        return await this.readInbox(after);
      } catch (error) {
        if (!(error instanceof SorrelError && error.isRetryable) || this.#session.failure) throw error;
        await new Promise((resolve) => setTimeout(resolve, READ_RETRY_DELAY_MS));
      }
    }
  }

  /** Runs a call that waits for the relay. `optionNames` are those that it has beside `timeLimitMs`. */
  async #callAndWait<T>(
    method: string,
    parameters: object,
    options: WaitOptions | undefined,
    optionNames: string[] = [],
    isUnrepeatable = false,
  ): Promise<T> {
    const copy = copyOptions(options, ["timeLimitMs", ...optionNames]);
    const request = { type: "call", method, parameters: { ...copy, ...parameters }, isCancellable: true } as const;
    return this.#session.sendRequest(() => request, { isUnrepeatable, timeLimitMs: copy.timeLimitMs }) as Promise<T>;
  }

  /** The call can be repeated if each of `sendOptions` has a key. */
  #callWithBlobs<T>(
    method: string,
    copyParameters: () => object,
    dataBytes: number,
    sendOptions: SendOptions[],
  ): Promise<T> {
    const isUnrepeatable = sendOptions.some(({ key }) => typeof key !== "string");
    const buildRequest = () => ({ type: "call", method, parameters: copyParameters(), isCancellable: false }) as const;
    return this.#session.sendRequest(buildRequest, { isUnrepeatable, dataBytes }) as Promise<T>;
  }

  #call<T>(method: string, parameters: object = {}, options?: RequestOptions): Promise<T> {
    return this.#session.sendRequest(
      () => ({ type: "call", method, parameters, isCancellable: false }),
      options,
    ) as Promise<T>;
  }
}
