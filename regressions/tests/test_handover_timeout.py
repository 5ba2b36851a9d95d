"""`handover --timeout` must expire while the only online member cannot fetch what it lacks."""

import asyncio
import os
import time

from harness.cluster import Cluster
from harness.devices import Session, create_group


async def run_handover(phone, laptop, session):
    """Returns the exit status of a handover beside a low-memory client of `laptop`."""
    import sorrel

    options = sorrel.ClientOptions(is_low_memory=True)
    client = await sorrel.Client.open(str(laptop.directory), options)
    command = phone.build_command("handover", "--timeout=15s")
    handover = await asyncio.create_subprocess_exec(*command)
    deadline = time.monotonic() + 90
    while handover.returncode is None and time.monotonic() < deadline:
        if session:
            session.send_blob(b"note")
        await asyncio.sleep(2)
    await client.shutdown()
    return handover.returncode


def test_handover_times_out_beside_waiting_member(root, has_trigger):
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    # A low-memory client does not assemble this blob.
    phone.send_blobs([os.urandom(2 << 20)])
    session = Session(phone) if has_trigger else None

    assert asyncio.run(run_handover(phone, laptop, session)) == 1
