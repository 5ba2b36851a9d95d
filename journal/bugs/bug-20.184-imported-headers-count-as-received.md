# 20.184 Blobs of which 0.1.0 had stored only headers counted as received

**Found by** a model that tested the operator's tools.

**Symptom.** A laptop joined under 0.1.0 after the author had pruned. After the upgrade it reported those blobs as lost, and never recovered them from the tablet that had them. The tablet
got `safe to wipe`.

**Cause.** The conversion appended the loss report, but kept the headers as pruned records. So the laptop stored no lost range, and its statuses said that it had received the blobs.

**Fix.** The conversion rebuilds such a stream without the headers, with a lost range for each run of them (`import/headers.rs`). [20.186](bug-20.186-pruned-headers-count-as-received.md) covers the pruned ones.

**Cost.** A second pass over those streams during the conversion.

**Test.** `recovers_blobs_of_headers_from_holder` in `import/tests.rs`, and `test_blobs_of_imported_headers_are_recovered[direct]` in `regressions/tests/test_upgrade.py`.
