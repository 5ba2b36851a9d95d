# The independent check of 0.4.0

A model that wrote none of the product's code listed the promises of the brief and the manual, and tested them on release builds without LTO.
The machine had 32 cores and a load average of 100 to 800, so no duration here is a measurement. [The promise check](promise-check.md#which-scenario-aims-at-which-promise)
has the promises that CI checks from the outside. `promise-check/tests` has a doctored history for each of its rules.

## Under faults, on a2197b82

| Run | Seeds | Result |
|---|---|---|
| `promise-check/run local --volumes`: kills, pauses, partitions, rollbacks, wipes, power losses and full disks, with roster changes, restores, pruning, large blobs and deletions | 24101 to 24103 | No violation in 64,446 sent blobs and 79 faults |
| The two deletion scenarios in 21 concurrent groups, with faults | 24101 | No violation |
| A second load with its own checker, on three replicas in network namespaces | 24101 to 24103 | No violation |
| Nine nodes in three zones 30 to 80 ms apart, with a random fault in one zone at a time | 24101 to 24103 | No violation. The p99 until `sent` was 4.5, 48 and 1.0 s. |
| Uploads during a fault, then a read that needs the replica that was behind, on 2,048 shards | 2 | No violation |
| `workloads/roster-churn.toml` | 24101 to 24103 | **Seeds 24101 and 24103 failed**, with 29,206 and 71,385 overdue blobs after the drain. Seed 24102 drained in 83 of 90 s. |

**Roster churn does not pass reliably on this machine.** No run lost, repeated or misordered a blob. In the failure of seed 24101, the relay and the generator were nearly idle for 30 s of the 90 s drain,
after about 30,000 `Overloaded` answers. The likely cause is that devices [postpone repair](../bugs/bug-24.22-devices-amplify-an-overload.md) by up to 56 s after such an answer; that is not verified. Side by side at a load
of 210, a2197b82 and 17fbd778 both failed it. Seed 24103 had a saturated generator, as had seed 24001, which failed on 54e2047e.

The run with three zones also depends on the CPU. At a load of 150 to 190 it failed on each of four builds, 17fbd778 among them, with overdue blobs and no loss.

## On 5feb018a

`promise-check --volumes` passed seed 24104. **The second load failed seed 24104:** devices got `LostHistory` with `relay_data_loss`, and all its other rules held, so no blob was missing. Within 15 s, the files of one running node had been
damaged, the second node erased, and the files of the third damaged; `status` was healthy before each. That may be [21.41](../bugs/bug-21.41-repaired-damage-starts-a-recovery.md), or damage that the first node had not found yet.
It was not repeated. The logs support the second: the first node stopped voting in two more shards while the erased one copied from it, and two groups reported the loss, the first before the third node
had found its damage. So two of three replicas probably lacked those mailboxes at once, for which the report is the documented answer.

On an idle machine, with the same product code, three concurrent runs of `workloads/roster-churn.toml` passed and drained in 9 to 10 s: seeds 24101 and 24103, which had failed, and 24105.
So did 20,000 fresh simulator seeds each of `lifecycle` and `relay-wipe`, and 6,000 of `deletion`. The program that `cargo install --git` builds ran the demo.

## Scripted, on earlier builds of this release

| Promise | What was tried | Result |
|---|---|---|
| A member gets each blob, or its replacement | Repeated keys on backups and clones; a removed deleter; an unsent replacement in a backup; relay data loss | [24.200](../bugs/bug-24.200-repeated-send-erases-a-newer-version.md), a loss. Its fix held in 32 variants. |
| A delivered blob is reported as such | `dormant_deletions` | [24.201](../bugs/bug-24.201-release-drops-an-acknowledgment.md), a stall |
| `Lost` only if no member holds the blob | A backup or a snapshot, with relay data loss at up to four points | The first fix of [24.20](../bugs/bug-24.20-stale-answer-causes-a-loss-report.md) missed snapshots. The second held in 64 variants. |
| An archive restores every exported blob | Backfills, forks, pruning before an export, `--full`, two groups in one directory, repeated segments | Held |
| Packing a pruned blob changes nothing | 5,000 keyed blobs of each release, and killed prunes | Held |
| The notes app erases no current version | 16 random histories with kills, restores, new devices and an archive | Held |
| `rotate-root` loses nothing | Two rotations from each earlier release; other commands and an erased node between its steps | Held |
| `tune`; SOCKS5 | A rejoin and a removal during a pause; passwords, host names and a dead proxy | Held, apart from three inputs that are now accepted or refused |
| The Node client keeps each committed send | 36 power losses, full disks, files rolled back in place | Held |
| Tabs share one device | 42 closed tabs, 6 killed browsers, a cloned profile, a frozen tab | A leader in the back/forward cache stalled the other tabs. The fix held. |
| Link threads change no answer | The uploads during a fault, with `link_thread_percent` of 0, 3 and 8 | Held |
| The nonces of pushes do not repeat | Reading only | No defect found |

Not tried: the Windows client, the npm package's archive calls, and the fix of 24.41 beyond the runs above. None of these runs found 24.23, a loss in a2197b82 that a simulator sweep did.

## Wrong guesses

- One side-by-side run blamed the overload fixes for the failures with three zones. At a higher load the build before them failed too. The gateway's counters did show a real defect, a write window that stayed small on a slow network.
- `nice` gave those runs no priority, because Linux's autogroups share the CPU between groups of processes first.
- All but one of the first violations of the deletion scenarios were errors of the checker: numbers that deletions had taken, erasures and deferrals in a forked stream, and a deferral before a retained blob.
