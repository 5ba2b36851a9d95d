# An independent check of the promises

## Problem

The simulators and the load generator's checker were written with the implementation, so they share its
assumptions: an exemption in the protocol tends to become an exemption in the oracle. This check was written from the
manual and the binary alone, by a model that read neither the code nor its tests.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Clients | One `sorrel device run` process per device, about 50 at once | The Python binding fits more devices in a process, but cannot kill one of them. |
| Hiding a relay loss | A rule on `synced`: a process that starts after `sent` must have the blob by then | Checking only the final inboxes. After `wipe_all_disks`, the `crashes` groups were all complete in the end, because senders replay. The `synced` rule still caught one. |
| Partitions | A proxy per process, which finds the source through `sock_diag` | Network namespaces need root. A proxy without the source can only isolate a node in one direction. |
| Power loss | ext4 on a loop device, shut down without a log flush | SIGKILL keeps the page cache. The shutdown keeps direct writes, such as the log's, so half of the seeds mount with `data=journal`, under which ext4 buffers them. An unsynced direct write survived without that option and was lost with it. |
| Blindness | Files, logs, metrics and the memory of running nodes | Files alone prove little, since a node encrypts whatever it is sent. |

## What it found

| Finding | How | Regression test |
|---|---|---|
| A rolled-back node and a lagging one served as a majority, and 25 of 26 groups reported `synced` or `waiting` without sent blobs. The manual allowed for 300 ms. | `hide_rollback`. The node now keeps its log position outside its data directory. | `position_file_reveals_a_rollback`, `node_detects_a_restore` |
| `synced` came before the old mailboxes were drained, in about half of the groups. After an in-place restore, 7 of 18 groups lost about 30 sent blobs each. | `stale_backup`. Fixed by key leases and by reading old mailboxes. | `reports_synced_only_after_old_mailbox`, `stale_copies::` |
| A voter whose log had diverged ignored the restored map. | An unexplained error line in a log. No rule covers it. | `restores_a_lost_map` |
| The README said that `sent` needs a majority. An acknowledgment suffices too. | `quorum`, with all nodes partitioned and every recipient online. | `sent_on_its_acknowledgment` |
| A new device never shows blobs that were sent to it if the earlier ones have no holder left. | `offline_membership`, reduced to `lost_adder`. An author now uploads history that has no second holder. Two holders were both lost in 5 of 152 groups when the schedule could remove or destroy any device. The new device now skips that history. | `whose_only_peer_is_lost`, the scenario `lost_history` |
| A new device's removal of a member voids that member's sent blobs. | `offline_membership`, reduced to `removal_by_new_device`. Statuses now pass on heads that a device has only heard of. | `keeps_sent_blobs_` |
| Blobs for a new device were `sent` while its refused introduction still waited for a retry. With the adder destroyed, the device never joined: 20 of 89 groups under repeated full disks, and 0 of 95 after the fix. | `lost_adder` with `fill_disks`, in the default schedule. Records now wait until the introduction is stored. | `refused_introduction` |
| `log-position` was never synced, so a power loss rolled it back with the data directory, and the first finding returned. | The manual said "without an fsync", and the check kept that file on a disk that never lost power. With it on the volume, `hide_rollback` gave 34 violations in 26 groups. The node now syncs it, and the same seed gives none. | `local --volumes --faults hide_rollback` |
| A rollback that `log-position` revealed was handled, but not logged. | The logs of the run on several machines had no evidence of that fault. The node now warns. | `local` requires a warning for each new incarnation. With that line filtered out of the log, it fails. |
| With the relay's disks full, `add` succeeded without a warning although the introduction was refused. | `removal_by_new_device` needed evidence of a refusal, and there was none. `add`, `remove` and `status` now report it. | That scenario with `fill_disks` |
| A backup that knows no remaining member is not found at that member's next write, as the manual said. With a `release_after` of 7 days it mostly took 80 to 110 s, and once over 170 s. After a removal, 3 of 3 groups were still waiting after 540 s, because the member first waits for `release_after`/4. | `backup_before_joining`, `backup_without_members`. It remains a limit. | Both scenarios, with a shorter `release_after` |

Random relay faults alone found no loss. Every loss needed a scripted sequence with the right devices offline.

## On several machines

Sixteen VMs: eight nodes of 2 vCPUs (six at first, in two pods and three zones), two gateways, an operator, and five
device machines of 8 vCPUs, with about 300 groups and 400 connected device processes at a time. The load ran for 11 minutes,
and the busiest nodes used up to 95% of their CPUs.

| Commit | Groups | Blobs sent | Received | Devices killed | Submitted without a quorum | Violations |
|---|---|---|---|---|---|---|
| 8767929 | 11,256 | 4,033,042 | 10,922,992 | 93,200 | 48,107 | 0 |
| 36745fa | 10,929 | 3,891,091 | 10,327,532 | 89,491 | 52,266 | 0 |

"Received" includes entries that a restarted device read again. The scans for 54,262 and 51,905 secrets in the servers' memory,
files, logs and metrics found none.

The second round followed the last fix, with the same fault schedule, new seeds, all 31 scenarios and the tightened rules. Its longest
wait was 128 s, in `backup_before_joining`. On that commit `local` passed too, with seeds 8301 and 8303 (`--volumes`) and 8302: 607 groups and
132,415 blobs sent. Those three seeds drew neither `fill_disks` nor `pause_servers` as a fault of its own.

| Fault | Evidence that it happened |
|---|---|
| Power loss of all nodes (7 times, once during shard moves under a partition), of a zone (9) and of gateways (2) | An unsynced file on the same disk lost its last writes. |
| Partitions: all zones apart (2), one way (4), others (4). Pauses of zones for 7 to 25 s, and of a gateway. | Each machine logged UDP heartbeats from the others. The outage file was computed from these logs. |
| A zone wiped (3), rolled back (2) or corrupted (1). After one wipe and both rollbacks, only stale replicas ran at first. | File counts, and the nodes' logs. |
| Full disks on a zone and then on all nodes, with a power loss meanwhile | 195,201 and 178,785 refusals with `relay_full`. |
| A zone added, another drained and removed, the relay key rotated | `cluster status` showed moves in progress when the power was cut. |

The VMs' power loss keeps direct writes too, so half of the nodes ran under a seccomp filter that refuses `O_DIRECT`.
Two negative controls with `absent_sender` showed that a round can fail. They ran only on the first commit:

| Control | Groups with a violation |
|---|---|
| The filter also turns fsync into a no-op, and all nodes lose power | 92 of 131 |
| All disks are wiped | 94 of 115 |

The manual's steps were wrong in three places. Its `--groups 20` left out the last scenarios. Its scan never saw the
write-ahead log, which a graceful stop empties. And it collected the histories, which grew by 80 MB a minute on each machine.

## Wrong guesses

- A restore made with a plain copy lost nothing, because the client detects new inodes. The loss appeared only when the
  restore kept them.
- Equal ciphertext in two files looked like a leak, twice. Both times it was the output of an interrupted merge.
- Eight groups reported `sent` during a partition of all nodes. The proxy had exempted a node that connected before its
  process ID was known. The nodes' own count of silent peers showed it.
- The first rule for new devices demanded the whole history, even with every holder destroyed or removed. Only the
  blobs that were sent to a device, or that a remaining member has, are promised.
- `removal_by_new_device` timed out once, when all disks filled during an `add`. The scenario never started the adder again,
  although the manual says that it sends the change at its next connection. Starting it after any 15 s without a join
  was too loose, and hid the unreported refusal. Starting it only after a `relay_full` was too strict: 2 of 108 groups had run `add`
  with both gateways down. It now starts only if `add` has warned.
- Two new scenarios forgot eviction. In `lost_history`, holders with a `release_after` of 2 s evicted the new device's copies
  before both were destroyed. In `one_shot_commands`, a full relay made a group of three evict, so `recv` waited for a peer.
  A second model read the corrections. The promises allow both evictions, so the scenarios were wrong, but so were the corrections.
  A longer `release_after` still let a full relay evict, so the second holder now stops before the later blobs. And a
  pair never tests `send` with two recipients, so the third device is back, asleep.
- The rule for skipped history accepted any skip three times `release_after` after the addition, even with a holder online. That
  timeout is gone from the product and from the rule. The binary that had it fails `lost_history` in 3 of 3 groups.

## Judging by the membership invariants

The check passed the first release, although ordinary commands lost notes there. It had twelve exemptions and aids,
each copied from a limit in the manual: no `synced` rule for any device that was ever copied, blobs `sent` during their
author's removal not owed, a clone restarted at the end, a member made to write to an isolated backup, and no removal
unless the founder was complete. All of them are gone. It is still written without reading the device or the oracle.

| Question | Chosen | Rejected |
|---|---|---|
| Who is a recipient | Every device whose `add` had returned, and for history every later one | The members that the author had listed: that excused stale authors. |
| When a loss is permitted | Once, at any time, no intact directory held the blob and the relay did not have to. The cause is stored and counted. | The holders at the time of the report: it is read long after the device decided it. Any loss after any destruction: it hides a release with one holder. |
| An unforced removal | Makes the remover the holder of all that its target had | Treating it as a lost holder, which is the bug to find. |
| Dead members | A forced removal at the end, only if `waiting` names one and the device lacks a permitted loss or has no synced peer | Removing every dead member, which ends stalls that are bugs. |
| Backups | `SIGSTOP` and a copy of the running directory | Only closed directories, which hides the first finding below. |

On e374a68, through a wrapper that drops `--force`, without relay faults:

| Scenario | Groups with a violation |
|---|---|
| `stale_remover`, `counter_removal`, `mutual_removal`, `double_replacement`, `blobs_behind_loss`, `early_removal` | 5 of 5 each |
| `restore_without_peers`, `restore_after_prune`, `restore_after_removal`, `backup_without_members`, `two_restores`, `connected_clone` | 5 of 5 each |
| `pruned_adder`, `reused_link_code` | 5 of 5 each |
| `handover` | 5 of 5, since the command is new. Its `status` also counts history as delivered to a device that never ran. |
| `removal_with_backlog` | 4 of 5 |
| `family_replacements`, `family_copies`, `family_mixed` | 1, 5 and 5 of 5. A copy now also has to get its original's later blobs, which that release never put in the inbox. |
| `stale_sender` | 0 of 5. The race that it aims at was seen once. |
| `absent_sender` with the fault `roll_back_machine`, 3 nodes | 51 of 66 |

Three of these first passed on that release. `connected_clone` needed its connection reset, since the socket of a
suspended process buffers the pushes, and a large burst instead left a visible gap. `early_removal` needed a longer
transfer. `roll_back_machine` needed the lagging node to stop before the snapshot, not after it had seen the next start.

The rewritten device passed every scripted scenario at the first run. The random families and the faults found these:

| Finding | Now held by |
|---|---|
| A snapshot of a running device whose original then only sent was not detected: a false `synced`, and once 5 sent blobs lost without a report. | `restore_after_sends` |
| `run` printed `synced` a second before its blobs while `remove` used the same directory. | `family_*` |
| A branch that a clone had signed under the recipient's own ID was never acknowledged. | `clone`, `family_*` |
| A waiting device and its one online peer exchanged 8 kB/s for ever, so `remove --timeout=3s` never returned. | `family_*`; three scripted attempts did not reproduce it |
| An original and its clone both uploaded one outbox, and nobody released a sleeper's full mailbox: 6 of 16 groups stalled. | `clone_with_backlog` |
| After a machine's rollback no blob was lost (0 of 76 groups), but the node voted in the control group before its witnesses had confirmed, and the Raft logs diverged. | `roll_back_machine` |

The check itself was wrong three times: a range that follows a loss of unknown size covers the same blobs again, a copy
leaves under its new ID, and `leave` succeeds on a device that is already removed.

## Steps on several machines

Devices and the relay run on separate machines, and anything may inject the faults.

1. [Deploy](../../docs/operations.md#deploy) a relay with `--mailbox-quota 2MiB`. Six nodes in three zones with `--pod-size 3` form two
   pods, and each zone is a minority of every shard.
2. On each device machine, start one or more workloads, each with its own seed and directory:

   ```sh
   promise-check/run workload --sorrel PATH --relay URL --seed N --duration-s 600 --output-directory DIR
   ```

   That runs one group of each scenario, and writes about 30 MB of history a minute. `--volumes` adds the devices' disk
   faults. Add one with `--scenarios absent_sender --groups 30`, which is the most sensitive to a loss in the relay.
3. Meanwhile cut power, pause, partition and resize the relay, and fill its disks. Wipe or roll back only a
   minority of disks, and only after `sorrel cluster status --wait`. Undo every fault when the
   duration ends. Device machines may be partitioned, but must keep running.
4. For the `quorum` rule, list the periods in which no shard had a majority, in Unix times that lie inside each by more
   than the clock skew:

   ```json
   {"format_version": 1}
   {"time": 1800000010.0, "group": null, "type": "QuorumLost"}
   {"time": 1800000025.0, "group": null, "type": "QuorumRestored"}
   ```

5. Judge each history with that file. A group lies in one history, so they can stay on their machines.

   ```sh
   promise-check/run verify DIR/history.jsonl outages.jsonl
   ```

6. Extract the device IDs from each history, and copy them to the relay's machines:

   ```sh
   grep -E 'format_version|"Device(Created|Added)"' DIR/history.jsonl > devices-N.jsonl
   ```

7. On each of those, save `/metrics` to a file, and scan as root. A graceful stop empties the log, so scan before and after it:

   ```sh
   promise-check/run scan --histories devices-*.jsonl --pids PID --live-data-directories DIR \
       --logs FILE... --client-addresses IP...
   promise-check/run scan --histories devices-*.jsonl --data-directories DIR
   ```

   Unlike `local`, it does not search a node's memory for client addresses.

## Which scenario aims at which promise

Every rule is checked in every scenario. These were written to provoke a violation of it.

| Promise | Rules | Main scenarios and faults |
|---|---|---|
| `sent` needs a majority of replicas | `quorum` | `crash_majority`, `partition_all_nodes` |
| A sent blob survives any minority of crashes, lost disks and rollbacks | `durability` | `absent_sender`, `wipe_disks`, `roll_back_machine` |
| Every member gets every sent blob, or a loss report | `completeness`, `progress` | `crashes`, `double_replacement`, `family_*` |
| Unchanged, exactly once, in per-sender order | `integrity`, `exactly_once`, `order`, `stable_inbox` | All |
| A repeated key sends nothing, and states come once each | `idempotency`, `state_order` | `crashes`, `input_limits` |
| `synced` is true, also for new devices, backups and clones | `durability` | `pruned_adder`, `restore_without_peers`, `connected_clone` |
| Only what no member can supply is reported as lost | `loss` | `blobs_behind_loss`, `early_removal`, `restore_after_prune` |
| `delivered` and `safe to wipe` need acknowledgments | `acknowledgment` | `handover` |
| Only an app's request erases a blob, and its replacement is owed to every member | `erasure`, `completeness` | `dormant_deletions`, `family_deletions` |
| Every member gets each deletion, `synced` covers the sent ones, and no read returns their bytes | `deletion` | The same |
| A copy is evicted only with two holders | `custody` | `single_holder`, `partial_holder`, `eviction` |
| Over quota, writes are refused and nothing is dropped | `quota` | `quota_refusal`, `quota_eviction` |
| All devices see one sequence of rosters | `roster` | `concurrent_changes`, `stale_remover` |
| A removed device is told, and locked out | `removal`, `false_report` | `counter_removal`, `mutual_removal` |
| A link code works once, and a restricted member changes no roster | `failure` | `reused_link_code`, `restricted_member` |
| A device's files are private, encrypted or pruned | `device_files` | `device_files` |
| The relay's files, logs and memory hold no plaintext, device or address | `secret`, `repeated_ciphertext`, `identifier`, `address` | All |
