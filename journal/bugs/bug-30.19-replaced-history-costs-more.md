# 30.19 Replaced edits cost a new device more than the edits themselves

**Found by** a model that wrote an app with the Python binding.

**Symptom.** A new device downloaded each deletion many times, if the edits that it listed were scattered over a stream.

**Cause.** A holder attached a deletion to every message that skipped one of its records.

**Fix.** An answer has each deletion once, and none that the digests in the request show the requester to have.

**Cost.** A request has a digest per author of deletions.

**Test.** `test_replaced_history.py`, and `deletion_transfers.rs` in the simulator's tests.
