# 33.1 `form` or `recover` from an outdated directory starts a second cluster

Open.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** Three founders of seven nodes are redeployed from a backup that precedes `add-node`, while the added nodes are cut off. After either command a blob is `sent` there, and its recipient is `synced` without it in the real cluster. It arrives after the partition.

**Cause.** The backup cannot name the added nodes, and both commands take the operator's word.

**Attempt.** None was built. `form` could require the marker that `create` leaves. `recover` could refuse without a flag where most nodes have never served.

**Test.** `test_command_from_an_outdated_directory_hides_no_sent_blob`, an expected failure.
