# 30.6 The guide's snapshot recipe erases an edit

**Found by** a model that wrote an app by the guide.

**Symptom.** A device has an edit but not the one that it builds on, and sends a snapshot that replaces all kept IDs. The edit is gone everywhere.

**Cause.** Yjs only buffers such an edit, and the document's state omits that buffer.

**Fix.** The example merges the part of each kept update that the document lacks into the snapshot. The guide says to name only what the snapshot includes.

**Cost.** The example stores the updates until they are replaced.

**Test.** `test_yjs_snapshots.py`, which runs the example's `Replica`.
