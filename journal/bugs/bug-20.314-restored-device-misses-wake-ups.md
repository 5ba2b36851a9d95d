# 20.314 A restored device wakes nobody when it leaves, or after a peer has removed its endpoint and registered again

**Found by** a model that tested the devices.

**Symptom.** The peer had registered before the backup and replaced its ticket since. It got no push. Nothing was lost.

**Cause.** A device that had left did not search for the successor of a rejected ticket. And a registration after the removal of an endpoint revokes nothing, so its ticket was not published.

**Fix.** A copy that has left searches the epochs before its departure. The removal of an endpoint stores a flag, and the next ticket is published.

**Cost.** One permanent slot of 16 KiB for each such registration.

**Tests.** `wake_ups::restored_device_that_leaves_wakes_a_member_whose_ticket_was_revoked`, and the case `endpoint_removed` of `test_restored_device_wakes_a_registered_peer`. Its other cases belong to [20.207](bug-20.207-restored-device-lacks-first-ticket.md).
