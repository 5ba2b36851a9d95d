# 32.8 Starts and joins take quadratic work in a node's shards

**Found by** a model that followed up a review.

**Symptom.** An erased node took 0.5 s of CPU to vote again with 512 shards, and 32 s with 4,096. With 16,384, `form` did not end in four minutes.

**Cause.** Each outcome of a pull visited all transfers, and each finished join installed and saved a whole map. A waiting node checked all shards and logged all its partners in every tick.

**Fix.** An outcome advances its own transfer, and the next that waits. Above 256 transfers, the full visit and the proposals happen once a second, so their maps arrive together. A waiting node checks
all shards once a second, unless a peer or the map changes. Anti-entropy resumes its scan after an outcome.

| One run each, on a busy machine | Shards | Work | With eight times the shards |
|---|---|---|---|
| CPU of a join (two runs) | 512 | 0.25 s; 0.24 s | 2.7 s; 2.3 s |
| CPU of a start after a power loss of all | 1,024 | 0.38 s | 2.7 s |
| Bytes that this start writes | 1,024 | 0.44 MB | 3.6 MB |

**Cost.** With over 256 transfers, a finished one waits up to 1 s for its proposal. The periodic visits are still proportional to the shards times the duration, at a tenth of the former rate.

**Test.** `regressions/tests/test_shard_count.py`. It allows 20 times the work, because CPU time varies with the machine's load.
