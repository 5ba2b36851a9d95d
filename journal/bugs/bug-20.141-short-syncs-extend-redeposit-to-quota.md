# 20.141 Short syncs extend a redeposit up to the quota

**Found by** a model that tested recorded histories.

**Symptom.** Each `recv` added a blob to a dormant device's mailbox. After 14, a `send` of 4 bytes failed with `mailbox_quota`.

**Cause.** Only the process that had met the pressure knew of it.

**Fix.** The device stores it. A later process sends a status first, and continues if the reply reports no pressure.

**Cost.** One status per process while a redeposit is stopped, and singleton 29.

**Test.** `stops_a_redeposit_at_pressure_across_restarts` in `crates/sorrel-simulator/tests/simulation/custody.rs`.
