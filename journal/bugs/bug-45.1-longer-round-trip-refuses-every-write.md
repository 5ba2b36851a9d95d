# 45.1 After the round trip between nodes grows by 500 ms, the relay refuses every write for good

**Found by** a model that tested the fix of [23.300](bug-23.300-repair-sustains-an-overload.md), which had caused it. No release has it.

**Symptom.** The round trip rose to 600 ms after the links had opened. Every write was `Overloaded`, on an idle relay.

**Cause.** A coordinator took a round trip above the link's all-time minimum for a queue, and refused writes until it fell. Without a queue it never does.

**Fix** (`context/write_window.rs`). A raised round trip only turns on a window: the link may have as many unread writes as its peer has read in the last second, and 8 more. Probes carry the count of writes,
so their echoes show what was read. Without a queue the window grows by itself, up to a round trip of about 1 s. The minimum expires after 15 to 30 s, which covers longer ones.
Operations other than appends may use a quarter more.

An expiring minimum alone would leave an outage of 30 s, and would creep up under a standing queue. The detection of lagging nodes keeps the all-time minimum, because a slow node's queue may never empty.

**Cost.** One addition per write and replica. Writes wait up to 1 s instead of 0.5 s at a saturated replica.

**Test.** `writes_continue_after_the_round_trip_has_grown_for_good` in `sorrel-relay`, and `regressions/tests/test_node_link_delay.py`.
