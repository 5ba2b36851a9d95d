# Where a device's time goes

Release builds without LTO, at a load average of 110 to 170 on 32 cores, so only the CPU times are comparable.

`recv` of 10,000 blobs of 64 bytes in a group of three takes 1.0 to 1.7 s of CPU and writes 66 MB. With 0.3.0 it took 0.8 s and wrote 28 MB, in one run.
The profile is flat. `Storage::put` has 39%, the index of payload hashes 15%, SQLite's statement journal 15%, reading the inbox 8% and signatures 5%. These overlap.

**Failed attempt.** `INSERT OR FAIL` followed by `UPDATE OR FAIL`, instead of the upsert, was to avoid the statement journal. Its share stayed at 12% for copying the pages and
3% for freeing them, so something else in those statements or their triggers makes SQLite open it. Without a rollback it also left a failed insertion visible, which
`misses_no_entry_that_a_damaged_index_page_hides` caught.

`cargo bench -p sorrel --bench repair` downloaded 1.94 times the missing bytes in one run during which the load rose to 580. The cause was not traced.

After a snapshot has replaced 5,000 Yjs edits, a new device downloads 0.36 to 0.38 MB if one member is online. With two online it downloads 0.69 to 0.74 MB, above the goal
of 0.5 MB (two runs each). Both probably send the deletions, which was not traced.
