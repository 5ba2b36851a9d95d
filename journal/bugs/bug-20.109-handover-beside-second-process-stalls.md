# 20.109 A handover stalls beside a second process

**Found by** a model that tested the clients.

**Symptom.** A handover that failed during an outage was never withdrawn by a running process. An extension's sync discarded the answers of a paused one.

**Cause.** That of [20.104](bug-20.104-other-process-withdraws-handover.md).

**Fix.** A failed call is deleted in the next commit, also offline, and any process then tells the members. A low-memory process ends no other's call.

**Cost.** None.

**Test.** `test_handover_that_was_interrupted_during_outage_is_withdrawn` and `test_paused_handover_ends_while_extension_syncs` in `regressions/tests/test_handover_processes.py`.
