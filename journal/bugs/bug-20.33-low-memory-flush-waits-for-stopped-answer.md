# 20.33 A low-memory `flush` waits for a repair answer that cannot advance

**Found by** a model that tested the fixes of groups 1, 3 and 11. The fix of 11.1 had caused it.

**Symptom.** A blob above the memory limit arrived while a low-memory client uploaded history. `flush` timed out instead of failing with `LowMemory`.

**Cause.** Transfers do not advance while a received message is unassembled, but the flush waited for them.

**Fix.** The flush does not wait for transfers in that state.

**Cost.** None.

**Test.** `test_low_memory_flush_ends_when_large_blob_interrupts_answer` in `regressions/tests/test_client_limits.py`.
