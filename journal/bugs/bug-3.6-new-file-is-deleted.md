# 3.6 The notes app deletes a new file

## Found by

A model that tested the clients.

## Symptom

A file that equalled the first version of a note which a peer had added and deleted was moved to the trash, if a run without the relay had recorded it.

## Cause

A change's ID covered only its path, parents and content. So the local change was the peer's version, which the peer's deletion replaced.

## Fix

A local change with content gets an extra parent (random at first, the device ID since [20.30](bug-20.30-copy-of-earlier-version-conflicts.md)), which 0.2.0 takes for a version that never arrives. A copy of a known version of an existing note
gets none. A run that times out records no new files, so that a copied directory is first compared with the group's versions.

## Cost

Equal concurrent edits are two heads, which make no conflict copy unless one is edited again before the other arrives.

## Test

`missing_changes::keeps_file_that_equals_version_that_peer_has_deleted`.
