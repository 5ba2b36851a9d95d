# 21.43 A new device stays `waiting` on a forked log

**Found by** the `relay-wipe` simulation, seed 82013776, as one of three failures in 20,000 seeds.

**Symptom.** A device without heads and without a token claimed a slot that the relay had lost. Its four peers reported `forked`, and it waited for them for good.

**Cause.** Nothing had shown it a loss, so it probed the fork signal only at the end of its one early replay. That preceded the peers' discovery. Only a copy kept probing.

**Fix.** Every device without heads probes the signal with each probe of a peer.

**Cost.** One request per probe, until a member has answered.

**Test.** `new_device_without_heads_reports_a_fork_that_is_found_after_its_only_replay` in `sorrel-simulator/tests/simulation/wipes.rs`.

**A false alarm of the same sweep.** In seed 82012194, two backups of one device kept its ID. One removed all others and reported `forked`. The other was on a branch with both its members, and all three were `synced`.
The oracle counted the first as their member. It now ignores such a clone if another installation with that ID follows the branch.
