# 20.111 `refresh` gives the running gateways settings of a removed one

**Found by** a model that tested the operator's tools.

**Symptom.** A retired `notifier_address` returned, and `aperture.width` was reset.

**Cause.** The fix of 20.60 ignored files without the address, and the width came from the first gateway.

**Fix.** An absent address is a different value. Each gateway keeps its own width.

**Cost.** None.

**Test.** The two tests of `refresh` in `regressions/tests/test_relay_restores.py`.
