# 46.8 On a nearly full disk, `prune` of an upgraded directory returns no space

**Found by** a model that tested upgrades. No release has had it.

**Symptom.** With 4 MiB free and no reserve, each `prune` failed, although it had deleted the blobs.

**Cause.** A step that converts old keys writes more than its 2 MiB, and an error skipped the release of the free pages.

**Fix.** A step that does not fit is halved, down to 64 KiB. The free pages are released also after an error.

**Test.** `test_prune_after_upgrade.py`.
