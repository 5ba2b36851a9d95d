# 20.241 A skip reports blobs as lost that every directory of their author holds

**Found by** the device simulator (`lifecycle` seed 42005737), run by a model.

**Symptom.** A device in its initial sync reported 1..28 of a sender as lost, although that sender and all its copies held the first blobs. Those could then only arrive out of order, as recovered.

**Cause.** A restored backup of the sender lacked the gap's last record. That counted as the author's statement for the whole gap, although the backup had named a lower head.

**Fix.** A copy that holds a lower gap of the stream does not speak for the author (`holds_lower_gap`).

**Cost.** The device waits until that copy or the author has answered, as it would without the copy.

**Test.** `skips::does_not_skip_the_start_of_a_gap_that_a_copy_of_the_author_holds`.
