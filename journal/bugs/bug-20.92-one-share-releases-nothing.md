# 20.92 Holders with the same forwarded share release nothing

Open.

**Found by** a model that fixed 13.6.

**Symptom.** The author is destroyed, and its only other holder adds a device. A dormant member's copies stay on the relay until it wakes.

**Cause.** Both holders have one share, and a release key needs two. The addition has sealed that mailbox, so it refuses nothing. It keeps at most one quota.
The same remains if a device that joined later releases before any earlier holder has taken over, since it does not know that mailbox.

**Why it has no fix.** The added device knows nothing about those records but what its adder has told it, and the relay cannot tell two devices from one. So whatever the two can
release, the adder can release alone, which the shares exist to prevent. Cells that are already stored have their IDs, and one share says nothing about their release keys.

A second model tried to refute that with one more stored fact, and failed. A spare share for later devices, wherever it is stored, must be readable with what the adder hands over, and the adder can add a device that it runs itself.
A spare share that only the dormant member or the author unlocks needs one of the two, which are the devices that are absent.

**Attempt.** None for the second case. It needs a release watermark for each epoch, where statuses have one for all. Such a device already takes over last, so every earlier holder must have been silent for weeks.

**Test.** `two_holders_with_one_share_release_the_copies_of_a_destroyed_author` in the simulator's tests, an expected failure.
