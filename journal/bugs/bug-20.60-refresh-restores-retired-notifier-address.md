# 20.60 `refresh` gives every gateway the notifier address of a removed one

**Found by** a model that tested the fixes of groups 7 and 14. The fix of 7.6 had caused it.

**Symptom.** The notifier had moved after the backup, and gateway 0 was removed. The restore overwrote the other gateway's current address.

**Cause.** `refresh` took the first gateway's value. Nothing in the files says which is the later one.

**Fix.** `refresh` fails if the files have different values, and names them.

**Cost.** All gateways must spell the address alike.

**Test.** `test_refresh_keeps_the_notifier_address_of_the_running_gateways` in `regressions/tests/test_refresh.py`.
