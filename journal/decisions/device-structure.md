# The structure of the device protocol

**Problem.** A review by a model found 31 of the 42 modules of `sorrel-sync` in one import cycle. Eight fields of five components described a peer's last full status,
five stored values described an eviction, and ten signals were reserved values of other fields. Fixes could only add flags, and several caused new bugs.

**Method.** Each step ran the 438 device seeds of `scripts/compare-traces` against its parent. The digest first had to cover events, inbox entries and sync states. Injected storage
errors had to stop counting calls, since one read less would have changed every run.

| Step | Digests |
|---|---|
| `CommitPhase` for an `if` chain | equal |
| Tagged state, `CheckpointState`, and the conversion of old entries in `legacy/v3` | equal |
| `PeerTable`, with one stored record per peer | equal |
| `EvictionLedger`, with one record per mailbox and branch | equal |
| No upward import, and the move into 13 layers, which a test enforces | equal, compared together |
| Tagged statuses | differ: 1.4% more cells in `lifecycle`, and between -0.1% and 0.5% in the other profiles |

**Encoding.**

| Option | Result |
|---|---|
| `minicbor` with numbered fields, and postcard for final values inside them | Chosen. A branch summary grows by about 6 bytes. |
| CBOR through serde, with field names | Not built. It needs no attributes, but an ID becomes an array of 16 integers, and each commit writes the names. |
| `prost` | Not built. Each ID and enum would need a second type and a conversion. |
| One tagged value for each of the about 45 remaining singletons' owners | Not built. Their keys are tags already, and several are apart so that a blob's commit does not rewrite them. Their nested structs are still positional. |

**Old entries.** Opening must write nothing, for a full disk. Owners that read their own old format imported `legacy`, and were the largest cycle. Now a load converts the old values in memory, reads see them,
and the first commit that writes stores them.

**What tags removed.** A request for heads was a false `has_heads`, so a device had to learn first that its peer had heads from elsewhere. That exchange and its four conditions are gone.

**Left as it is.** `released` and `released_here` stay watermarks, because statuses merge them with the acknowledgments. The statuses that are due, links and upload progress stay with their components.
The import of version 1 appends its own `LostHistory`, and `History` the one for a forked sender.
