# 20.61 A node that loses its disk a second time raises no alert

**Found by** a model that tested the fixes of groups 7 and 14. It is a remainder of 7.7.

**Symptom.** `rejoins_total` is 1 before and after the restart, so `SorrelNodeRejoined` does not fire. `SorrelCorruption` has the same expression.

**Cause.** The counter restarts with the process, and is 1 again before the first scrape. A gauge of the time since the last rejoin would work.

**Fix.** Nodes expose `uptime_seconds`. Both alerts also fire for a counter above zero in the first hour of a process.

**Cost.** One gauge.

**Test.** `test_erasure_of_a_replaced_disk_raises_an_alert` in `regressions/tests/test_alerts.py`.
