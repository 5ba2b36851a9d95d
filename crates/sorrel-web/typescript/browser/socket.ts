/**
 * Returns a class of sockets whose messages leave only once the commits before them are durable. Otherwise a power
 * loss could put the device behind what the relay has from it, and it would continue as a restored backup.
 */
export function delayUntilDurable(Base: typeof WebSocket, waitUntilDurable: () => Promise<void>): typeof WebSocket {
  return class extends Base {
    #output = Promise.resolve();
    #delayedBytes = 0;

    override get bufferedAmount(): number {
      return Reflect.get(Base.prototype, "bufferedAmount", this) + this.#delayedBytes;
    }

    /** `data` is a view of the module's memory. */
    override send(data: Uint8Array<ArrayBuffer>): void {
      const [copy, durability] = [data.slice(), waitUntilDurable()];
      this.#delayedBytes += copy.length;
      this.#output = this.#output
        .then(() => durability)
        .then(() => {
          this.#delayedBytes -= copy.length;
          super.send(copy);
        });
    }

    override close(code?: number, reason?: string): void {
      this.#output = this.#output.then(() => super.close(code, reason));
    }
  };
}
