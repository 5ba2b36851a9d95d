import { describeError } from "../error.js";
import type { ClientMessage, Transport, TransportListener, WorkerMessage } from "../messages.js";

export type PageMessage =
  "stop" | { storageName: string; module: ArrayBuffer } | { message: ClientMessage; attachmentCount: number };
export type OwnWorkerMessage = "loaded" | "attached" | "detached" | "stopped" | WorkerMessage;

interface OwnWorker extends Transport {
  /** Ends it as a closed tab would. */
  terminate(): void;
}

/** Time until a spare worker that could not be loaded is tried again. */
const RELOAD_DELAY_MS = 10_000;

/**
 * Starts a client's own worker, through which it reaches the leader.
 *
 * A frozen worker would keep the leader lock, and stall every other tab. So a page ends it before it is frozen or
 * cached, and continues with a spare one. The site may be unreachable by then, or have another release, so the
 * spare and the module are loaded in advance. A page without a spare keeps its worker.
 */
export function startTransport(storageName: string, listener: TransportListener): Transport {
  let [module, worker, spare]: [ArrayBuffer?, OwnWorker?, Worker?] = [];
  let reloadTimer: ReturnType<typeof setTimeout> | undefined;
  let [isClosing, isFrozen] = [false, false];

  const loadSpare = async () => {
    spare = await loadWorker().catch(() => undefined);
    if (isClosing) spare?.terminate();
    else if (!spare) reloadTimer = setTimeout(loadSpare, RELOAD_DELAY_MS);
  };
  const stopWorker = () => {
    isFrozen = true;
    if (!worker || !spare) return;
    worker.terminate();
    worker = undefined;
    listener.handleDetached();
  };
  const useSpare = () => {
    isFrozen = false;
    if (worker || !spare || !module || isClosing) return;
    [worker, spare] = [joinTabs(spare, { storageName, module }, listener), undefined];
    void loadSpare();
  };
  const start = async () => {
    const loading = loadWorker();
    const [bytes, firstWorker] = await Promise.all([fetchModule(), loading]).catch((error) => {
      loading.then(
        (unused) => unused.terminate(),
        () => {},
      );
      throw error;
    });
    await loadSpare();
    [module, worker] = [bytes, joinTabs(firstWorker, { storageName, module: bytes }, listener)];
    if (isFrozen) stopWorker();
  };
  start().catch((error) => listener.handleMessage({ type: "failure", error: describeError(error) }));

  const listeners = new AbortController();
  // The events of the document do not bubble.
  const options = { capture: true, signal: listeners.signal };
  addEventListener("pagehide", ({ persisted }) => persisted && stopWorker(), options);
  addEventListener("freeze", stopWorker, options);
  for (const type of ["pageshow", "resume"]) addEventListener(type, useSpare, options);
  return {
    postMessage: (message) => worker?.postMessage(message),
    async close() {
      isClosing = true;
      clearTimeout(reloadTimer);
      spare?.terminate();
      await worker?.close();
      listeners.abort();
    },
  };
}

async function fetchModule(): Promise<ArrayBuffer> {
  const response = await fetch(new URL("../generated/sorrel_web_bg.wasm", import.meta.url));
  if (!response.ok) throw new Error(`url=${response.url} has status=${response.status}`);
  return response.arrayBuffer();
}

/** Resolves once the worker has all its scripts. It holds no lock yet. */
function loadWorker(): Promise<Worker> {
  // Bundlers recognize exactly this expression.
  const worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
  return new Promise((resolve, reject) => {
    worker.onmessage = () => resolve(worker);
    worker.onerror = (event) => reject(describeFailure(event));
  });
}

function describeFailure(event: ErrorEvent): string {
  return `the worker has failed: ${event.message ?? "it cannot be loaded"}`;
}

function joinTabs(worker: Worker, firstMessage: PageMessage, listener: TransportListener): OwnWorker {
  const postMessage = (message: PageMessage) => worker.postMessage(message);
  let attachmentCount = 0;
  let reportEnd = () => {};
  const workerEnd = new Promise<void>((resolve) => {
    reportEnd = resolve;
    worker.onmessage = ({ data }: MessageEvent<Exclude<OwnWorkerMessage, "loaded">>) => {
      if (data === "stopped") return resolve();
      if (data === "detached") return listener.handleDetached();
      if (data !== "attached") return listener.handleMessage(data);
      attachmentCount++;
      listener.handleAttached();
    };
    worker.onerror = (event) => {
      listener.handleMessage({ type: "failure", error: describeError(describeFailure(event)) });
      resolve();
    };
  });
  postMessage(firstMessage);
  return {
    postMessage: (message) => postMessage({ message, attachmentCount }),
    async close() {
      postMessage("stop");
      await workerEnd;
      worker.terminate();
    },
    terminate() {
      worker.onmessage = worker.onerror = null;
      worker.terminate();
      reportEnd();
    },
  };
}
