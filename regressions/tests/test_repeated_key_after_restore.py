"""An app that is restored with its device repeats a send."""

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, decode_blobs
from harness.processes import require_condition

KNOWN_CASES = [
    pytest.param(case, marks=pytest.mark.known_issue("20.313"))
    for case in ["unacknowledged", "unreceived", "after_new_blob"]
]


@pytest.mark.parametrize("case", ["delivered", *KNOWN_CASES])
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
