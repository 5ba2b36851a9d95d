# 74.2 `set-public-address` in an outdated backup prints a URL with a revoked token

**Found by** a model that followed the operations guide, with each process running from a copy of its directory. 0.4.0 has it too.

**Symptom.** Devices that got that URL were `Unauthorized`.

**Cause.** The command must work before `refresh`, so it did not compare the directory with the cluster, but it printed the directory's URL.

**Fix.** In an outdated directory it sets the addresses, prints no URL, and names `refresh`.

**Test.** `test_outdated_backup_prints_no_url_with_a_revoked_token` in `regressions/tests/test_refresh.py`.
