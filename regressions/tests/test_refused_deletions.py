"""`sent`, `synced` and `safe to wipe` stay true while a full mailbox refuses a deletion."""

import contextlib
import os
import time

from harness.cluster import Cluster
from harness.deletions import request_deletion, send_blob
from harness.devices import Session, create_group, decode_blobs
from harness.processes import require, require_condition


def test_device_is_not_safe_to_wipe_with_an_unsigned_deletion(root, has_trigger):
    cluster = Cluster(root, options=["--mailbox-quota", "300KiB"]).start_all()
    phone, _ = create_group(cluster, "phone laptop")
    secret_id = send_blob(phone, b"secret")
    if has_trigger:
        # The dormant laptop's mailbox is full.
        with Session(phone) as session:
            for _ in range(30):
                session.send_blob(os.urandom(200_000))
            session.require_event("refused")
    result = phone.run_command("delete", secret_id, "--timeout=5s", check=False)
    require((result.returncode != 0) == has_trigger, result.stderr)

    successor = phone.add_device("successor")
    with Session(successor):
        result = phone.run_command("handover", "--to", successor.get_id(), check=False)

    # After `safe to wipe`, the phone does not connect again.
    assert result.returncode != 0 or b"secret" not in decode_blobs(successor.receive_synced_inbox())


@contextlib.contextmanager
def run_short_session(device):
    """It is killed before its acknowledgments are due, so no copy is evicted."""
    session = Session(device)
    session.require_event("synced")
    yield session
    # For the acks, and for the copies that are not refused.
    time.sleep(1)
    session.kill_process()


def fill_mailboxes(sender):
    with run_short_session(sender) as session:
        while not session.list_events("refused"):
            key = session.send_blob(b"note")
            require_condition(
                lambda key=key: (
                    session.list_events("sent", key=key) or session.list_events("refused")
                ),
                "the note is neither sent nor refused",
            )


def test_synced_device_has_a_sent_blob_or_its_deletion(root, has_trigger):
    cluster = Cluster(root, options=["--mailbox-quota", "32KiB"]).start_all()
    phone, tablet, desktop, laptop = create_group(cluster, "phone tablet desktop laptop")
    phone_id, tablet_id, laptop_id = (device.get_id() for device in (phone, tablet, laptop))
    fill_mailboxes(desktop)
    for device in (phone, tablet):
        with run_short_session(device):
            pass

    # The laptop's mailbox refuses the message, and then its deletion.
    with run_short_session(phone) as session:
        session.require_event("refused", key=session.send_blob(b"message"), recipient=laptop_id)
    with run_short_session(tablet) as session:
        [event] = session.list_events("blob", sender=phone_id)
        if has_trigger:
            request_deletion(session, [event["id"]])
            session.require_event("refused", recipient=laptop_id)
    laptop.receive_synced_inbox()
    with Session(phone) as session:
        is_sent = session.wait_for_event("sent", 30, seq=1)

    is_synced, inbox = laptop.receive_inbox(10)
    entries = [event for event in inbox if event["sender"] in (phone_id, tablet_id)]
    assert entries or not (is_sent and is_synced)
