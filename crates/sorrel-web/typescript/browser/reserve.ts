/**
 * The file whose space the module releases to prune or to delete on a full disk.
 *
 * A browser opens files only asynchronously, so this one stays open, and counts as absent while it is empty.
 * Chromium returns a file's quota only when it is closed. So each change closes it, and opens it again.
 */

import type { DeviceFile } from "../host.js";

export const RESERVE_FILE_NAME = "device.reserve";

export class Reserve {
  readonly #openFile: () => Promise<DeviceFile>;
  #file: DeviceFile | undefined;
  #opening: Promise<void> = Promise.resolve();

  constructor(openFile: () => Promise<DeviceFile>) {
    this.#openFile = openFile;
  }

  /** After a failure, as on a full disk, the device has no reserve until its next opening. */
  open(): Promise<void> {
    this.#opening = this.#openFile().then(
      (file) => {
        this.#file = file;
      },
      () => {},
    );
    return this.#opening;
  }

  /** Resolves once no change is under way. */
  waitUntilOpen(): Promise<void> {
    return this.#opening;
  }

  getFile(shouldCreate: boolean): DeviceFile {
    if (!this.#file || (!shouldCreate && this.#file.getSize() === 0)) {
      throw new DOMException(`fileName=${RESERVE_FILE_NAME} is empty or closed`, "NotFoundError");
    }
    return { ...this.#file, close: () => this.#reopenFile() };
  }

  removeFile(): void {
    this.getFile(false).truncate(0);
    this.#reopenFile();
  }

  async close(): Promise<void> {
    await this.#opening;
    this.#closeFile();
  }

  #reopenFile(): void {
    if (!this.#file) return;
    this.#closeFile();
    void this.open();
  }

  #closeFile(): void {
    this.#file?.close();
    this.#file = undefined;
  }
}
