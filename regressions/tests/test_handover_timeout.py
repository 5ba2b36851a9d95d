"""`handover --timeout` must expire while the only online member cannot fetch what it lacks."""

import subprocess
import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, create_notes, sync_devices


@pytest.mark.parametrize("trigger", ["sends", "short_release_after"])
def test_handover_times_out_beside_waiting_member(root, has_trigger, trigger):
    release_after = "3s" if has_trigger and trigger == "short_release_after" else "7d"
    phone, tablet = create_group(Cluster(root).start_all(), "phone tablet", release_after)
    phone.send_blobs(create_notes(5))
    sync_devices([tablet, phone], 2)
    phone.prune_inbox()
    # The tablet is dormant from here on, so the laptop waits for the pruned blobs.
    phone.send_blobs(create_notes(5, "later"))
    laptop = phone.add_device("laptop")
    laptop.send_blobs([b"own note"])
    Session(laptop).require_event("waiting")
    session = Session(phone) if trigger == "sends" else None

    handover = subprocess.Popen(phone.build_command("handover", "--timeout=15s"))
    deadline = time.monotonic() + 90
    while handover.poll() is None and time.monotonic() < deadline:
        if has_trigger and session:
            session.send_blob(b"note")
        time.sleep(2)

    assert handover.poll() == 1
