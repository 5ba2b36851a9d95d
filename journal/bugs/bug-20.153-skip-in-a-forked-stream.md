# 20.153 The simulator reports a premature `synced` of a restored device

**Found by** the device simulator (`relay-wipe` seed 150091 and `lifecycle` seed 9300594, of over 24,000), run by the model that fixed 20.74.

**Symptom.** A copy was `synced` without a blob. In both schedules a loss report covered the blob, and the oracle rejected it because a member held the blob. The causes differ.

## Seed 9300594: an abandonment reached another device

**Cause.** A restricted copy had abandoned every member with heads, and reported a loss without a size. Its next status said that its heads were complete. Another copy
accepted them with that report, although its user had abandoned nobody. An abandonment that ends a recovery had the same effect.

**Fix.** Such a device says that it has no heads until a member sends them (`has_partial_heads`).

**Cost.** One singleton. The user must abandon or remove the silent members on each waiting device.

**Test.** `abandonment::abandonment_causes_no_loss_report_on_another_device`.

## Seed 150091: the oracle judged a skip twice

**Cause.** A skip needs a directory of the author that lacks the blob. The oracle accepted the report, and evaluated that condition again at each `synced`. The author's copy had
recovered the blob less than a second before the skipping device would. No promise makes `synced` wait for skipped history.

**Fix.** The oracle stores which blobs were skippable when the app read the report. It still requires their recovery once a holder runs.

**Test.** `skips::stays_synced_after_a_skip_if_a_copy_of_the_author_recovers_the_history_first`.

## A related lead

One `lifecycle` schedule had shown `assume_restore` recording the new ID of a detected copy as copied. That build preceded `Restores::continue_as_copy`, which ends the
check with the old ID. The oracle now rejects a recorded copy of an ID that has had none (`BaselessCopy`).
