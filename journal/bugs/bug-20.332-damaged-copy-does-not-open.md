# 20.332 A copied or moved directory with one damaged page does not open

Open.

**Found by** a model that tested the changes to the device's storage.

**Symptom.** A page of an old, delivered blob was zeroed. The device worked in place, and every command on its copy failed with `Corrupt`, so its outbox was never uploaded.

**Cause.** A regression from 20.299, whose old behavior was a silent gap. The check cannot tell damage from pages of two commits.
Since the fix of 20.331 it also runs once after the upgrade, a `chmod`, a power loss or a kill during a checkpoint.

**Attempt.** Verifying only copies that include a write-ahead log was rejected: a failed open deletes that file, so the next would succeed. A flag that each close stores was not built, and would not suffice: a copying program reads it with the first page, before a process can open the directory and write later ones.

Tolerating a broken value was rejected on paper. A checkpoint that erases a pruned blob during the copy leaves the same zeroed page, beside other pages of the later commit. Only the sum of the checksums shows those, and the broken value's checksum is at its unreachable end. So such an opening could be `synced` with a gap, and the refusal is safer.

**Test.** `opens_a_closed_copy_with_damage_in_one_value`, an expected failure.
