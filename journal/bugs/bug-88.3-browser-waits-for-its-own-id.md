# 88.3 After relay data loss, a browser and its group wait for the browser's own ID

Open. It is the cost of a fix of [34.1](bug-34.1-restored-node-device-is-falsely-synced.md).

**Found by** a model that tested that fix.

**Symptom.** All nodes were erased, and a page was opened afterwards. Its phone was online, and neither got `sent`. A tab that had stayed open recovered in seconds.

**Cause.** A browser's files have no IDs, so an opening looks the same as a restored profile whose original has since added a member. Only the mailboxes could tell them apart, and they are lost. Without the wait, that copy's blob is `sent` without the added member.

**Workaround.** Each such browser removes its own ID by force. For a restricted browser, that did not end the wait.

**Test.** `test_page_that_opens_after_relay_data_loss_gets_sent`, an expected failure.
