/**
 * How the tabs of one device find their leader.
 *
 * Each client starts a worker, and the one that holds the leader lock opens the device. Every client and
 * every leader also holds a lock of its own for life, by which the other side notices its end, even a crash.
 * Only workers hold these locks: once a site's data is cleared, Chromium gives new workers another set of
 * locks than the page that starts them.
 */

/** On the channel that all tabs share. Requests use a channel for each pair of a leader and a client. */
export type ElectionMessage =
  { type: "elected" } | { type: "hello"; clientId: string } | { type: "attached"; clientId: string; leaderId: string };

export function getLeaderLockName(storageName: string): string {
  return `sorrel/leader/${storageName}`;
}

export function openElectionChannel(storageName: string): BroadcastChannel {
  return new BroadcastChannel(`sorrel/election/${storageName}`);
}

export function openRequestChannel(leaderId: string, clientId: string): BroadcastChannel {
  return new BroadcastChannel(`sorrel/requests/${leaderId}/${clientId}`);
}

/** Resolves once the lock is held, which it stays until the worker ends. */
export function acquireLock(lockName: string): Promise<unknown> {
  return new Promise((resolve, reject) => {
    navigator.locks.request(lockName, () => new Promise(() => resolve(undefined))).catch(reject);
  });
}

export function announceLife(id: string): Promise<unknown> {
  return acquireLock(`sorrel/alive/${id}`);
}

/** Resolves once the caller of `announceLife(id)` has ended. */
export async function waitForEnd(id: string): Promise<void> {
  await navigator.locks.request(`sorrel/alive/${id}`, { mode: "shared" }, () => {});
}
