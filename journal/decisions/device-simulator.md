# Testing the device protocol in virtual time

**Problem.** The promises concern 18 months of sleep, crashes at any step and rare interleavings.
Tests with real processes reach none of these, and a checker that shares the protocol's reasoning
shares its mistakes. Current figures are in `docs/testing.md`.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which relay | A model that speaks the real frames and may show every behavior that the wire contract permits. | The real relay: it shows only what it happens to do today, and resurrection or a vanishing minority write would need node faults to provoke. Argued on paper. |
| Who says what a device holds | A second `Device`, opened on a read-only view of the committed storage. | Asking the running device: it would count memory that a crash loses. |
| Who reads the inbox | The running process. | That second device, the first version: it is reopened after every commit, which loads 2,500 marks in a group of 50. |
| Months of time | Suspended devices and short sessions. | Staying connected costs 2,880 keepalive exchanges per device and day. |
| Channel lifetime | A year by default; schedules also draw an hour and zero. | The product's hour: HPKE was 50% of a profile of the 180-day test. |
| Polls at open | Off in three of four schedules. | Always on, as in the client: the polls repair the effects of unrelated defects and so hide them. |
| Forks | Each installation is a sender of its own in the history checker, and the oracle checks the predecessor across installations. | Teaching the checker about forks, which the load generator does not need. |
| Storage sample | Every group of a smaller population, with one blob in 50. | Full traffic in few groups: the rare groups of 12 to 50 write over a third of the droppable cells in expectation. Thinning overstates the fixed status cells 50-fold, so it errs against the target. |

## Defects found

The protocol had never run when the simulator first drove it. The rate is the share of random
schedules that failed when the defect was found.

| Defect | Rate | Fix |
|---|---|---|
| A custodian's released mark made a refused copy count as `sent`. | 24%, with the first oracle error below | The author still uploads it, and releases only what it has uploaded. |
| Blobs written after `remove_device` reached the removed device through a peer's repair, because the records overtook the removal. | 1 in 400 | Records wait until a status with the removal is stored. With the fix disabled, seeds 276, 292, 355 and 569 failed again. |
| The peers of a restored device were told that they had been restored. | Seen in traces | A link remembers the IDs of its erased keys. |
| Repair below a fork started among pruned records, ended there, and was requested again forever. | 1 in 1,500 | The holder skips pruned records. |
| A device restored from before a mailbox move, knowing no current member, was never found. | 1 in 3,000 | One status goes to the home mailbox after a long silence. |
| A restored author's status withdrew the heads that it had released, so a sleeper reported `synced`. The status of a removed custodian was ignored, with the same result. | 4 in 5,000 | Claims are never withdrawn, and that status counts. |
| A restored device got records before the removal that it had forgotten, and passed them on. | 1 in 5,000 | Repair answers wait for the removal too. |
| Breaking a cycle of roster entries voided removals that only depended on the cycle. | 2 in 700 with churn | Only a strongly connected component is decided. |
| A device held the only copy of its own removal, and the members waited for it forever. | 1 in 700 with churn | It answers a status with its roster. |
| A restored device never learned who held the records that it fetched back. | 1 in 5,000 | It polls every member afterwards. |
| A device restored from before it joined acked cells that it could not decrypt. Their tombstones expired before each probe, so the author uploaded them forever. | 1 in 6,000 | An unknown cell also leads to a poll with the roster. |
| A device that briefly counted as removed wrote no `Keep` for a blob that it had accepted, so only it had the blob. | 2 in 10,000 | Every roster change checks the cutoffs again. |
| A newly admitted peer got records before an earlier removal, and passed them on. | 1 in 10,000 | Records wait for the removal for new peers too. |
| A peer whose removal turned out void wrote to a mailbox that was no longer read. | 1 in 5,000 | Readmission keeps the announced generation. |

For the leak, a signed list of excluded devices in the record header was the alternative. It is
airtight even if the relay loses the status, but if the remover then dies, the excluded device stays
a member that can never acknowledge those records, so nobody prunes them.

The simulator missed one defect that the load generator found: acknowledgments in data cells were
dropped, which delayed `delivered` until a probe. Convergence allows days, so it passed. There is now
a test of the 10 s bound under mixed traffic.

Blobs from stale copies are in [stale-copies.md](stale-copies.md), and cycles in the roster in
[forks-and-removal.md](forks-and-removal.md). One repair loop had no backoff: a peer answered `Complete` without a record that its
status named, and was asked again once per round trip. Such a request now waits 5 s.

## A limit that became an exemption

Seed 67971 lost two `sent` blobs. Their author had removed a device, which therefore got no copy, and which removed the
author 87 ms later. Every other member was asleep, and voided the blobs on waking. To a sleeper this history equals one in which a
removed thief writes blobs and then removes its remover. Delivering the blobs in one history delivers them in the other, so
"blobs from before a removal arrive" and "blobs from after it do not" cannot both hold there. The protocol keeps the second, and the
oracle exempts exactly those blobs.

## Wrong guesses in the oracle

Each of these first looked like a protocol defect.

- **A release of an absent cell confirms nothing.** It leaves a tombstone, and the relay confirms an
  append that meets one. Such cells count as stored once they pass the two-holder check.
- **A new device always gets its adder's history.** If the adder is silent for `release_after`, the
  device must give up on what the others have pruned, or a dead adder would block all later blobs.
- **A removal that a sender has applied is final.** If the remover is removed concurrently, it is
  void, and the device rightly gets the blobs.
- **One period of settling is enough before silence.** Custody timers run in sequence, and with
  sessions a week apart each step takes a week.
- **Seven days are enough for every owed blob.** One that was never `sent`, and that its destroyed author uploaded for only
  one recipient, spreads at the takeover, after 2.5 `release_after`. An earlier takeover would release on the same schedule
  for all mailboxes. Only such blobs got the longer deadline.
- **A clone's survivor is complete when its inbox is.** It also has to hold the other clone's blobs, or the next round's
  restore of a peer takes their last copy. The check is now stricter.
- **Any restore is one loss.** In a group of one it takes the only copy, so schedules no longer draw it there.
- **An isolated blob always costs 100 control cells.** On links older than 30 days it also starts 49
  key exchanges. That periodic cost is measured and bounded apart.

## Fresh seeds

Lifecycle seeds 0 to 9,999 all passed once they had been used for debugging. The next 3,000 had two
failures, so a clean sweep of known seeds says little. In one, a restored device chose a key that its
peer still listed and then erased; statuses no longer list superseded keys. After that fix, seeds 10,000
to 19,999 had three failures, and the next 38,500 had eight. Five of those were defects in the protocol, two were errors in the checks or schedules, and one
is the exemption above. Seeds 70,000 to 89,999 then passed on their first run.

## Second reading of the exemptions

A model that wrote none of the simulator compared each exemption and each restriction of the schedules with the promises. It read
the code and ran no schedule. The [next section](#narrowing-the-exemptions) has what became of each verdict.

| Exemption or restriction | Verdict |
|---|---|
| A longer deadline for a blob that a destroyed author never reported `sent` | Sound. No promise covers that blob, and every other check keeps its deadline. |
| No restore in a group of one | Sound. No other copy exists. |
| The surviving clone is restarted | Weaker than the promise: a survivor that stays connected in a silent group never catches up. The protocol documents that. Its polls also stayed on in later rounds, which is fixed. |
| Mutual removals | The argument holds, so this is a limit of the product. The exemption is slightly wider: it starts at the second `remove_device` call, even if that entry is never written. Blobs that a member has read stay owed. |
| One loss per round; pruned history of a new device; silence with an absent member | Sound. |
| A removed device's cells need no holders | Sound for a final removal. It also covers one that turns out void, where only convergence would show a loss. |
| A restored device is excused from any pruned blob, and from the `synced` check | Too wide. Both last forever, and the protocol's rule that every member must have pruned the blob is unchecked. |
| The `synced` check skips removed authors | Too wide. It cannot see a premature `synced` about records that a cutoff keeps. |
| The two-holder check counts any disk | Too wide. A release that relied on a removed device, or on an orphan, would pass. |
| The leak check | It missed every author whose first blob followed the removal. Removers are now covered, other such authors are not. It also needs the removed device to read the blob. |
| No destroyed member was ever removed | A gap, now closed: that is how a lost phone is handled. |
| A group of two loses no member, and churn rounds have no destruction and no quota | A gap. The lost adder and finding 15 of [the review](cryptographic-review.md#second-review) lie in it, and have only scripted or unit tests. |
| Only unmodified devices | Findings 16 to 18 of the review need a modified one, so no sweep can find their like. |

## Narrowing the exemptions

Each narrower check has a test in `simulate/oracle/tests.rs` with a history that it must reject.

| Check | Chosen | Rejected, and why |
|---|---|---|
| Restored devices | Excused only until the group converges, and only from what every member has pruned, unless `release_after` has passed. | Ending the exemption when the device's polls are answered: the oracle would then trust the protocol's own state. |
| `synced` | Covers a removed author's blobs that were `sent` before the removal. | Reading the cutoff, for the same reason. |
| Two holders | Each request carries its sender's roster through the model relay. Only applied records on its members count. | The roster when the release is applied: a delayed request would fail for a removal that its sender could not know. |
| Mutual removal | Starts when a member stores the second entry. | |
| Leaks | Checked at each append, for every author that knew of the removal. | Only at a read: a removed device that is asleep or destroyed reads nothing. |
| Schedules | A pair can lose a member. Churn has quotas and a destroyed device. | Refusing a removal that takes the last holder: devices that do not know of their removal can still release afterwards. Such blobs are exempt instead. |

Lifecycle seeds 140,000 to 179,999 then ran in four batches, each on the fixes of the one before. They had 6, 7, 2 and 0 failures.

| Cause | Seeds | Fix |
|---|---|---|
| Protocol: once every member had pruned one gap, a restored device accepted headers for later gaps too, although a member held the blobs. | 145254, 145255 | The acceptance names its ranges. |
| Protocol: a clone concluded that every member had pruned before it knew all members. | 157420 | An answer counts only once the peer's roster is known. |
| The first draft of the history skip showed an unsent record of another branch to one member. | 150281, 153397, 156380 | History ends at a position, and is skipped only for a later blob. |
| Oracle: a duplicate of a release arrived after a holder had removed the owner and pruned. | 141625, 142591 | Exempt. |
| Oracle: a backup from before joining recovers as a new device does. A backup of a recovering device inherits its headers. | 141710, 168283 | The first was a protocol defect, fixed in 678888a. The second is modeled. |
| Oracle: a spooled duplicate hid a prune. | 148256 | It asks for the applied record. |
| Oracle: a wiped relay had lost the introduction of an author whose later blob was intact. | 151103, 159569 | Exempt from the `synced` check until convergence. |
| Oracle: a new device waited `release_after` for its destroyed adder, which equals the deadline. | 151442 | That case gets one period more. |
| A backup of a group of one has no peer to poll, and stays alone until a member writes to it. | 165443 | A limit, as for a backup from before joining. The schedule makes the members write. |

Both protocol defects lay inside the old exemption for restored devices, so no earlier sweep could have reported them.

The next 10,000 seeds had two more failures. In 180803 a destroyed clone's upload completed after the survivor had recovered. In 189972 a backup
knew only removed members, and the oracle took the two halves of the group for converged, because it let the addition by a destroyed adder be void.
A device that has joined must now stay a member. That stricter check failed 182487, a clone with the limit of 165443.
Seed 230475 was a protocol defect: a backup with an open repair request gave up on the holder after half of `release_after`, because a restore
that a report proved did not restart the timeout. The first such report now does.

## Second reading of the changed checks

A model that wrote none of the changes compared the tests, checkers and schedules of commits 8767929 and 49f9d45 with the product's
promises. Its runs used commit 4464fef, and the parent of 03fe623 for that commit's four seeds. No change weakens the check for duplicates,
and a skipped blob that appears later still fails.

| Change | Against 8767929 | Verdict |
|---|---|---|
| `synced` without an unknown author's blob, after a relay wipe (03fe623) | Stricter: unknown authors were always exempt. | Sound. Seeds 106472, 108406 and 108565 each wipe the relay first, which no promise covers. |
| One more `release_after` to converge (03fe623, seed 107705) | Looser | Sound. The blobs stay owed, and a destroyed adder looks like a sleeping one. |
| Restored devices, delayed releases, a clone's unsent blob (87fd1f5, 90ed099, 8c8b70e, 989ff75) | Stricter | Sound. `was_joining` excused a fixable loss, listed below, and is removed. |
| `has_lost_every_holder` (87fd1f5) | Looser | Needed, but it was too wide. A blob was dropped for all members if one new device had no holder for it, so wrongly voiding a sleeper's copy would have passed. Lost history also excused the later blobs that were sent to a new device, at convergence and at `synced`. Both are [narrowed](#skipping-history). |
| `is_history_unreachable` | Looser | Needed, but too wide. It now needs the removal of every holder, but still asks whether the author knew the device, and the promise asks whether the device was in the group. |
| Members write to a backup that knows no remaining member (8c8b70e, 989ff75) | Looser | The workload changed after seeds 165443 and 189972 failed. Such a backup reports `synced` without blobs that members hold. A [contact list](stale-copies.md#finding-the-group) on the relay fixed it and was reverted for its cost, so the workload stays. |
| The promise check accepts skipped history | Looser | Too wide. It counted three periods from the addition, 6 s in some scenarios, even if a holder was online. It now requires every holder's removal. |
| `removal_by_new_device` reconnects the adder after 15 s | Looser | Needed after a refusal, but it does not check for one. It would hide a confirmed introduction that was lost. |
| `assert_same_contents` reads 256 one-byte metadata keys | Looser only for a key that the store invents | Sound. Its operations write no other key. |
| `Observation::RemovalApplied` is deleted with its test | Equal | Only that test produced it. |
| The gateway harness, and the moved store and roster tests | Equal | No assertion changed. |

The documents admit these cases in which a `sent` blob does not reach a device that was in the group.

| Case | New since 8767929 | Inherent or fixable |
|---|---|---|
| A restored author reuses sequence numbers that a new device has skipped. | Yes | [Fixed](#skipping-history): the skip was a number per stream, and now names a branch. After a skip of 5 blobs, a restored author sent 9 at once. The device showed the last 4 in 10 of 10 seeds, and the oracle passed. |
| An author sends before it learns of an addition, and every holder then sleeps for three periods. | Yes; the device used to wait. | [Fixed](#skipping-history) by waiting again. An author that woke with the addition in its mailbox lost nothing in 10 seeds. |
| A backup from before joining accepts its adder's headers. | Newly documented | Fixed in 678888a: the adder sends no header for a record that the device has acknowledged, so the backup asks every member. It had lost 3 blobs that an online member held, in 10 of 10 seeds. |
| A backup knows no remaining member, until one writes. | Newly documented | A chosen limit, as above. |
| A restored device or clone lacks a blob that every member has pruned. | No | Inherent once apps prune. Giving up on a holder after one silent period is a choice. |
| A surviving clone stays connected in a silent group. | No | Fixable by periodic polls, at the cost of idle traffic. |
| Every holder is lost after an eviction, or after a hostile node drops the cells. | No | Inherent in the two-holder rule. |
| A removal voids blobs without a witness: a new remover, or a mutual removal. | No; `Keep` now covers more. | Inherent if a removed device's later blobs must be void. The delivery promise does not require that, so it is a choice for security. |
| A removed device keeps an old mailbox full, to which a backup writes. | No | Fixable by reading past the limit of 256 cells, at the cost of downloads that the removed device controls. |

## Skipping history

| Question | Chosen | Rejected, and why |
|---|---|---|
| When a new device skips | Once every other member is removed or has answered that it lacks the history. | Also after three silent periods: a holder may sleep for 18 months, and a timeout must not lose blobs. |
| What the skip hides | The ancestors of the last skipped record, by their hash chain. In doubt a blob is shown late, not lost. | A sequence number, with a status that names a restored author's first record: the author can write before it detects the restore. |

The oracle had missed the restored author's loss for two reasons. It accepted silence, and it took whatever another installation
of the adder wrote for history that the adder had pruned. Without those exemptions it rejects the old protocol in both regression tests,
`waits_for_history_whose_holders_sleep` and `before_the_restore_is_detected`.

## Storage and traffic in full

All figures are simulated, those of storage on 0.1.0. Counts and virtual times do not depend on the machine.

### Storage after 18 months

`sorrel-sim retention workloads/reference.toml` takes 7 CPU-minutes on an AMD EPYC. It simulates every
group of a 1,000-device reference population (320 groups of 2 to 20, 308 dormant devices) for 548
days with no quota, at one fiftieth of the product's 50 blobs per device and day. Active devices
connect for two minutes about twice a day. At the end every dormant device wakes and must become
complete.

| | Simulated cells | Extrapolated to 8 million devices |
|---|---|---|
| Keep everything for dormant devices | 1,527,977 | 626 TB |
| Of those, undroppable: fewer than two active peers | 263,929 | 108 TB |
| Of those, droppable | 1,264,048 | 518 TB |
| Stored, in all mailboxes | 280,711 | 115 TB |
| Stored beyond the undroppable cells | 16,782 (1.33% of droppable; target 5%) | 7 TB |

The extrapolation is linear in devices and traffic, before replication, and without the 64 MiB quota
that caps each undroppable mailbox. It comes from one sample, which has no group of 50.

### Traffic and delays

From `cargo test -p sorrel-sim --test simulation -- --nocapture`, with 20 ms of one-way latency.

| Case | Measured | Bound in the test |
|---|---|---|
| Control cells for one blob in a group of 50 | 98 | 100 |
| The same with 1 or 15 sleepers, through eviction | 97, 83 | 150 |
| The same when its 49 links are over 30 days old, so that each also exchanges keys | 392 | 394 |
| Control cells per copy at one blob a second for 10 minutes in a group of 50, with even or reference sender skew | 0.117, 0.132 | 0.15 |
| Longest time to `delivered` in groups of 2 to 5 | 8.1 s | 10 s |
| Longest time to `delivered` in a group of 50 | 278 s | 300 s |
| Control cells in the download of the last of 50 devices after 1,000 blobs, before and after eviction | 0%, 6.2% | 10% |
| Control cells a week in a quiet group of five with an evicted sleeper | 3.8 | 8 |
| Upload of 16 MiB at 0.5 Mbit/s with a reset every 30 s, relative to its size | 1.11 | 1.5 |
| Attempts per device in 10 minutes of outage, or of `Overloaded` answers | 24 to 33 | 60 on average |
| Cells stored for 1,000 groups of five with sleepers, at 90 and 180 days | 16,217, 16,447 | 10% growth |
| The same after the sleepers are removed or woken | 2,134, none with blob data | No blob data |

## Sweeps of 0.2.0

The counts are pairs of a device and a blob. "Never sent" are reports of blobs that were not promised.

| `simulate` | Failed | Blobs in inboxes | Lost: pruned | restored | destroyed | forced removal | never sent |
|---|---|---|---|---|---|---|---|
| `--seed 1000000 --count 50000` (2 CPU-hours) | 0 | 5,646,175 | 115,430 | 62,662 | 4,784 | 525 | 46,367 |
| `--profile relay-wipe --seed 2100000 --count 3000` | 0 | 543,446 | 7,799 | 0 | 0 | 0 | 0 |
