# 81.10 A member reports blobs as lost that two copies hold behind a gap

Open. No fix was built, and the cause is not proven.

**Found by** a model that ran `deletion` seed 81065558, which fails with "false loss".

**Symptom.** Two copies of one device have a former member's stream with many gaps. One of them removes the last possible holders by force. Both report the gaps as lost, and read the blobs between them.
Half a second later the third member reports the numbers 589 to 635 as lost, although the copies have read 590. The copies keep those blobs.

**Leads.** The third member may rely on answers from before the copies had applied their orphans. Those blobs are also in a deletion of the former member, which only the copies' original has applied.
The seed passes on commit a89b55cb and fails on a9f77e36. The schedules may differ, so that does not prove a regression.

**Test.** `reports_no_blob_as_lost_that_a_copy_holds_behind_a_gap` in the simulator's tests is an expected failure with that seed.
