// Runs `sorrel cluster up` as a child process.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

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
  const manifestPath = join(directory, "cluster.json");
  rmSync(manifestPath, { force: true });
  const child = spawn(EXECUTABLE, ["cluster", "up", "--dir", directory, ...options], {
    stdio: ["ignore", "ignore", "pipe"],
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
  while (!existsSync(manifestPath)) {
    if (await Promise.race([exit, setTimeout(100)])) throw new Error(`the relay has exited: ${errorText}`);
  }
  return {
    /** @type {Manifest} */
    manifest: JSON.parse(readFileSync(manifestPath, "utf8")),
    async stop() {
      child.kill();
      await exit;
    },
  };
}
