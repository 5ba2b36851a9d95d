# 21.83 A damaged index page can hide a device's entries

**Found by** a model that reviewed the fix of 4.4.

**Symptom.** With a lower cell count in one page of SQLite's index, the storage returns no entry for a stored key. For the inbox, its records and their blobs, the device then fails with `Corrupt`.
Other state, such as a stream or a component, would start from its default.

**Cause.** Checksums cover rows, and SQLite has none for pages. Only the full verification of 20.331 compares the index with the table, and damage by the disk does not start it.

**Fix.** Triggers keep a second B-tree of the keys (`sorrel-client/src/storage/key_copy.rs`). A scan, and a read, write or deletion that finds no entry, fails with `Corrupt` unless that tree agrees.

| Option | Result |
|---|---|
| Verify at each open | Rejected: 0.2 s per 100 MiB, and it misses damage after the open. |
| A checksum per page | Not built. It needs a wrapper of SQLite's file layer and a rewrite of each database, and passes an old version of a page. |
| Each row names the next key | Rejected on paper: an insertion would rewrite its neighbor, which can have 16 MiB. |
| A count per key range | Rejected on paper: each miss would count its range. |
| A second tree (chosen) | It replaces the comparison of adjacent keys, which remains for a database that is not migrated. |

**Cost.** Optimized debug builds ran alternately, three times, on a busy machine. The directory had 20,000 blobs of 100 bytes. The bytes are those of all `read` and `write` calls.

| | CPU ms: before; after | KiB read | KiB written |
|---|---|---|---|
| `status` | 8–11; 12–13 | 81–82; 94 | 17; 17 |
| `send` | 15–16; 19–28 | 126–146; 178–218 | 177–213; 222–294 |
| 5,000 sends with keys | 325–419; 308–492 | 19,456–30,872; 10,168–12,252 | 24,307–31,489; 35,346–45,991 |
| The migration from 0.2.0, once | 224; 308 | 25,614; 42,702 | 36,865; 46,820 |

The file has 18.2 MiB instead of 15.1, or 160 bytes more per blob of any size.

**What remains.** An old version of a table page has valid checksums, so a disk that drops a write can return a replaced value. Only the full verification notices that.

**Test.** `misses_no_entry_that_a_damaged_index_page_hides` and `returns_no_wrong_answer_after_damage_to_the_header_or_pointers_of_any_page`.
