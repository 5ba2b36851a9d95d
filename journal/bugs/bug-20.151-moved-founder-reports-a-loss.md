# 20.151 A directory that is moved between `create` and its first sync reports a false loss, and gets no `sent`

**Found by** a model that tested the fixes for devices.

**Symptom.** On a healthy relay, `send` timed out and the inbox had a loss without a size. An added device got that report too.

**Cause.** A regression from 20.55 and 20.73. A changed instance ID and a mailbox without tokens counted as a restore after relay data loss, but a
founder's mailbox has no token before its first sync.

**Fix.** A founder that has never had a token assumes no restore.

**Cost.** A real backup from that moment has the same state after relay data loss as after the move. So since 20.72, both append one `LostHistory` with the cause `CopiedDirectory`.

**Test.** `test_device_that_is_moved_before_its_first_sync_works` in `regressions/tests/test_undetected_data_loss.py`.
