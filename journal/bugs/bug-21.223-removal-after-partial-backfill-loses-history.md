# 21.223 An unforced removal loses deferred history after a partial backfill

**Found by** a model that tested deferrals beside departures.

**Symptom.** A new device had deferred 6 blobs, and their only holder had supplied the last 2. Its removal without force succeeded, and the other 4 were reported as lost.

**Cause.** The partial backfill began a branch on which the holder had no watermark, so it did not count as a possible holder of the rest.

**Fix.** For a missing record, `Holders::may_hold_lost_blob` goes by number: a member may hold it if it has named a run with that number on any branch. The requests for lost records use the same rule.
Requiring an answer that the member lacks the record was rejected. Each epoch forgets those answers, so an old loss would make dormant members need force.

**Cost.** In a forked stream, a removal can need force although its target has only another branch with that number.

**Test.** `history_holders::rejects_the_removal_of_the_only_holder_of_deferred_history`.
