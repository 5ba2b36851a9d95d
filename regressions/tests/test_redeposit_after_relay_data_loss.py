"""The last holder must repeat a redeposit that the relay has lost."""

import time

from harness.cluster import Cluster
from harness.devices import Session, create_group, create_notes, decode_blobs, select_events


def test_last_holder_repeats_a_redeposit_after_relay_data_loss(root, has_trigger):
    """Without the trigger, the relay loses its data before the redeposit instead of after it."""
    cluster = Cluster(root).start_all()
    phone, tablet, laptop = create_group(cluster, "phone tablet laptop", "4s")
    notes = create_notes(5)
    with Session(tablet), Session(phone):
        phone.send_blobs(notes)
        # The phone releases the copies of the dormant laptop.
        time.sleep(20)
        if not has_trigger:
            cluster.erase_all_nodes()
            time.sleep(15)
    tablet.run_command("leave")
    with Session(phone):
        # The phone is the last holder, and deposits them again.
        time.sleep(20)
    if has_trigger:
        cluster.erase_all_nodes()
    with Session(phone):
        time.sleep(60)

    laptop.remove_device(phone.get_id(), "--force")

    inbox = laptop.receive_inbox(30)[1]
    assert decode_blobs(inbox) == notes, select_events(inbox, "lost")
