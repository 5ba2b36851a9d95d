# 90.2 Groups of 50 lose goodput in an overload

Open. No fix was attempted.

**Found by** a model that [measured overloads](../measurements/overloads-and-a-slow-node.md) on real processes.

**Symptom.** 23 groups of 50 send to three slowed nodes, of which one is paused. After 10 s at three times the capacity, the relay confirms 36 to 50% of its capacity. 55 s later, at 0.3 times the capacity, the p99 of a confirmation is still 16 to 28 s.
Without the fault, goodput is 29 to 48% during 5 s at ten times, but the backlog ends in time. Nothing was lost.

**Cause.** It was counted, not traced. In the runs at three times, devices send 1.1 to 1.3 control cells per copy, against 0.1 to 0.3 without the fault. Data cells per copy rise by about a quarter.
That suggests the repair traffic of [32.5](bug-32.5-large-groups-sustain-an-overload.md), whose fix leaves a device that only receives without an estimate of the relay's delay.

Two runs on a machine with a load average of about 200 give leads only. In one, control cells began about 10 s after the overload, and a gateway failed a third of its writes as overloaded.
The other had not drained after 90 s, with 20,197 receipts overdue and none lost.

**Test.** None in CI. `benchmarks/overload-matrix capacity` and then `overload` show it in the lines of `fifty-down`.
