# 19.5 The checkers excuse too much

Open in part.

**Found by** a model that reviewed the code.

**Symptom.** No checker had found a bug of groups 1 to 3.

**Cause.** The device simulator excuses every unsealed marker read, a blocked group, and `synced` after a wipe. `promise-check` accepts any loss of unknown
size after a removal or a copy. Raft is outside every deterministic test.

**Attempt.** The schedules now include backlogs behind a partial upload, low-memory processes, wipes after a handover, and damage on a majority of replicas, and loss reports are checked
for every `seq`. The exemption after a wipe is down to the two cases of 9.4. The others remain.

**Test.** None yet.
