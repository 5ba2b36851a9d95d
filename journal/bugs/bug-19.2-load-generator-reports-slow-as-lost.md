# 19.2 The load generator cannot tell slow from lost

**Found by** a model that read the project's own records.

**Symptom.** One run reported 8,486 lost blobs at its drain deadline, with devices still draining. That run cannot be classified afterwards: it
kept no history, and its placement was removed in cd04eab.

**Cause.** A blob that was undelivered at `drain_s` counted as lost, whether or not its recipient had become `synced`.

**Fix.** Such a blob is `overdue`, unless its recipient has skipped it or reported its loss. After the verdict, each group that lacks a blob requests
a sync, and a blob that was `sent` before it and is missing at `synced` becomes `lost`. Both fail the run. A sync before the deadline was
rejected: it would fetch what a stalled subscription withholds, and hide that bug.

**Cost.** A failing run takes up to 60 s longer. Reports gain the key `overdue`. A history file does not have the last syncs.

**Test.** `counts_a_missing_blob_as_lost_once_a_later_sync_or_a_loss_report_omits_it` and
`fails_and_counts_stalled_sends_at_full_age_when_majority_stays_down`.
