"""A family follows the app guide through three phones, while a laptop and a tablet sleep."""

import base64
import json
import os
import random

from harness.cluster import Cluster
from harness.deletions import prune_devices, request_deletion, send_blob
from harness.devices import Session, create_group, select_events, sync_devices
from harness.processes import SETUP_TIMEOUT_S, require_condition

BLOB_COUNT = int(os.environ.get("SORREL_FAMILY_BLOBS", "1600"))
ROUND_COUNT = 10
TIMEOUT_OPTION = f"--timeout={SETUP_TIMEOUT_S}s"


def write_notes(device, live_ids, blob_count, generator):
    """Half of the blobs replace a note of any sender, and each round deletes some notes."""
    with Session(device) as session:
        session.require_event("synced")
        for _ in range(ROUND_COUNT):
            count, queued_count = blob_count // ROUND_COUNT, len(session.list_events("queued"))
            old_count = min(len(live_ids) // 2, count * 6 // 10)
            old_ids = generator.sample(sorted(live_ids), old_count)
            live_ids.difference_update(old_ids)
            for index in range(count):
                data = base64.b64encode(generator.randbytes(200)).decode()
                replaced_ids = [old_ids.pop()] if old_ids and index < count // 2 else []
                request = {"op": "send", "data": data, "retain": True, "replaces": replaced_ids}
                session.process.stdin.write(json.dumps(request).encode() + b"\n")
            request_deletion(session, old_ids)
            end_count = queued_count + count
            require_condition(
                lambda end_count=end_count: len(session.list_events("queued")) == end_count,
                f"a send has failed: {session.list_events('error')[:1]}",
            )
            live_ids.update(event["id"] for event in session.list_events("queued")[queued_count:])
    device.run_command("delete", TIMEOUT_OPTION)


def list_note_ids(inbox):
    return [event["id"] for event in inbox if event["event"] in ("blob", "backfill")]


def test_family_replaces_three_phones_beside_two_dormant_members(root):
    cluster, generator = Cluster(root), random.Random(1)
    # One address causes the releases of 18 months within minutes.
    cluster.set_option(cluster.gateways, "exempt_networks", ["10.77.0.0/16"])
    cluster.start_all()
    devices = create_group(cluster, "phone partner laptop tablet", release_after="5s")
    phone, partner, laptop, tablet = devices
    for device in devices:
        device.send_blobs([b"message"] * 3)
    prune_devices(devices)
    # No other device replaces it, so each new phone needs it from the stream of a dormant author.
    laptop_id = send_blob(laptop, b"note", "--retain")
    sync_devices(devices, 2)
    live_ids = set()

    for index in range(4):
        with Session(partner):
            write_notes(phone, live_ids, BLOB_COUNT // 8, generator)
        with Session(phone):
            write_notes(partner, live_ids, BLOB_COUNT // 8, generator)
        for device in (partner, phone):
            device.receive_synced_inbox()
            device.run_command("prune")
        if index == 3:
            break
        new_phone = phone.add_device(f"phone-{index}")
        with Session(partner), Session(new_phone) as session:
            phone.run_command("handover", TIMEOUT_OPTION, "--to", new_phone.get_id())
            phone.run_command("leave", TIMEOUT_OPTION)
            session.require_event("synced", members=4)
        phone = new_phone
        assert sorted(list_note_ids(phone.receive_synced_inbox())) == sorted({*live_ids, laptop_id})

    with Session(partner), Session(phone):
        for device, other_ids in ((laptop, []), (tablet, [laptop_id])):
            with Session(device) as session:
                session.require_event("synced")
            inbox = device.receive_synced_inbox()
            assert sorted(list_note_ids(inbox)) == sorted([*live_ids, *other_ids])
            assert not select_events(inbox, "lost")
