# 15.3 If another program fills the disks, sends are neither confirmed nor refused

Open.

**Found by** a model that tested recorded histories.

**Symptom.** No answer came in 60 s, and `recv` failed.

**Cause**, read from the source. The log's writer waits for space (`tiered/log/writer.rs`).

**Attempt.** None. The test has lately got a refusal in every run, and so has the finder's script. No fix was aimed at the cause, which remains in the source.

**Test.** `test_send_is_answered_when_another_program_has_filled_the_disks` in `regressions/tests/test_full_disks.py`, an expected failure that may also pass.
