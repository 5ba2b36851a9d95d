import { describeError } from "../error.js";
import type { ClientMessage, Transport, TransportListener, WorkerMessage } from "../messages.js";
import type { ErrorDetails } from "../types.js";

export type PageMessage = "stop" | { storageName: string } | { message: ClientMessage; attachmentCount: number };
export type OwnWorkerMessage = "attached" | "detached" | "stopped" | WorkerMessage;

interface OwnWorker extends Transport {
  /** Ends it as a closed tab would. */
  terminate(): void;
}

/** Time until a worker that could not be loaded is started again. */
const RESTART_DELAY_MS = 1000;

/**
 * Starts a client's own worker, through which it reaches the leader. A page that is frozen or in the back/forward
 * cache has none, because a frozen worker would keep the leader lock, and stall every other tab.
 */
export function startTransport(storageName: string, listener: TransportListener): Transport {
  let worker: OwnWorker | undefined = startWorker(storageName, listener);
  let restartTimer: ReturnType<typeof setTimeout> | undefined;
  let isClosing = false;
  const stopWorker = () => {
    clearTimeout(restartTimer);
    worker?.terminate();
    worker = undefined;
    listener.handleDetached();
  };
  // The site may be unreachable when the page returns.
  const handleFailedStart = (error: ErrorDetails) => {
    stopWorker();
    listener.handleUnavailable(error);
    restartTimer = setTimeout(restartWorker, RESTART_DELAY_MS);
  };
  const restartWorker = () => {
    if (!isClosing) worker ??= startWorker(storageName, listener, handleFailedStart);
  };
  const listeners = new AbortController();
  // The events of the document do not bubble.
  const options = { capture: true, signal: listeners.signal };
  addEventListener("pagehide", ({ persisted }) => persisted && stopWorker(), options);
  addEventListener("freeze", stopWorker, options);
  for (const type of ["pageshow", "resume"]) addEventListener(type, restartWorker, options);
  return {
    postMessage: (message) => worker?.postMessage(message),
    async close() {
      isClosing = true;
      await worker?.close();
      listeners.abort();
    },
  };
}

/** `handleFailedStart` gets an error from before the worker has reached a leader. */
function startWorker(
  storageName: string,
  listener: TransportListener,
  handleFailedStart?: (error: ErrorDetails) => void,
): OwnWorker {
  // Bundlers recognize exactly this expression.
  const worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
  const postMessage = (message: PageMessage) => worker.postMessage(message);
  let attachmentCount = 0;
  let reportEnd = () => {};
  const workerEnd = new Promise<void>((resolve) => {
    reportEnd = resolve;
    worker.onmessage = ({ data }: MessageEvent<OwnWorkerMessage>) => {
      if (data === "stopped") return resolve();
      if (data === "detached") return listener.handleDetached();
      if (data !== "attached") return listener.handleMessage(data);
      attachmentCount++;
      listener.handleAttached();
    };
    worker.onerror = (event) => {
      const error = describeError(`the worker has failed: ${event.message ?? "it cannot be loaded"}`);
      if (attachmentCount === 0 && handleFailedStart) handleFailedStart(error);
      else listener.handleMessage({ type: "failure", error });
      resolve();
    };
  });
  postMessage({ storageName });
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
