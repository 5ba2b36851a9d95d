# 20.121 A link at the path of a deleted note fails every run of the notes app

**Found by** a model that tested the clients.

**Symptom.** After `mv current 2027` and `ln -s 2027 current`, every run exited with 1.

**Cause.** `compare_file` read every path that was ever known.

**Fix.** It skips a path that neither has a file nor had one at the last run.

**Cost.** None.

**Test.** `file_system::ignores_link_at_path_of_deleted_note`.
