# A power loss soon after a copy destroys the store

**Found by** `promise-check/run local --seed 92003 --volumes`, which fails the same way each time.

**Symptom.** A node stopped with two damaged manifests. The other four waited for it, and 42 groups timed out.

**Cause.** The schedule restores the node's directory with a plain copy, starts it, and cuts the power of all nodes 8 s later. The kernel had not
written the copy yet, and the store synced only the files that it wrote. On the disk image, both manifests and `control.state` had
length 0, beside 20 MB of synced log that nothing could decrypt. A node that an operator moves with `cp` or `rsync` confirmed writes on the same basis.

The wait is the documented one: after a power loss of all nodes, each waits for its partners.

**Wrong guess.** The harness's `corrupt_disk` had hit both manifests. That fault is not in the schedule before the failure.

**Fix.** Each start syncs every file of the data directory, the directory, and its ancestors on that volume. The harness is unchanged.
The same applies to the credentials, which have the storage key, and to the `state_directory`.

| Option | Why not |
|---|---|
| Sync the copy in the harness | Operators' tools do not. |
| `syncfs` | It also waits for every other program's dirty pages on the volume. |
| One thread | ext4 flushes the disk's cache for an unchanged file too, and a store can have thousands of runs. 16 threads share flushes. |

**Test.** `keeps_commits_after_a_start_from_an_unsynced_copy`. The seed now has no violation. Before, it had 153, all from waits that never ended:
62 of progress, 42 of completeness, 25 failed commands, 23 rosters that had not converged, and one unreported removal.
