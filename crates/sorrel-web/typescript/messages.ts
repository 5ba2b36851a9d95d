/** The messages between a client and the worker that has the device open. */

import type { ClientEvent, CreateOptions, ErrorDetails, Progress } from "./types.js";

export type StartMode = "create" | "link" | "open";
export type StartOptions = Partial<Omit<CreateOptions, "creditSource">>;

/** What one client wants. The device is online or in the foreground if any of its clients is. */
export interface Preferences {
  isOnline: boolean;
  isForeground: boolean;
  isSubscribed: boolean;
}

export type Request =
  /** A client's first request to each worker. */
  | { type: "start"; mode: StartMode; options: StartOptions; hasCreditSource: boolean }
  | { type: "preferences"; preferences: Preferences }
  /** A call that waits for the relay is cancellable. The end of its client cancels it too. */
  | { type: "call"; method: string; parameters: object; isCancellable: boolean };

export interface StartResult {
  linkCode?: string;
  progress: Progress;
  storageId?: string;
}

export type ClientMessage =
  | (Request & { id: number })
  | { type: "cancel"; callId: number }
  | { type: "tokens"; id: number; response?: Uint8Array; error?: string };

export type WorkerMessage =
  | { type: "result"; id: number; value?: unknown; error?: ErrorDetails }
  | { type: "progress"; progress: Progress }
  | { type: "events"; events: ClientEvent[] }
  | { type: "fetchTokens"; id: number; request: Uint8Array }
  /** The device has stopped for good. */
  | { type: "failure"; error: ErrorDetails };

/** A client's way to the worker that currently has the device open. */
export interface Transport {
  postMessage(message: ClientMessage): void;
  /** Lets the own worker close the device, if it has it open, and ends that worker. */
  close(): Promise<void>;
}

export interface TransportListener {
  /** A worker has begun to serve this client. It knows nothing of earlier requests. */
  handleAttached(): void;
  /** That worker has ended, and another will follow. */
  handleDetached(): void;
  handleMessage(message: WorkerMessage): void;
}

export type TransportFactory = (listener: TransportListener) => Transport;
