/**
 * Notices that the browser has deleted an open device's data, which closes its key store.
 *
 * Chromium also closes it once any write of the origin to IndexedDB has failed on a full disk. So only a missing
 * record is a loss.
 */

import { openKeyStore, readRecord } from "./key_store.js";

/** Time until a key store that a full disk keeps closed is opened again. */
const REOPEN_DELAY_MS = 1000;

export class LossWatcher {
  readonly #storageName: string;
  readonly #reportLoss: () => void;
  #keyStore: IDBDatabase;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #check: Promise<void> = Promise.resolve();

  constructor(storageName: string, keyStore: IDBDatabase, reportLoss: () => void) {
    [this.#storageName, this.#keyStore, this.#reportLoss] = [storageName, keyStore, reportLoss];
    this.#watchKeyStore();
  }

  async close(): Promise<void> {
    await this.#check;
    clearTimeout(this.#timer);
    this.#keyStore.close();
  }

  #watchKeyStore(): void {
    this.#keyStore.onversionchange = this.#reportLoss;
    this.#keyStore.onclose = () => this.#startCheck();
  }

  #startCheck(): void {
    this.#check = this.#checkRecord().catch((error) => {
      if (error?.name !== "QuotaExceededError") return this.#reportLoss();
      this.#timer = setTimeout(() => this.#startCheck(), REOPEN_DELAY_MS);
    });
  }

  async #checkRecord(): Promise<void> {
    this.#keyStore = await openKeyStore(this.#storageName);
    this.#watchKeyStore();
    // If the key store is closed again during the read, its event repeats the check.
    if (!(await readRecord(this.#keyStore).catch(() => true))) this.#reportLoss();
  }
}
