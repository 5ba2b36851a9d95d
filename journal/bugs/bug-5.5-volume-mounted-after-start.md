# A volume that is mounted after the start is overwritten

**Found by** a model that tried failures which users of other systems have reported.

**Symptom.** Nodes started on the empty mount point, and the volume appeared later. After a restart its runs were deleted, and no
sent blob arrived.

**Cause.** The store kept its log open, but resolved every other name by path. It wrote the manifest of the empty store into the volume,
and the next start removed the runs that this manifest did not name. `control.state` was replaced in the same way.

**Fix.** Both resolve names through a descriptor of the directory (`openat`, `renameat`, `unlinkat`). The node also compares the device and
inode of the path every 300 ms, and stops if they change, because whatever it confirms from then on would be hidden below the mount.

**Cost.** Three `stat` calls per second. A data directory cannot be renamed while its node runs.

**Test.** `leaves_a_directory_that_replaces_its_own_unchanged` in `sorrel-store` and `sorrel-control`, and
`node_stops_and_leaves_a_volume_unchanged_that_is_mounted_after_its_start` on real processes.
