# 21.62: A late blob of a sender's earlier ID was a `Blob`, not a `Backfill`

**Found by** the simulator: "wrong recovery mark" for the seeds 6600277, 84000618 and 84000833 at 373c6e17.

**Symptom.** The app read a `Deferred` entry from `seq=1` of a copy's ID, then a later blob, and then the first blob of the original's ID as a `Blob`.
The oracle noticed that only after a `LostHistory`, but it also happened without one.

**Cause.** Only the first record of a new ID named its predecessor. A device that deferred or lost that record skipped no gap in the earlier ID's stream.

**Fix.** Full statuses name each copy's predecessor, and no gap of the new ID is skipped before it. If no member has named it, every
missing record of an earlier ID goes first. The oracle now checks the order of every blob once an inbox has a gap.

**Test.** `defers_the_blobs_of_an_earlier_id_before_the_first_blob_of_a_copy`.
