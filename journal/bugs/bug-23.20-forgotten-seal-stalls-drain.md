# Bug 23.20: a device stays `draining` after it forgets a seal

Found by `deletion` seed 885. Fixed.

A peer's mailbox is sealed, and the next slot is empty. The device's marker read returns `Sealed`, and the connection ends before the slot read. The next connection finds the slot empty, so the session forgets the seal, which the relay may have lost. Nothing repeated the marker read, and the device neither uploaded nor claimed the slot until its process restarted.

Each new subscription now repeats an unfinished marker read.

Test: `epochs::continues_after_a_disconnection_between_a_sealed_marker_read_and_the_slot_read`.
