// Runs `sorrel cluster up` as a child process.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";

export const EXECUTABLE = process.env.SORREL_EXECUTABLE ?? "sorrel";

/**
 * @typedef {{ pid: number, command: string[], metrics_url: string }} ProcessEntry
 * @typedef {{ url: string, web_url: string, nodes: ProcessEntry[], gateways: ProcessEntry[] }} Manifest
 */

/**
 * Resolves once the relay is ready.
 * @param {string} directory
 * @param {string[]} options
 */
export async function startRelay(directory, options = []) {
  const child = spawn(EXECUTABLE, ["cluster", "up", "--dir", directory, ...options], {
    stdio: ["ignore", "pipe", "pipe"],
  });
  let errorText = "";
  child.stderr.on("data", (chunk) => (errorText += chunk));
  await once(child, "spawn").catch((error) => {
    throw new Error(`cannot run ${EXECUTABLE}; install it, or set SORREL_EXECUTABLE`, { cause: error });
  });
  const exit = once(child, "close");
  const kill = () => child.kill();
  process.once("exit", kill);
  child.once("close", () => process.off("exit", kill));
  // It prints its URL once it has written the manifest.
  const isReady = await Promise.race([once(child.stdout, "data").then(() => true), exit.then(() => false)]);
  if (!isReady) throw new Error(`the relay has exited: ${errorText.trim()}`);
  return {
    /** @type {Manifest} */
    manifest: JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8")),
    async stop() {
      child.kill();
      await exit;
    },
  };
}
