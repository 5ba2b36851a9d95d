# 93.2 Under a file size limit, the reserve ends every process

**Found by** a model that tested the fix of [79.1](bug-79.1-database-without-a-reserve-does-not-open.md), which had caused it.

**Symptom.** With `RLIMIT_FSIZE` at 10 MiB and a database of 6 MiB, each command died of `SIGXFSZ`.

**Cause.** The reserve is larger than its database, and an allocation above the limit raises that signal.

**Fix.** The reserve does not grow to a size above the limit.

**Cost.** None.

**Test.** `test_reserve_stays_below_the_file_size_limit`.
