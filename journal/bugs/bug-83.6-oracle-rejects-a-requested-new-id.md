# 83.6 The oracle rejects the new ID that a browser's user has requested

A bug of the oracle, not of the product.

**Found by** the device simulator (`sized-disks` seed 82001564), run by a model.

**Symptom.** `false copy`, within the call that removes a browser's own ID by force.

**Cause.** The browser had opened again before its new ID had a confirmed token, so it could not rule a restore out, and awaited its original.
In that state the forced removal of the own ID makes a device continue under a new one, as `remove_device` documents. The oracle required a real copy of the directory for every new ID.

**Fix.** The oracle also accepts a new ID within that call, if the storage has a volatile instance ID.

**Test.** `browsers::device_without_a_backup_takes_a_new_id_if_it_removes_its_own_id_after_a_wipe`.
