# 20.227 A predecessor that is reported as lost blocks the blob of a removed copy

Open.

**Found by** a model that tested the changes to leases and the holder rule.

**Symptom.** A restored phone sent a blob and was removed by force. A laptop that has a loss report for the blob's predecessor waits for a dormant tablet instead of delivering it.

**Cause.** A regression from 20.150, whose old behavior was a wrong order. In a stream with a copy, `precedes_join` needs a member's answer with `common_seq`, and a removed sender gives none.

**Attempt.** None yet.

**Test.** `test_lost_predecessor_of_removed_copy.py`, an expected failure.
