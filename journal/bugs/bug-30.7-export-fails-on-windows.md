# 30.7 `export` fails on Windows and on SMB shares

**Found by** two models, one of which read the platforms' contracts.

**Symptom.** Each export fails after its first segment, and writes no cursor.

**Cause.** It synced the directory, which Windows cannot open and SMB answers with `EINVAL`.

**Fix.** It skips that sync on Windows, and accepts `EINVAL` and `ENOTSUP`. It now also syncs the parents of a new directory.

**Test.** `test_export_completes_on_a_share_that_cannot_sync_a_directory`, and `.ci/test-windows-commands`.
