/**
 * Exclusive access to a directory, which ends with the process however that ends.
 *
 * Node has no file locks, so each contender listens on a socket of its own in the directory, and then
 * gives up if another one's accepts a connection. Two simultaneous contenders may both give up.
 *
 * Only the kernel that has bound a socket accepts. So its name has that kernel's boot ID, and on a file system that
 * several machines can mount, one of another ID counts as live.
 */

import { randomBytes } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";

import { SorrelError } from "../error.js";

const SOCKET_PREFIX = "device.lock-";
const BOOT_ID_PATH = "/proc/sys/kernel/random/boot_id";

/** By their `f_type` in Linux: NFS, CIFS, SMB2, Ceph, 9P, FUSE, AFS, GFS2, OCFS2, Lustre and GPFS. */
const SHARED_FILE_SYSTEM_TYPES = [
  0x6969, 0xff534d42, 0xfe534d42, 0xc36400, 0x1021997, 0x65735546, 0x6b414653, 0x1161970, 0x7461636f, 0xbd00bd0,
  0x47504653,
];

/** Returns the function that releases the lock. */
export async function lockDirectory(directory: string): Promise<() => Promise<void>> {
  if (process.platform === "win32") {
    throw new SorrelError("storageFailed", "Node on Windows is not supported: it cannot lock a directory");
  }
  const bootId = readBootId();
  const ownName = `${SOCKET_PREFIX}${randomBytes(8).toString("hex")}-${bootId}`;
  const server = createServer((socket) => socket.destroy());
  const release = async () => {
    server.close();
    fs.rmSync(join(directory, ownName), { force: true });
  };
  const [alias, removeAlias] = createAlias(directory);
  try {
    // Connecting needs write access, and the next contender may be another user. The directory is private.
    await once(server.listen({ path: join(alias, ownName), writableAll: true }), "listening");
    let isContended = false;
    for (const name of fs.readdirSync(directory)) {
      if (!name.startsWith(SOCKET_PREFIX) || name === ownName) continue;
      requireSameMachine(directory, name, bootId);
      if (await isListening(join(alias, name))) isContended = true;
      else fs.rmSync(join(directory, name), { force: true });
    }
    if (isContended || !fs.existsSync(join(directory, ownName))) throw describeContention(directory);
    return release;
  } catch (error) {
    await release();
    // Another contender deletes a socket that is bound and not yet listening.
    throw (error as NodeJS.ErrnoException).syscall === "uv_pipe_chmod" ? describeContention(directory) : error;
  } finally {
    removeAlias();
  }
}

function describeContention(directory: string): SorrelError {
  return new SorrelError("storageLocked", `another client has directory=${directory} open`, true);
}

/** Returns 16 digits, or none on a system without `/proc`. */
function readBootId(): string {
  return fs.existsSync(BOOT_ID_PATH) ? fs.readFileSync(BOOT_ID_PATH, "utf8").replaceAll("-", "").slice(0, 16) : "";
}

/** A socket's path has at most 104 bytes. Returns a short path of `directory`, and the function that ends it. */
function createAlias(directory: string): [string, () => void] {
  if (fs.existsSync("/proc/self/fd")) {
    const descriptor = fs.openSync(directory, "r");
    return [`/proc/self/fd/${descriptor}`, () => fs.closeSync(descriptor)];
  }
  // `TMPDIR` can be too long itself.
  const parent = fs.mkdtempSync("/tmp/sorrel-");
  fs.symlinkSync(directory, join(parent, "d"));
  return [join(parent, "d"), () => fs.rmSync(parent, { recursive: true })];
}

/** On a local file system, another boot ID is that of a machine which no longer has it mounted. */
function requireSameMachine(directory: string, socketName: string, bootId: string): void {
  const otherBootId = socketName.slice(SOCKET_PREFIX.length).split("-")[1];
  if (otherBootId && otherBootId !== bootId && SHARED_FILE_SYSTEM_TYPES.includes(fs.statfsSync(directory).type >>> 0)) {
    const message = `a client on another machine, or from before a reboot, has locked directory=${directory}`;
    throw new SorrelError("storageLocked", `${message}; if it has ended, delete ${socketName} there`, true);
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
