/**
 * How the tabs of one device find their leader.
 *
 * Each client starts a worker, and the one that holds the leader lock opens the device. Every client and
 * every leader also holds a lock of its own for life, by which the other side notices its end, even a crash.
 * Only workers hold these locks: once a site's data is cleared, Chromium gives new workers another set of
 * locks than the page that starts them.
 */

const LOCK_RENEWAL_INTERVAL_MS = 2000;

/** On the channel that all tabs share. Requests use a channel for each pair of a leader and a client. */
export type ElectionMessage =
  { type: "elected" } | { type: "hello"; clientId: string } | { type: "attached"; clientId: string; leaderId: string };

export function getLeaderLockName(storageName: string): string {
  return `sorrel/leader/${storageName}`;
}

/** Every client shares it for life. So an erasure waits for the open clients, and later ones wait for it. */
export function getUsageLockName(storageName: string): string {
  return `sorrel/usage/${storageName}`;
}

export function openElectionChannel(storageName: string): BroadcastChannel {
  return new BroadcastChannel(`sorrel/election/${storageName}`);
}

export function openRequestChannel(leaderId: string, clientId: string): BroadcastChannel {
  return new BroadcastChannel(`sorrel/requests/${leaderId}/${clientId}`);
}

/** Resolves once the lock is held, which it stays until the worker ends. */
function acquireLock(lockName: string, options: LockOptions = {}): Promise<unknown> {
  return new Promise((resolve, reject) => {
    navigator.locks.request(lockName, options, () => new Promise(() => resolve(undefined))).catch(reject);
  });
}

/**
 * A page in the back/forward cache can hold a lock, for example for a client inside an app's worker. Chromium
 * evicts it for a new request of that lock, and not for one that already waits. So the request is renewed.
 */
export async function acquireWithRenewal(lockName: string, mode: LockMode): Promise<unknown> {
  for (;;) {
    const signal = AbortSignal.timeout(LOCK_RENEWAL_INTERVAL_MS);
    try {
      return await acquireLock(lockName, { mode, signal });
    } catch (error) {
      if (!signal.aborted) throw error;
    }
  }
}

export function announceLife(id: string): Promise<unknown> {
  return acquireLock(`sorrel/alive/${id}`);
}

/** Resolves once the caller of `announceLife(id)` has ended. */
export async function waitForEnd(id: string): Promise<void> {
  await navigator.locks.request(`sorrel/alive/${id}`, { mode: "shared" }, () => {});
}
