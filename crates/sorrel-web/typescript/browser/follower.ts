import type { ClientMessage, TransportListener } from "../messages.js";
import { announceLife, type ElectionMessage, openElectionChannel, openRequestChannel, waitForEnd } from "./election.js";

/** Connects one client to whichever worker leads, which may be the one that runs this. */
export class Follower {
  readonly #clientId = crypto.randomUUID();
  readonly #listener: TransportListener;
  readonly #election: BroadcastChannel;
  #requests: BroadcastChannel | undefined;
  #attachmentCount = 0;

  constructor(storageName: string, listener: TransportListener) {
    this.#listener = listener;
    this.#election = openElectionChannel(storageName);
    // A leader takes a client that lacks this lock for ended.
    void announceLife(this.#clientId).then(() => {
      this.#election.onmessage = ({ data }) => void this.#handleElectionMessage(data);
      this.#greetLeader();
    });
  }

  /** Drops a message that was meant for an earlier leader: the client decides whether to repeat it. */
  postMessage(message: ClientMessage, attachmentCount: number): void {
    if (attachmentCount === this.#attachmentCount) this.#requests?.postMessage(message);
  }

  #greetLeader(): void {
    if (this.#requests) return;
    this.#election.postMessage({ type: "hello", clientId: this.#clientId } satisfies ElectionMessage);
  }

  async #handleElectionMessage(message: ElectionMessage): Promise<void> {
    if (message.type === "elected") return this.#greetLeader();
    if (message.type !== "attached" || message.clientId !== this.#clientId || this.#requests) return;
    const requests = openRequestChannel(message.leaderId, this.#clientId);
    requests.onmessage = ({ data }) => this.#listener.handleMessage(data);
    this.#requests = requests;
    this.#attachmentCount++;
    this.#listener.handleAttached();
    await waitForEnd(message.leaderId);
    requests.close();
    this.#requests = undefined;
    this.#listener.handleDetached();
    this.#greetLeader();
  }
}
