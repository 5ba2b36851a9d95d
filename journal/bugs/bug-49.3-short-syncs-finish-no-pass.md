# 49.3 With little free space, short syncs never deliver a backlog that fits

**Found by** a model that tried to break the fix of [31.3](bug-31.3-backlog-exceeds-free-space.md). That fix caused it, and no release has it.

**Symptom.** With 40 MiB free and connections that carry 4 MB, none of a backlog of 12 MB arrived in 12 syncs.

**Cause.** After a quarter of the free space, the device skipped every cell until one connection had read the whole mailbox.

**Fix.** The relay pushes by ascending, random cell ID, so 128 skipped cells show how many remain, to within about a quarter. If those fit, the device stores that number. A later subscription
takes as many cells in any order, unless a pass has ended meanwhile.

**Rejected.** A larger share after each interrupted pass would fill the disk of a device whose backlog does not fit, and whose next connection could have taken a portion. A count in the push would change the devices' protocol.

**Cost.** One sync without progress. A backlog of over about 60% of the free space still needs a connection that lasts for one download.

**Test.** `test_connections_that_are_shorter_than_a_pass_drain_a_backlog_that_fits`.
