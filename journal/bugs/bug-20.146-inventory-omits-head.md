# 20.146 An inventory with over 60 gaps omits the head of the stream

**Found by** a model that tested recorded histories.

**Symptom.** After an interrupted sync and an eviction, a laptop added a device. Its `recv` exited with 0, with 600 of 1,000 blobs and no loss report.

**Cause.** An inventory named the 60 lowest gaps and the highest orphan, but not the highest position that a peer had named (`history/gaps.rs`).

**Fix.** The eight highest positions come first in the inventory, so they also survive the truncation of a large status.

**Cost.** Up to eight more positions per stream with that many gaps. An adder on 0.2.0 still omits the head.

**Test.** `repair::new_device_learns_the_head_from_an_adder_with_many_gaps`.
