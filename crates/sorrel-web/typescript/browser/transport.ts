import { describeError } from "../error.js";
import type { ClientMessage, Transport, TransportListener, WorkerMessage } from "../messages.js";

export type PageMessage = "stop" | { storageName: string } | { message: ClientMessage; attachmentCount: number };
export type OwnWorkerMessage = "attached" | "detached" | "stopped" | WorkerMessage;

interface OwnWorker extends Transport {
  /** Ends it as a closed tab would. */
  terminate(): void;
}

/**
 * Starts a client's own worker, through which it reaches the leader. A page in the back/forward cache has
 * none, because a frozen worker would keep the leader lock, and stall every other tab.
 */
export function startTransport(storageName: string, listener: TransportListener): Transport {
  let worker: OwnWorker | undefined = startWorker(storageName, listener);
  let isClosing = false;
  const handlePageHide = ({ persisted }: PageTransitionEvent) => {
    if (!persisted) return;
    worker?.terminate();
    worker = undefined;
    listener.handleDetached();
  };
  const handlePageShow = () => {
    if (!isClosing) worker ??= startWorker(storageName, listener);
  };
  addEventListener("pagehide", handlePageHide);
  addEventListener("pageshow", handlePageShow);
  return {
    postMessage: (message) => worker?.postMessage(message),
    async close() {
      isClosing = true;
      await worker?.close();
      removeEventListener("pagehide", handlePageHide);
      removeEventListener("pageshow", handlePageShow);
    },
  };
}

function startWorker(storageName: string, listener: TransportListener): OwnWorker {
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
      listener.handleMessage({ type: "failure", error });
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
      worker.onmessage = null;
      worker.terminate();
      reportEnd();
    },
  };
}
