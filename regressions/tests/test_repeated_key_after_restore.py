"""An app that is restored with its device repeats a send."""

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, decode_blobs, sync_devices
from harness.processes import require, require_condition


@pytest.mark.known_issue("20.312")
@pytest.mark.parametrize("case", ["delivered", "unacknowledged", "unreceived", "after_new_blob"])
def test_restored_device_that_has_synced_repeats_a_key(root, case, has_trigger):
    """Without the trigger, the backup repeats the key before its first sync."""
    laptop, phone = create_group(Cluster(root).start_all(), "laptop phone")
    if case == "unacknowledged":
        laptop.add_device("tablet")
    backup = laptop.copy_directory("backup")
    laptop.run_command("send", "--key=note-1", data=b"note")
    phone.receive_inbox()
    if has_trigger and case == "unreceived":
        with Session(backup) as session:
            require_condition(lambda: session.list_events("restored"), "no restored event")
    elif has_trigger:
        with Session(phone):
            backup.run_command("recv", "--timeout=120s")
    if has_trigger and case == "after_new_blob":
        backup.run_command("send", data=b"other")

    backup.run_command("send", "--key=note-1", data=b"note")

    assert decode_blobs(phone.receive_inbox()[1]).count(b"note") == 1


def test_send_of_a_restored_counter_follows_the_later_blobs_of_the_original(root, has_trigger):
    """Without the trigger, the restored app uses a new key."""
    laptop, phone = create_group(Cluster(root).start_all(), "laptop phone")
    backup = laptop.copy_directory("backup")
    laptop.run_command("send", "--key=1", data=b"milk: done")
    laptop.run_command("send", "--key=2", data=b"milk: open")
    sync_devices([phone, laptop], 2)
    with Session(phone):
        is_synced, inbox = backup.receive_inbox()
    require(is_synced and decode_blobs(inbox) == [b"milk: done", b"milk: open"], f"inbox={inbox}")

    backup.run_command("send", "--key=1" if has_trigger else "--key=3", data=b"milk: done")

    sync_devices([backup, phone], 2)
    assert decode_blobs(phone.receive_inbox()[1]) == [b"milk: done", b"milk: open", b"milk: done"]
