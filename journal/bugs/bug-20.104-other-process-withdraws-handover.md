# 20.104 Another process withdraws a successful handover

**Found by** a model that tested the clients.

**Symptom.** After `safe to wipe`, an app or extension synced the directory once. The other holder's unforced `leave` then succeeded, and five blobs were lost.

**Cause.** Only the memory of one process knew of the success. Every other one withdrew the handover at its first drain.

**Fix.** Each call is stored, and is binding from the claim of its barrier on (`holders/handover_calls.rs`). A binding call ends when its own process sees it fail,
when the device sends, or after 7 days. Another one also ends when an app starts.

**Cost.** A device that stays in use after `safe to wipe`, and sends nothing, is no holder for 7 days. So is one whose call was killed between the claim and its
return. One more singleton in version 3 of the entries.

**Test.** `test_successful_handover_outlasts_sync_of_client_that_was_open` and `test_device_is_a_holder_again_once_it_sends` in `regressions/tests/test_handover_processes.py`.
