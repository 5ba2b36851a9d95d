/**
 * Exclusive access to a directory, which ends with the process however that ends.
 *
 * Node has no file locks, so each contender listens on a socket of its own in the directory, and then
 * gives up if another one's accepts a connection. Two simultaneous contenders may both give up.
 */

import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readdir, rm, symlink } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";

import { SorrelError } from "../error.js";

const SOCKET_PREFIX = "device.lock-";

/** Returns the function that releases the lock. */
export async function lockDirectory(directory: string): Promise<() => Promise<void>> {
  if (process.platform === "win32") {
    throw new SorrelError("storageFailed", "Node on Windows is not supported: it cannot lock a directory");
  }
  const ownName = SOCKET_PREFIX + randomBytes(8).toString("hex");
  const server = createServer((socket) => socket.destroy());
  const release = async () => {
    server.close();
    await rm(join(directory, ownName), { force: true });
  };
  // A socket's path has at most 104 bytes, so the directory gets a short alias.
  const aliasParent = await mkdtemp(join(tmpdir(), "sorrel-"));
  try {
    const alias = join(aliasParent, "d");
    await symlink(directory, alias);
    await once(server.listen(join(alias, ownName)), "listening");
    let isContended = false;
    for (const name of await readdir(directory)) {
      if (!name.startsWith(SOCKET_PREFIX) || name === ownName) continue;
      if (await isListening(join(alias, name))) isContended = true;
      else await rm(join(directory, name), { force: true });
    }
    // Another contender deletes a socket that is bound and not yet listening.
    if (isContended || !(await readdir(directory)).includes(ownName)) {
      throw new SorrelError("storageLocked", `another client has directory=${directory} open`, true);
    }
    return release;
  } catch (error) {
    await release();
    throw error;
  } finally {
    await rm(aliasParent, { recursive: true });
  }
}

/** The kernel accepts for a stopped process too, and reports a full backlog with another error. */
async function isListening(path: string): Promise<boolean> {
  const socket = connect(path);
  try {
    await once(socket, "connect");
    return true;
  } catch (error) {
    return !["ECONNREFUSED", "ENOENT"].includes((error as NodeJS.ErrnoException).code ?? "");
  } finally {
    socket.destroy();
  }
}
