# The last check of the promises

A model that wrote none of the code checked 75671129. It found no loss or wrong answer beyond the documented ones, and one new stall, [94.1](../bugs/bug-94.1-clone-connects-first-after-data-loss.md).
The only later change to the product is the fix of [81.8](../bugs/bug-81.8-copy-applies-a-deletion-after-a-lost-removal.md).

- **Method.** Real nodes, gateways and devices ran in network namespaces, with every request and answer recorded. The 30.16 exemption was narrowed to a restored device or adder, relay data loss and little free space, and no run needed it. Edits of these histories made 90 of the checker's 91 binding rules fail; none tripped "a late duplicate is read as a duplicate".
- **Runs.** 16 runs with 15 seeds: 6 of the default profiles, 3 of replacements, 2 with relay and devices on two cores (95% busy or more in one sample), 3 of relay data loss, 1 of archives and 1 of durability probes. Three had five replicas.
- **Counts.** 390,677 sent blobs, 1.36 million blob entries, 211 relay and network faults (15 erased all nodes), 3,249 killed `run` processes, 285 copies, 1,790 deletion requests, 1,184 prunes, 741 exports and 522 removals or leaves.
- **Checked**, as far as a history shows them: A1-A8, A10 (sleeps of seconds), A12-A14, B1-B7, B9-B11, B13, B15, B17, C1-C3, C6-C10, C12, C15, C16, D1-D7, D9, D10, E1, E2, E4, E7, E10, F1, G3, G7, G8, H1, H2, H4, H16-H19, I1, I2, I6 and I10.
- **Not checked:** the other promises, among them A9, A11, A15, A16, clock jumps, pods, budgets, key rotation, push, the web client, the notes app, and groups with devices of 0.4.0.
- **Alarm 1 is bug 94.1, open.** After relay data loss, if a clone connects before its original, the group stays `waiting` without `sent` although all members are online. It repeats in 4 of 4 runs (the longest waited 270 s), also on 0.4.0, and three controls pass. `remove --force` of the clone's own ID ends it, and the blobs arrive. By the code, only the winner of a roster slot learns that its epoch is the last.
- **Alarm 2.** One run never converged: of three nodes, one was dead and another lost power. That is the wait of docs/node.md, `status` named the command that ends it, and the load does not run that command. No safety rule failed.
- **Alarm 3.** An erased node of five needed over 90 s to copy its shards, with steady progress, while six runs shared eight cores. With less competing load the same seed took 8 s.
- **Alarm 4** was the checker's: it rejected a `Backfill` after a `forked_sender` loss report. It now accepts one only if two blobs have that `seq`.
- **Documented weaknesses that occurred:** 309 unsized loss reports after relay data loss or a forked sender, 84 second blobs from a key with other `replaces`, one loss report of deleted blobs, and one archive restore that kept replaced blobs whose replacement it lacked.
- **Upgrades.** Each of 0.1.0 to 0.4.0 wrote a relay and two devices, with blobs in inboxes, a mailbox and an outbox. After the changelog's upgrade, the peer and a new device had all 52 blobs once and in order. 0.1.0 and 0.2.0 gave the documented `LostHistory`.

## Simulators

Fresh seeds on 75671129. The oracle's later corrections were not in that build.

| Profile | Seeds | Failures |
|---|---|---|
| `deletion` | 5,200 | 81.8, which is now fixed; 81.6, 81.9 and 81.10, which are open |
| `notes` | 5,200 | 83.5, an error of the oracle |
| `sized-disks` | 5,200 | Three untraced stalls, under 48.1 |
| `relay-wipe` | 5,200 | None |
| `lifecycle` | 1,400 | None |
| The relay | 520 | None |

On 4bc93b8a, `deletion` seed 81070221 fails with "empty loss": a device reports two numbers as `Lost` although it stores a deletion for each. `sized-disks` seed 82032533 is a fourth stall. Neither was traced.
