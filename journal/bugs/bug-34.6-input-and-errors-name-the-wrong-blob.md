# 34.6 A key is dropped or collides, and an error describes another blob

**Found by** a model that followed up the leads of other testers.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two keys of the npm package that differ in a lone surrogate sent one blob. A misspelled option was ignored. | The conversion to UTF-8 replaces surrogates, and only known names were read. | Both are an `invalidArgument`, also in a blob's text and in the options of `open`. | `refuses arguments that it would drop or change` |
| `run` ignored `idempotency_key`, so a repeated line doubled its note. | Serde skips unknown fields. | Any unknown key, or one of the other operation, is an `error`. | `test_run_does_not_ignore_a_misspelled_option` |
| `wait_until_sent(1)` failed with the refusal of a later blob. | It took any refusal of a member with queued copies. | The member must lack the copy of this blob or an earlier one. | `test_wait_until_sent_does_not_report_the_refusal_of_a_later_blob` |
| `send` with its output on a full disk failed without naming the blob, which was delivered. | Two errors after the commit had no context. | One names the `seq`, and the other no longer fails the command. `delete` says so too. | `test_failed_send_names_its_committed_blob` |

**Cost.** A program that passes further keys or options must drop them.
