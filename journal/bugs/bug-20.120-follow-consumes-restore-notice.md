# 20.120 `recv --follow` consumes the notice of a restore without showing it

**Found by** a model that tested the clients.

**Symptom.** The device's ID changed, and no command said so.

**Cause.** The warning followed the command's return, and Ctrl-C ends `--follow` before that.

**Fix.** Every command prints it as soon as the client reports the restore.

**Cost.** None.

**Test.** `lifecycle::warns_of_restore_in_command_that_detects_it`.
