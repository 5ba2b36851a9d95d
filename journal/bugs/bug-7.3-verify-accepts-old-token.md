# 7.3 After an interrupted `rotate-token start`, `verify` succeeds while the old token works

**Found by** a model that reviewed the code, and reproduced by one that tested recovery.

**Symptom.** `finish` revoked the new token and kept the old one, and `verify` reported success.

**Cause.** `start` writes the gateways' files and then the URL, and `finish` took the URL's token for the new one.

**Fix.** `finish` and `verify` are refused unless the URL has the latest token of any gateway's file, and `verify` checks every file. The steps of
`rotate-key` had the same gap, so `activate` and `finish` write the keys to all processes.

**Cost.** None.

**Test.** `refuses_to_finish_a_token_rotation_whose_start_was_interrupted`.
