# 77.4 With pods, a gateway serves only two sides of a partition

Open.

**Found by** a model that tested the fix of [55.3](bug-55.3-partition-side-without-the-gateways-pod.md) on real processes.

**Symptom.** Three pods were cut off from each other, and the gateway reached all of them. At least half of the groups got nothing during the 70 s of the partition. Nothing was lost.

**Cause.** A gateway has one fallback pod at a time.

**Why it is open.** With several, a request would pick the wrong one most of the time, since the gateway must not know its shard. That would also make requests fail in a partition with two sides. Nothing was built.

**Test.** `test_delivery_continues_while_three_pods_are_cut_off_from_each_other` in `regressions/tests/test_partition_between_pods.py`, an expected failure.
