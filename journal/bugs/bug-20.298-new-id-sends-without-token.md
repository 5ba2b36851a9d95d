# 20.298 An idle clone misses a blob that its original sends under a new ID

**Found by** the device simulator (`lifecycle` seed 42004891), run by a model.

**Symptom.** A connected clone stayed `synced` without its original's blob while all other members slept.

**Cause.** A process adds a token when the `seq` of its newest upload changes. It had uploaded blob 1, taken a new ID, and uploaded blob 1 of that.

**Fix.** A new ID clears the remembered `seq`.

**Cost.** None.

**Test.** `an_idle_clone_gets_a_blob_whose_seq_its_original_has_used_under_an_earlier_id`.
