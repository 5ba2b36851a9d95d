# 68.3 A blob that a recovering device has uploaded in an ended epoch becomes `sent`, and is lost

**Found by** `relay-wipe` seed 682001031, 1 of 4,000. It is older than the changes that moved that seed.

**Symptom.** After relay data loss, a recipient is `synced` without a `sent` blob. If the sender is then destroyed, no member gets it.

**Cause.** The sender had missed a roster change, and the relay had lost its seals. So it uploaded into mailboxes that had had their final drain. It withheld `sent` while it recovered. But it kept those confirmations when it entered the later epoch, and counted them at the end of its recovery.

**Fix.** A device that enters an epoch while it withholds `sent` uploads its blobs that are not `sent` again. That also covers a new device without the heads, and an abandonment. A `sent` blob needs no further copy: it was confirmed before the seal, so a final drain has had it, or has yet to read its repetition.

**Cost.** Those uploads, also on a new or restored device whose group changes before it has the heads.

**Test.** `repeated_seals::blob_that_was_uploaded_in_an_ended_epoch_is_uploaded_again_before_it_is_sent`.
