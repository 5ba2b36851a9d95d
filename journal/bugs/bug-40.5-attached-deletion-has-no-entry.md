# 40.5 A deletion that no member names erases blobs without an inbox entry

**Found by** `deletion` seed 41000713.

**Symptom.** The author of a deletion is gone before it is `sent`. Members have it as an attachment, and erase the blobs, which their apps keep showing.

**Cause.** An attachment waited for its entry until it entered its stream, or a loss report covered it. Neither happens if no status names it.

**Fix.** The device notes such deletions, and appends their entries once it is drained and misses no record.

**Cost.** An app can get such a deletion twice.

**Test.** `deletion_outside_every_gap_gets_an_inbox_entry`, and the rules "missed deletion" and "unlisted erasure".
