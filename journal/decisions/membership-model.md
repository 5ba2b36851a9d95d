# Model-checking slots, seals and tokens

**Problem.** The rules for the three records had been checked one at a time, on replicas that never moved, with
atomic pulls. The node's pulls have many steps, and a shard changes epoch under any request.

| Option | Result |
|---|---|
| Add the records to the state of the one-cell model | Not tried. That model took 14 s for 1.1 million states, because it ran the map's code in every step. |
| Enumerate the cluster's states once, and let a protocol's state refer to them by index | Chosen. 100,000 to 400,000 states per CPU second. The one-cell model has the same state counts as before, which checks the refactoring. |
| Keep the votes of all epochs for appends, late appends and seals | Seals under a move did not finish in 94 CPU seconds. |
| Count one epoch at a time, and let votes be lost | Chosen: the same confirmations in 7.0 million states. |
| Three ballots | Replaced by a property: the highest proposal of every majority has the returned value. |

## Rules that the composition added

Each has a negative test.

| Rule | Execution without it |
|---|---|
| A join and a majority read take a source's tokens after its cells, or with them. | An ack falls between the two answers. Absence then acts as a tombstone without a token. |
| A probe says `Removed` only for a majority. | The cell reaches one replica and is acked there. A restored copy reads the other two. |
| A final drain seals a replica before its first answer. | The append lands between the answer and the seal. |
| A drain repeats after any new tombstone, or a fetch that finds its cell gone. | The serving replica never had the released blob, so it removes no live cell. |
| A join copies promises that have no value. | A lower ballot wins in the new epoch, and a third ballot finds the higher loser. |

**Wrong guess.** With two ballots and only the property "one winner", a join that omits promises looked safe. The
violation needs a third ballot.

The node's code was then read against the models, and no rule differs. It meets the first rule by sending the
record with every answer, and the fourth by a counter of releases.

## Bounds

No run found a violation. Times are CPU seconds on a busy machine.

| Model | Replicas | Moves | Wipes | States | Seconds |
|---|---|---|---|---|---|
| `cell` | 3 | 1 | 1 | 485,910 | in CI |
| `cell` | 3 | 2 | 0 | 573,161 | in CI |
| `cell` | 5 | 0 | 1 | 35,116 | in CI |
| `slot` | 3 | 1 | 0 | 2,111,806 | in CI |
| `slot` | 3 | 0 | 2 | 300,811 | in CI |
| `slot` | 3 | 1 | 1 | 108,664,135 | 1,017 |
| `slot` | 5 | 0 | 1 | 77,328,339 | 829 |
| `mailbox`, seals | 3 | 1 | 0 | 6,958,695 | 69 |
| `mailbox`, seals | 3 | 0 | 2 | 924,508 | 5 |
| `mailbox`, seals | 5 | 0 | 0 | 3,163,881 | 29 |
| `mailbox`, one ack | 3 | 1 | 0 | 3,155,612 | 32 |
| `mailbox`, three acks and expiry | 3 | 0 | 1 | 9,500,034 | 83 |
| `mailbox`, seals and one ack | 3 | 0 | 1 | 7,186,257 | 55 |
| `mailbox`, all requests | 3 | 0 | 0 | 32,352,288 | 413 |
| `release` | 3 | 1 | 0 | 2,302,583 | about 15 |
| `roster_epoch` | | | | 827 | in CI |

Two runs were stopped unfinished: seals and one ack under a move (3,566 s), and seals under a move and a wipe (about
1,000 s). The models omit damaged records, liveness, and the contents of rosters.
