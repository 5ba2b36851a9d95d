# How a full device deletes

**Problem.** Bugs [31.4](../bugs/bug-31.4-deletion-needs-free-space.md) and [31.5](../bugs/bug-31.5-deletion-at-database-limit.md). A deletion needs room for its list, and SQLite's `secure_delete` needs room in the log for what it frees.

| Question | Choice | Rejected, on paper |
|---|---|---|
| Who runs the steps? | `Device::commit`, in transactions of their own. Every driver and the restore get them, and the bytes are gone when the app reads the entry. | A step inside each commit: a blob that does not fit would stop all syncs. Steps in the client: each driver would repeat them. |
| Who may use the reserve? | A transaction that the device names with `Storage::use_reserve`. | Each small transaction: sends of 2 KB would use it up. |
| Where is the allowance of `max_database_bytes`? | Above the limit | Below it: a database that 0.4.0 has filled would stay stuck. |
| How does a pass find a deletion's cells? | It stores the first fragment, which has the header. The next pass takes those that came before it. | Keeping all small messages in memory, up to a whole mailbox. |

**Wrong guess.** That the reserve is there when it is needed. A database below 16 MiB has none, and neither has a disk that was nearly full from the start. See [40.2](../bugs/bug-40.2-large-blob-is-never-deleted.md).

**Limit.** A pass takes no deletion from a repair answer, so an evicted one needs room for that answer.
