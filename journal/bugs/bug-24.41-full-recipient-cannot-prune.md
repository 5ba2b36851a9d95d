# 24.41 A full recipient in a group of three could not prune

**Found by** an album of 45 MB for a phone with 30 MB, with all devices online. The phone got 29 of 46 blobs and pruned none in five simulated days. In a pair it got all in 2 s.

**Causes.**

1. The author's aggregate names its head, and a device ignored the other members' acknowledgments of a head that it lacked.
2. A device that is never drained sent no status, so the author did not learn what it had.
3. An author publishes the aggregate hourly, and a full device read it only every 5 minutes.
4. A step of `prune` failed if received cells shared its commit.

**Fix.** An aggregate for an unknown head applies up to the record that its sender has this device's acknowledgment of, since that one is the head's ancestor.
A [status pass](bug-20.333-replies-block-acknowledgment-on-full-disk.md) ends with an interim status that polls the authors, and waits 2 s for them. Passes follow after 10, 40 and 160 s, and then every 5 minutes.

**Rejected.** Applying the aggregate to every stored record is unsafe if a restored author has forked its stream. Leaving the answers to the next pass took 51 to 107 s in the process test.

**Result.** The phone gets all 46 blobs in 15 s.

**Cost.** Up to three more downloads of the mailbox by a device that stays full, and two statuses per author and pass.

**Tests.** `full_recipient_prunes_exactly_what_the_third_member_has` and `receives_more_than_its_storage_holds_in_a_group_of_three`.
