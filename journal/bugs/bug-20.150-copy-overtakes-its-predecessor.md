# 20.150 A restored device's blob overtakes its predecessor if an earlier loss report has that number

**Found by** the device simulator (`lifecycle` seed 201144), run by the model that fixed 20.74.

**Symptom.** A new device had reported 1..4 of a sender as lost. A backup of that sender then signed another blob 3, and a blob under its new ID. The device
delivered the second before the first, although both were in its mailbox.

**Cause.** Since 20.40, a predecessor blocked nothing if a loss report covered its number. That report can be about another branch.

**Fix.** The predecessor is a gap again. If its sender has pruned it, the gap is skipped like other history, which covers 20.40 without another report.

**Cost.** In the case of 20.40, the blobs wait for the sender's answer and for the 6 s of a skip.

**Test.** `keeps_the_order_across_ids_if_a_loss_report_has_the_number_of_the_predecessor` in `sorrel-simulator/tests/simulation/copies.rs`.
