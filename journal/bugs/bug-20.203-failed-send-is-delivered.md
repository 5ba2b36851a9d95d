# A send that failed with an I/O error is delivered after a kill

**Found by** a model that tested the clients, from a suspicion in 19.6.

**Symptom.** With `EIO` on fsync, `run` reported `error` for a send. After a kill, the next process delivered it, in 6 of 6 trials.

**Cause.** SQLite rolls such a transaction back in its index, but leaves its frames in the write-ahead log, from which the next open recovers them.

**Fix.** Before the error is reported, an empty transaction overwrites the first of those frames, which invalidates the checksums of the others. If its fsync fails too, nothing can be made
durable and a power loss could still expose the frames. The error then says that the change may take effect.

**Cost.** One more write and fsync after a failed commit.

**Test.** `test_failed_send_is_not_delivered_after_a_kill`.
