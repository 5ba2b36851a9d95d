# 67.2 A deletion that begins the stream of a copy is reported as lost

**Found by** a model that ran `notes` seed 67021382, which failed with "empty loss".

**Symptom.** A new device stores and applies a deletion, and then reads `Lost` for its number. No blob is missing.

**Cause.** An attachment lacks the predecessor that the first record of a copy has, so the device asks for that record. Every member has pruned past it.

**Fix.** Where that record would be reported as lost, the attachment enters the stream without its predecessor. The other gaps end first, since one may have that predecessor. That order has no test.

**Cost.** That stream waits for the other gaps. Two such streams have no order among themselves.

**Test.** `deletion_that_begins_the_stream_of_a_copy_is_not_reported_as_lost` in the simulator's tests.
