"""A handover that ends without success must be withdrawn."""

import signal
import subprocess
import time

from harness.cluster import Cluster
from harness.devices import Session, create_group, create_notes, sync_devices
from harness.processes import require


def test_online_holder_counts_after_its_handover_was_interrupted(root, has_trigger, timeout_s):
    phone, tablet = create_group(Cluster(root).start_all(), "phone tablet")
    phone.send_blobs(create_notes(5))
    sync_devices([tablet, phone], 2)
    Session(phone).require_event("synced")

    timeout = "--timeout=120s" if has_trigger else "--timeout=3s"
    handover = subprocess.Popen(phone.build_command("handover", timeout))
    if has_trigger:
        time.sleep(5)
        handover.send_signal(signal.SIGINT)
    require(handover.wait() != 0, "the handover succeeded while the tablet was offline")

    result = tablet.run_command("handover", f"--timeout={timeout_s}s", check=False)

    assert result.stdout == "safe to wipe", result.stderr
