# 74.1 After a restore, a later deployment declares a relay data loss

**Found by** a model that followed the operations guide, with each process running from a copy of its directory. 0.4.0 has it too.

**Symptom.** The operator restored the directory, later replaced two disks one at a time, and still later copied the nodes' files out and rebooted. Both nodes drew new incarnations, so every shard recorded a loss, and groups with a dormant member got no `sent`.

**Cause.** The restore copied each `node-N.position` into the operator's directory, and the deployment installed it again. A node takes a file of an incarnation that it does not remember for one of a later incarnation.

**Fix.** `refresh` deletes the position file of each node that has no data directory there, and the guide's command omits it. The node's rule stays, because it is what exposes a restored disk.

**Cost.** None. A directory that an earlier release has refreshed needs one more `refresh`.

**Test.** `test_refresh_deletes_only_the_position_files_that_were_copied_back` in `regressions/tests/test_refresh.py`.
