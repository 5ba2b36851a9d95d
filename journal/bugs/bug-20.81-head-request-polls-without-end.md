# 20.81 Two devices exchange statuses without end while one waits for a silent member

**Found by** a seeded test of upgrade schedules, which a model wrote.

**Symptom.** After relay data loss, two online devices exchanged a pair of full statuses per round trip, until the dormant third member answered.

**Cause.** A device with unidentified fragments polls their sender until that has the heads (`reassembly/head_requests.rs`). A sender that recovers, or whose imported heads are unconfirmed, answers each poll without them.

**Fix.** The device polls only if the answer can differ. Such a sender announces its heads by itself.

**Cost.** None.

**Test.** `ends_in_one_complete_group_or_reports_it` in `import/tests/schedules.rs`, whose seed 9 never became idle.
