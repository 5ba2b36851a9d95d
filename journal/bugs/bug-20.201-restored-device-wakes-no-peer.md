# A restored device wakes no peer whose ticket was revoked since its backup

**Found by** a model that tested the clients.

**Symptom.** After a removal or a peer's change of endpoint, a restored laptop caused no push for its roster change, its repair request or its blob, and stayed `waiting`.

**Cause.** Only a status carried the new ticket, and the original had acked that.

**Fix.** Before it revokes a ticket, a device publishes the successor in a slot that derives from the epoch's secret. A copy whose ticket is rejected reads those slots, newest epoch first.
A removed member finds only slots of its own epochs, whose tickets are revoked.

**Cost.** One permanent slot of 16 KiB per revocation with a successor. A revocation waits for only one attempt of the claim, so that a full relay cannot keep a removed member's ticket valid.

**Test.** `test_restored_device_wakes_a_peer_whose_ticket_was_revoked`.
