# 51.4 A cleaned archive of 0.4.0 no longer restores without an option

**Found by** a model that tried to break the fix of 30.10. No release has had it.

**Symptom.** The restore says that a segment is missing, which the user had removed after another device's full export.

**Cause.** It required the segment of every cursor file.

**Fix.** A cursor of 0.4.0 requires no segment.

**Test.** `test_cleaned_archive_of_release_0_4_0_restores`.
