# 34.9 Node's lock refuses a directory that nobody has open

**Found by** three models that tested the clients and reviewed the code. The gateway's part of 34.9 has its own entry.

**Symptom.** `storageLocked` for good with a `TMPDIR` of 64 bytes, or after a killed process of root. `storageFailed` without a writable `TMPDIR`.

**Cause.** The socket's path led through an alias in `TMPDIR`, and Node truncates a long path silently. Connecting needs write access to the socket, and `EACCES` counted as a listener.

**Fix.** The alias is `/proc/self/fd/N`, or in `/tmp` without `/proc`. The socket is writable for all, inside a private directory. On a full disk, the reserve makes room for it.

**Tests.** `Node's lock` in `node_limits.test.js`, and the case of XFS in `test_sparse_copy_prunes_after_another_program_has_filled_the_disk`. The branch without `/proc` has not run.
