# Packing what remains of a blob

**Problem.** A pruned blob kept 570 to 599 bytes on a recipient and about 650 on its author, for good. 109,317 replaced blobs beside a dormant device took 221 MB. Most of it was the cost of a row:
its key is stored three times, and the deleted blobs between the rows left SQLite's pages half empty.

**Decision.** Three tables are kept in pages. No message changes, except that a deletion lists 12 bytes of a payload hash instead of 16.

| Table | Page | Bytes per blob, from the layout |
|---|---|---|
| Records without a blob | 70 consecutive numbers of one author, as runs that share a parent, a branch and an origin | 53 to 56, and 32 for the custody share of an erased one |
| Payload hashes, which reveal a repeated send | Up to 56 digests of 12 bytes, split at the median | 15 |
| Idempotency keys | The same | 15, on the author |

| Rejected | Why |
|---|---|
| A checkpoint in place of the pruned records | In a prototype, 34 of 550 schedules delivered a duplicate and 10 reported a false loss. Below it, a late copy and a fork look alike. |
| A minimal row for each | 151 + 59 + 81 bytes in a model of the schema. |
| Drop the payload hash and the length of a pruned record | Not built. An app may delete a pruned blob, and the list needs both. |
| Write rows, and pack all three tables in `prune` | Not built. Each arrival would need two lookups, and `prune` would have to find the erased records among the live ones. |
| Store how far each stream is packed | Not built. A reader needs a page only for a number without a row, so live records cost no further lookup. |

An erased record is packed at once, which rewrites its page. `prune` packs in batches, and also converts the rows and keys of earlier releases, in its usual steps. It replaces the pass that erased their keys.

**Results.** `residue.rs` in the device tests, one run each: real clients and a relay, blobs of 64 bytes with keys of 36, a `prune` after every 2,000. The figure is the database's size.

| Run | Author | Recipient |
|---|---|---|
| 259,778 pruned blobs | 107 bytes each | 84 bytes each |
| 109,317 replaced blobs, beside a dormant device | 20.5 MB | 22.8 MB |

The gain of each table alone was not measured. A deletion of a single blob still has three rows of its own. So does each listed record in history that a new device has reported as lost.

**A mistake.** The search for the omissions of 0.1.0 reads only rows, and waits for a connection. `prune` ran it first, but an offline `delete_blobs` did not. A model found that by reading.
