/** The requests of one client that have no result yet. They outlive the worker that they were posted to. */

import { restoreError, SorrelError } from "./error.js";
import type { ClientMessage, Request, WorkerMessage } from "./messages.js";
import type { ErrorDetails } from "./types.js";

/** Most memory that the arguments of unfinished calls take in the caller's thread. */
const MAX_PENDING_BYTES = 1 << 30;
export const REQUEST_OVERHEAD_BYTES = 1024;

/** The leader applies a time limit first, because it knows what the call waits for. */
const TIME_LIMIT_GRACE_MS = 1000;
/** A timer takes at most 2^31 ms. The module shortens a time limit to this too. */
const MAX_TIME_LIMIT_MS = 24 * 24 * 60 * 60 * 1000;

export interface RequestOptions {
  /** A second execution could change something more. */
  isUnrepeatable?: boolean;
  /** The size of its blobs. */
  dataBytes?: number;
  /** Of a cancellable call. */
  timeLimitMs?: unknown;
}

interface PendingRequest {
  request: Request;
  isUnrepeatable: boolean;
  requestBytes: number;
  /** The number of workers that it was posted to. */
  postCount: number;
  isCancelled: boolean;
  /** In the time of `performance.now`. */
  deadlineMs?: number;
  timer?: ReturnType<typeof setTimeout>;
  resolve(value: unknown): void;
  reject(error: unknown): void;
}

export class PendingRequests {
  /** In the order of their IDs. */
  readonly #requests = new Map<number, PendingRequest>();
  /** The results of the requests that end without the relay. */
  readonly #localResults = new Set<Promise<unknown>>();
  #postMessage: ((message: ClientMessage) => void) | undefined;
  #nextId = 1;
  #pendingBytes = 0;

  /** Precedes the copy of a request's `dataBytes`. */
  requireRoom(dataBytes: number): void {
    const requestBytes = dataBytes + REQUEST_OVERHEAD_BYTES;
    if (this.#pendingBytes + requestBytes <= MAX_PENDING_BYTES) return;
    const sizes = `request_bytes=${requestBytes} and pending_bytes=${this.#pendingBytes}`;
    const message = `${sizes} exceed the limit of ${MAX_PENDING_BYTES} for unfinished calls; await some`;
    throw new SorrelError("other", message, requestBytes <= MAX_PENDING_BYTES);
  }

  addRequest(request: Request, options: RequestOptions = {}): Promise<unknown> {
    const { isUnrepeatable = false, dataBytes = 0, timeLimitMs } = options;
    const [id, requestBytes] = [this.#nextId++, dataBytes + REQUEST_OVERHEAD_BYTES];
    const result = new Promise((resolve, reject) => {
      const state = { postCount: 0, isCancelled: false, resolve, reject };
      const pending: PendingRequest = { request, isUnrepeatable, requestBytes, ...state };
      // The module rejects any other value.
      if (Number.isFinite(timeLimitMs) && Number(timeLimitMs) >= 0) this.#limitTime(id, pending, Number(timeLimitMs));
      this.#requests.set(id, pending);
      this.#pendingBytes += requestBytes;
      this.#postRequest(id, pending);
    });
    if (!isCancellable(request)) {
      const forgetResult = () => this.#localResults.delete(result);
      this.#localResults.add(result);
      result.then(forgetResult, forgetResult);
    }
    return result;
  }

  /** Posts all requests to a worker that knows none of them. */
  attachWorker(postMessage: (message: ClientMessage) => void): void {
    this.#postMessage = postMessage;
    for (const [id, pending] of this.#requests) this.#postRequest(id, pending);
  }

  detachWorker(): void {
    this.#postMessage = undefined;
    for (const [id, { postCount, isUnrepeatable }] of this.#requests) {
      if (postCount > 0 && isUnrepeatable) {
        const message = "the leading tab has closed, and this call may have been committed";
        this.#takeRequest(id)?.reject(new SorrelError("interrupted", message));
      }
    }
  }

  handleResult({ id, value, error }: Extract<WorkerMessage, { type: "result" }>): void {
    const pending = this.#takeRequest(id);
    if (!error) pending?.resolve(value);
    // An earlier leader may have committed it, and a cancellation withdraws no stored change.
    else pending?.reject(pending.postCount > 1 || pending.isCancelled ? addUncertainty(error) : restoreError(error));
  }

  /** Cancels the calls that wait for the relay. The worker has stopped them once it answers a later request. */
  cancelWaits(): void {
    for (const [id, pending] of this.#requests) {
      if (isCancellable(pending.request)) this.#cancelCall(id, pending);
    }
  }

  /** Resolves once every other request has a result. */
  async waitForLocalResults(): Promise<void> {
    await Promise.allSettled(this.#localResults);
  }

  failRequests(error: SorrelError): void {
    for (const [id, { postCount }] of this.#requests) {
      this.#takeRequest(id)?.reject(postCount > 0 ? addUncertainty(error) : error);
    }
  }

  #limitTime(id: number, pending: PendingRequest, timeLimitMs: number): void {
    const delayMs = Math.min(timeLimitMs, MAX_TIME_LIMIT_MS);
    pending.deadlineMs = performance.now() + delayMs;
    const expireCall = () => {
      this.#cancelCall(id, pending);
      const message = `timeout after timeLimitMs=${timeLimitMs}: the worker that has the device open has not answered`;
      this.#takeRequest(id)?.reject(new SorrelError("timedOut", message, true));
    };
    // In a thread that was busy, a single timer would overtake the result that has arrived meanwhile.
    pending.timer = setTimeout(() => {
      pending.timer = setTimeout(expireCall, TIME_LIMIT_GRACE_MS);
    }, delayMs);
  }

  #cancelCall(id: number, pending: PendingRequest): void {
    pending.isCancelled = true;
    this.#postMessage?.({ type: "cancel", callId: id });
  }

  #postRequest(id: number, pending: PendingRequest): void {
    if (!this.#postMessage || pending.isCancelled) return;
    let { request } = pending;
    if (request.type === "call" && pending.deadlineMs !== undefined) {
      const timeLimitMs = Math.max(0, Math.ceil(pending.deadlineMs - performance.now()));
      request = { ...request, parameters: { ...request.parameters, timeLimitMs } };
    }
    try {
      this.#postMessage({ ...request, id });
      pending.postCount++;
    } catch (error) {
      this.#takeRequest(id)?.reject(new SorrelError("invalidArgument", `an argument is not plain data: ${error}`));
    }
  }

  #takeRequest(id: number): PendingRequest | undefined {
    const pending = this.#requests.get(id);
    this.#requests.delete(id);
    this.#pendingBytes -= pending?.requestBytes ?? 0;
    clearTimeout(pending?.timer);
    return pending;
  }
}

function addUncertainty({ kind, message, isRetryable }: ErrorDetails): SorrelError {
  return new SorrelError(kind, `${message}; this call may have been committed`, isRetryable);
}

function isCancellable(request: Request): boolean {
  return request.type === "call" && request.isCancellable;
}
