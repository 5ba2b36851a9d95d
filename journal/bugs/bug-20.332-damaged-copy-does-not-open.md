# 20.332 A copied or moved directory with one damaged page does not open

Open.

**Found by** a model that tested the changes to the device's storage.

**Symptom.** A page of an old, delivered blob was zeroed. The device worked in place, and every command on its copy failed with `Corrupt`, so its outbox was never uploaded.

**Cause.** A regression from 20.299, whose old behavior was a silent gap. The check cannot tell damage from pages of two commits.
Since the fix of 20.331 it also runs once after the upgrade, a `chmod`, a power loss or a kill during a checkpoint.

**Attempt.** Verifying only copies that include a write-ahead log was rejected: a failed open deletes that file, so the next would succeed. A flag that each close stores was not built.

**Test.** `opens_a_closed_copy_with_damage_in_one_value`, an expected failure.
