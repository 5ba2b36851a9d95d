"""A handover on a directory that two processes share."""

import asyncio
import signal
import subprocess
import time
from datetime import timedelta

from harness.background_sync import sync_in_background
from harness.cluster import Cluster
from harness.devices import Session, create_group, create_notes, sync_devices
from harness.processes import require, wait_until

NOTES = create_notes(5)


def test_successful_handover_outlasts_sync_of_client_that_was_open(root, has_trigger):
    import sorrel

    phone, tablet, author = create_group(Cluster(root).start_all(), "phone tablet author")
    author.send_blobs(NOTES)
    sync_devices([phone, tablet, author], 2)
    author.run_command("leave", "--timeout=120s")
    laptop = phone.add_device("laptop")
    sync_devices([tablet, phone], 2)
    phone_id = phone.get_id()

    async def hand_over_beside_app():
        app = await sorrel.Client.open(str(phone.directory), sorrel.ClientOptions(is_online=False))
        if not has_trigger:
            await app.sync_once(timedelta(seconds=60))
        with Session(tablet):
            phone.run_command("handover", "--timeout=120s")
        await app.sync_once(timedelta(seconds=60))
        await app.shutdown()

    asyncio.run(hand_over_beside_app())
    # The phone is wiped. Its directory has not been opened since `safe to wipe`.
    has_left = tablet.run_command("leave", "--timeout=120s", check=False).returncode == 0
    laptop.remove_device(phone_id, "--force")
    session, *_ = map(Session, [laptop] + [tablet] * (not has_left))

    assert wait_until(lambda: session.list_blobs() == NOTES, 30), session.events


def test_handover_that_was_interrupted_during_outage_is_withdrawn(root, has_trigger):
    cluster = Cluster(root).start_all()
    phone, tablet = create_group(cluster, "phone tablet")
    phone.send_blobs(NOTES)
    sync_devices([tablet, phone], 2)
    session = Session(phone)
    session.require_event("synced")

    handover = subprocess.Popen(phone.build_command("handover", "--timeout=120s"))
    time.sleep(5)
    if has_trigger:
        cluster.stop_processes("gateway-0")
        time.sleep(1)
    handover.send_signal(signal.SIGINT)
    require(handover.wait() != 0, "the handover succeeded while the tablet was offline")
    if has_trigger:
        cluster.start_processes("gateway-0")
        cluster.wait_until_healthy()
    session.require_event("sent", key=session.send_blob(b"online again"))

    result = tablet.run_command("handover", "--timeout=30s", check=False)

    assert result.stdout == "safe to wipe", result.stderr


def test_paused_handover_ends_while_extension_syncs(root, has_trigger):
    """The devices take turns, as docs/client.md advises, and a push starts the phone's extension."""
    import sorrel

    phone, tablet = create_group(Cluster(root).start_all(), "phone tablet")
    phone.send_blobs(NOTES)
    sync_devices([tablet, phone], 2)

    async def take_turns():
        app = await sorrel.Client.open(str(phone.directory), sorrel.ClientOptions())
        handover = asyncio.create_task(app.wait_until_safe_to_wipe(None))
        await asyncio.sleep(3)
        for _ in range(6):
            await app.pause()
            sync_devices([tablet])
            if has_trigger:
                sync_in_background(phone.directory, is_low_memory=True)
            await app.resume()
            if (await asyncio.wait([handover], timeout=5))[0]:
                return handover.result() is None
        return False

    assert asyncio.run(take_turns())


def test_device_is_a_holder_again_once_it_sends(root):
    phone, tablet = create_group(Cluster(root).start_all(), "phone tablet")
    phone.send_blobs(NOTES)
    with Session(tablet):
        phone.run_command("handover", "--timeout=120s")
    session = Session(phone)
    session.require_event("synced")
    assert tablet.run_command("handover", "--timeout=3s", check=False).returncode != 0

    session.require_event("sent", key=session.send_blob(b"still in use"))

    assert tablet.run_command("handover", "--timeout=120s").stdout == "safe to wipe"
