# The encrypted archive

An archive holds signed records, and a restore passes them through the receive path of a backfill. Order, forks and deletions therefore need no second implementation.

- **A missing segment is an error** unless the caller allows it. Each segment names its predecessor. A drive that has not finished its download would otherwise yield a group with permanent losses. A missing *last* segment shows only through a cursor file, so every restore ends with `LostHistory`.
- **The client checks all segments before it creates a directory.** `Singleton::UnfinishedRestore` makes an interrupted restore unopenable.
- **The cursor is encrypted**, because apps store it beside the segments, and it names devices and sequence numbers. It names its exporter: another member's cursor would skip the blobs that only that member has pruned.
- **A deletion outside its stream is exported**, since it may list blobs of earlier segments. The [restore decides](archived-replacements.md) whether a replacement takes effect.
- **A segment has the public identities of its exporter, besides those of the roster.** A restored copy signs under a new ID before it joins, and may never join.
- Segments end at 4 MiB, and their messages at 256 KiB, which bounds the memory of a restore. A restore of 109,317 blobs (144 MB, one sender, development build) took 9.7 s and 60 MiB.

Not built: an `export_archive` operation of `sorrel device run`, a restore in the notes app, and the calls of the npm package.
