# 21.41 Damage that loses no cell makes devices wait for their dormant peers

**Found by** a model that reviewed the design. A passing test took 207 s, because it ignored that `recv` failed.

**Symptom.** With one flipped bit in each run's directory on all replicas, every blob arrives. But the recipient gets neither `synced` nor `sent` while its peer is offline, in 3 of 3 runs. Its message
was "waiting for the group's history".

**Cause.** A reconstruction cannot prove that it has found every cell ([20.113](bug-20.113-damaged-run-directories-erase-cells.md)), so the node notes the range as lost. On a majority, that is recorded as a loss
([20.233](bug-20.233-damage-to-all-copies-is-not-reported.md)), and the shard's devices recover.

**Fix.** The manifest has each run's number of cells and the length of its records, so a reconstruction can prove itself complete after all. It does if it has that many cells, in order, each with a mailbox ID that the directory's plaintext,
a record or the manifest confirms, and if every byte of the records is authentic. The range then lists no lost cell, and ends with the first pull from any peer, like that of a damaged index page.

An ID that only the adjacent cell confirms does not count, because equal damage repeats a wrong one. So a zeroed directory, or a damaged record, on a majority still records a loss: those nodes cannot name what they may lack. `Status::wait_cause` has that cause.

**Cost.** None.

**Test.** `test_device_is_synced_after_every_damaged_run_directory_is_reconstructed` in `regressions/tests/test_damaged_pages.py`. In `sorrel-store`, `damaged_record_beside_a_damaged_directory_counts_as_lost` and
`damaged_body_beside_a_damaged_directory_is_never_returned` require that no incomplete reconstruction claims the proof.
