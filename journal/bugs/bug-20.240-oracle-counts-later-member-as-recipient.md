# 20.240 The oracle rejects a skip of history that a group of one had sent

**Found by** the device simulator (`wake-ups` seed 41000394), run by a model.

**Symptom.** "False loss": a new device had skipped a blob that was `sent` 20 days before it joined.

**Cause.** The oracle takes a blob's recipients from the epoch of its first cells. A group of one uploads none, so those were a repair answer for the new device.
The device was right: a late push had left it without records for 6 s and a round trip.

**Fix.** For a skip, the oracle uses the upload's epoch as of the first `sent` report. The other checks are unchanged.

**Cost.** None.

**Test.** `skips::skips_history_of_a_group_of_one_whose_first_cells_follow_the_join`.
