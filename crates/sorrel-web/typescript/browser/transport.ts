import { describeError } from "../error.js";
import type { ClientMessage, Transport, TransportListener, WorkerMessage } from "../messages.js";

export type PageMessage = "stop" | { storageName: string } | { message: ClientMessage; attachmentCount: number };
export type OwnWorkerMessage = "attached" | "detached" | "stopped" | WorkerMessage;

/** Starts a client's own worker, through which it reaches the leader. */
export function startWorker(storageName: string, listener: TransportListener): Transport {
  // Bundlers recognize exactly this expression.
  const worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
  const postMessage = (message: PageMessage) => worker.postMessage(message);
  let attachmentCount = 0;
  const workerEnd = new Promise<void>((resolve) => {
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
  };
}
