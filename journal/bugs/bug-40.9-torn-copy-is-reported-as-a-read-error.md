# 40.9 A torn copy can be refused with an I/O error instead of `Corrupt`

**Found by** one run of CI.

**Symptom.** A database with the pages of two commits was refused with SQLite's code 266, a failed read, on a healthy disk.

**Cause.** `is_intact` in `structure_check.rs` makes that code. It does so if the report of SQLite's check says that it could not get a page, or if the thread's last error number is that of a read. Which of the two applied was not traced.

**Fix.** Open. The copy is refused either way.

**Test.** `test_copy_with_pages_of_two_commits_is_refused`. It requires the refusal, and only the kind of the error is an expected failure, which is intermittent.
