# Slots, seals and tokens on a leaderless relay

**Problem.** Roster epochs need a write-once register, a permanent seal, and sets of tokens and markers. The
relay has no leader, stores no order, and repairs by comparing summaries. The new state must survive wipes and
moves as cells do, and cost little per append.

**Decision.** One mergeable record per mailbox ID. Its digest is added to the cells' range summaries, and every
answer about one mailbox carries it, so there is no second repair protocol.

## Options

| Question | Option | Result |
|---|---|---|
| Repair of records | A second pull after the cells | Absence acts as a tombstone: an ack between reading a peer's tokens and fetching its cells hides both. Ordering the pulls fixes that, with a second descent. Not built. |
| | One summary, the record in each answer | Built. Catching up on 50 cells went from 75,820 to 77,159 bytes. |
| Replaced tokens | Tombstones, as for cells | Twice the tombstones for single-cell acks, and a third kind of removal in pulls. Not built. |
| | Plain union | Built. A replica that missed an ack restores one old token, which its owner replaces again. |
| Size of a set | Refuse every result above 64 | A merge can exceed 64, and the mailbox could then never be acked again. |
| | Allow every update that does not grow it | A writer that races repair adds one token per race, until a record no longer fits a pull and blocks joins. |
| | The second, up to 5 × 64 | Built. |
| Ballots | Round number and random suffix | The round shows on disk how often a slot was claimed or read. |
| | A random 127-bit start, and random steps of up to 96 bits | Built. A decided slot drops its ballots, so reads of it write nothing. |
| Competing claims | Retry at once | 50 concurrent claims do not all finish within the 2 s timeout. |
| | One immediate retry, then a random delay whose bound grows by 200 ms | Built. They do, in 20 of 20 runs. |
| The serving replica's own seal | A wait for the fsync in the subscription | A further phase. Instead it pulls from itself, like from any peer. |

## A drain that overlaps a release

A writer has a status confirmed and then releases cells. A drain that skips the cells and misses the status is a
false `synced`. The first rule, to repeat the read when a live cell is removed at the serving replica, had three holes:

- The release arrives before the pull has fetched the cell, so nothing live is removed.
- It arrives only at the peer, between two of its answers. Each answer now has a count of releases.
- With two peers, it arrives at one after the other has answered. No single read can see that without a clock, so
  five replicas always read twice and compare the counts.

An update that appends a status and releases its predecessor cannot be made safe: if it reaches one replica, repair can
spread the tombstone and lose the status. Devices therefore release only after the confirmation.

A probe answered `Removed` on one tombstone. The writer took that as delivered, while a restored reader could find
neither the cell nor the token on the other two replicas. It now needs a majority.

## CPU

`cargo bench -p sorrel-node --bench load`, node CPU per cell against 0.1.0, before markers. Both versions ran on a
32-core machine with a load average of 40 to 160. Pairs of runs differ by about 3 points.

| Load | First version | Final |
|---|---|---|
| Appends only, 30,000 mailboxes | not measured | +0.2% (median of 5) |
| One cell per append, 70% acked singly with a new token | +19% (4) | +3.5% (5) |
| Three cells per append | not measured | +4% (5) |
| One cell, 300,000 mailboxes | +26% (2), after the first fixes | +10% (1) |

The target was 3%. The guess had been that encoding a record was the cost, but it was cache misses: the seal lookup in
the table of all records (2.7%), and a heap buffer per record with its reference count (about 6%). Seals now have their own,
nearly empty set, and small records are inline and prefetched. At 300,000 mailboxes the cache of 100,000 records
overflowed, and acks read pages. It now holds 447,000 by default, and a node with more online mailboxes pays that read
again. A marked append costs a record change, as an ack does.

## CPU on the reference mix

With markers, a confirmed send cost 494 µs of node CPU against 419 in 0.1.0 (seed 2, `--rate-scale 3 --no-drain`, a quiet
machine). The figures below are single pairs of simultaneous runs of `sorrel-sim run --no-drain --threads 4 --start-file`
under `perf record`: seed 2, 5,000 devices, 5,000 sends/s for 20 s, data on tmpfs, and a load average of 50 to 70 on 32 cores.
Only the figures of one pair are comparable. There the gap was 311 against 287 µs.

| Change | Node CPU per confirmed send | In the profile |
|---|---|---|
| A cache of unsealed mailbox IDs | 366 to 343 µs for the first three together | 7.5 µs less |
| Body buffers reused in address order | | 4 µs less |
| Merges copy a record's digest; records are encoded with `codec` | | About 1 µs less |
| Fat LTO and one codegen unit | 377 to 355 µs; gateways 151 to 146 | |
| One codegen unit with thin LTO | 320 µs against 305 with fat LTO. Dropped. | |
| Prefetching a third slot of the memtable's tables | No gain. Dropped. | 4.8 to 4.6 µs in `locate_cell` |
| A purge delay of 10 s in mimalloc | 342 to 341 µs. Dropped. | As many page faults |

The profile explains only half of the first gain, so the rest may be noise. The guess had been that tokens, markers and
the hash of priorities were the cost. It was the seal check: seals are rare per mailbox, but nearly every layer has one, so
each append probed every layer. Tokens and markers take about 7 µs, and the hash is not among the top entries.

With these changes and the nodes' and gateways' new tick (`68e3e38` with fat LTO), three pairs against 0.1.0 gave 236, 275
and 256 µs against 306, 363 and 325 for nodes, and 96, 107 and 101 against 149, 161 and 155 for gateways.

Merges still take 5 to 10 µs more than in 0.1.0. With 16,000 devices at 10,000 sends/s for 15 s they took 51 µs against 7,
and the nodes' files 6.5 GB against 2.7. [aged-store.md](../measurements/aged-store.md#shared-files-held-merged-runs) has the cause.

## Checks

Twenty deliberate defects, such as a vote before its fsync or a tombstone without its token, were run against the node
tests. One passed, a live push ahead of the first tokens, and got a test.

The simulator passed 3,500 fresh seeds, 2,000 of them with markers. Its random traffic is weak on narrow races: of four
defects, it found an ignored promise and a drain without seals in all 96 seeds, but in none a tombstone sent without its
token or a missing check for releases. Only the node tests find those two.

## Left open

Acks, `AddToken` and sealing reads create permanent records outside the gateways' limit on reserved writes, at any
fullness. Anyone with the access token can grow a node by up to 85 bytes per request.
