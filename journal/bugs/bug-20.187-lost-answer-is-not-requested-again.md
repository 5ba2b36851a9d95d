# 20.187 Blobs that were reported as lost were requested only once

**Found by** a model that read the repair code.

**Symptom.** A device skipped history, and the relay lost the holder's answer. The device never recovered those blobs, although that holder was online.

**Cause.** `request_lost_records` never repeated a request for the same ranges. The holder's later statuses still said that it had answered.

**Fix.** An answered request is repeated after each drain that has not brought its records.

**Cost.** A short sync that ends within such an answer can cause a second upload of it.

**Test.** `requests_skipped_history_again_after_the_relay_has_lost_the_answer` in the simulator's tests.
