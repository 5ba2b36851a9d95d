# 40.9 A torn copy can be refused with an I/O error instead of `Corrupt`

**Found by** one run of CI.

**Symptom.** A database with the pages of two commits was refused with SQLite's code 266, a failed read, on a healthy disk.

**Cause.** `is_intact` took SQLite's report `Failed to read ptrmap` for a failed read. SQLite also gives it for an invalid entry of the pointer map. A torn copy has one if the map is from the earlier commit, and the later one has added a page.

**Fix.** That report is damage if a second check repeats it, and neither has left the error number of a read.

**Cost.** Such a database is checked twice before its refusal.

**Test.** `reports_an_invalid_pointer_map_entry_as_damage`, and `test_copy_with_pages_of_two_commits_is_refused`.
