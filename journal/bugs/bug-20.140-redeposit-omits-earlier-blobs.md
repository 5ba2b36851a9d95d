# 20.140 The last holder omits released blobs that precede its redeposit

**Found by** a model that tested recorded histories.

**Symptom.** After two holders were removed, the last one deposited 1 of 10 released blobs. Its destruction then lost the others, with a report.

**Cause.** `start_redeposit` raised only the end of an existing redeposit.

**Fix.** It also lowers the start, and uploads from there. Confirmations for the earlier start are void, also in another process.

**Cost.** The deposited blobs are uploaded once more.

**Test.** `extends_a_redeposit_to_earlier_blobs` in `crates/sorrel-simulator/tests/simulation/custody.rs`.
