// A local relay and native devices, through the command line.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

import { EXECUTABLE, startRelay } from "../../example/local_relay.js";

/** No test asserts a duration, and a loaded machine can be a hundred times slower. */
export const TEST_OPTIONS = { timeout: Number(process.env.SORREL_TEST_TIMEOUT_MS ?? 600_000) };

/** @typedef {import("node:test").TestContext} TestContext */

/** Returns a directory that `scripts/test` deletes. */
export function createDirectory() {
  return mkdtempSync(join(/** @type {string} */ (process.env.SORREL_APP_DIRECTORY), "test-"));
}

/**
 * @param {string[]} parameters
 * @param {Uint8Array | string} [input]
 */
export async function runCommand(parameters, input) {
  const result = promisify(execFile)(EXECUTABLE, parameters, { encoding: "buffer", maxBuffer: 1 << 28 });
  result.child.stdin?.end(input);
  return (await result).stdout;
}

/**
 * @param {TestContext} context
 * @param {() => unknown} isSatisfied
 */
export async function waitUntil(context, isSatisfied) {
  while (!(await isSatisfied())) await setTimeout(100, undefined, { signal: context.signal });
}

/**
 * @param {TestContext} context
 * @param {string[]} options
 */
export async function startTestRelay(context, options = []) {
  const directory = createDirectory();
  const relayDirectory = join(directory, "relay");
  const { manifest, stop } = await startRelay(relayDirectory, options);
  context.after(stop);
  return { directory, relayDirectory, manifest, stop };
}

/** A `sorrel device run` process. */
export class NativeDevice {
  /** @type {any[]} */
  events = [];
  /** @type {import("node:child_process").ChildProcessWithoutNullStreams | undefined} */
  #child;

  /**
   * @param {TestContext} context
   * @param {string} directory
   */
  constructor(context, directory) {
    this.context = context;
    this.directory = directory;
    context.after(() => this.stop());
  }

  /**
   * @param {string} name
   * @param {string[]} parameters
   */
  async runCommand(name, ...parameters) {
    return String(await runCommand(["device", name, "--dir", this.directory, ...parameters])).trim();
  }

  /** @param {string} linkCode */
  addDevice(linkCode) {
    return this.runCommand("add", "--timeout", "10m", linkCode);
  }

  /** It reports its inbox from the beginning. */
  start() {
    this.events = [];
    this.#child = spawn(EXECUTABLE, ["device", "run", "--dir", this.directory]);
    this.#child.stderr.resume();
    createInterface(this.#child.stdout).on("line", (line) => this.events.push(JSON.parse(line)));
  }

  async stop() {
    const child = this.#child;
    this.#child = undefined;
    child?.stdin.destroy();
    if (child?.kill("SIGKILL")) await once(child, "close");
  }

  /**
   * Resolves once all are sent.
   * @param {(Buffer | string)[]} blobs
   */
  async sendBlobs(blobs) {
    const sentCount = this.listEvents("sent").length + blobs.length;
    for (const blob of blobs) {
      this.#child?.stdin.write(`${JSON.stringify({ op: "send", data: Buffer.from(blob).toString("base64") })}\n`);
    }
    await waitUntil(this.context, () => this.listEvents("sent").length >= sentCount);
  }

  /** @param {string} name */
  listEvents(name) {
    return this.events.filter(({ event }) => event === name);
  }

  /**
   * Returns all blobs of `sender`, once there are `blobCount`.
   * @param {string} sender
   * @param {number} blobCount
   */
  async receiveBlobs(sender, blobCount) {
    const listBlobs = () => this.listEvents("blob").filter((event) => event.sender === sender);
    await waitUntil(this.context, () => listBlobs().length >= blobCount);
    return listBlobs().map(({ data }) => Buffer.from(data, "base64"));
  }
}
