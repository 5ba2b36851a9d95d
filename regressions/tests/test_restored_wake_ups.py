"""Wake-ups by a restored device whose stored ticket of a peer is revoked."""

import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, sync_devices
from harness.faults import SlowLink
from harness.processes import wait_until
from harness.services import PushService


@pytest.mark.parametrize("case", ["endpoint_removed", "slow_send", "peer_restored"])
def test_restored_device_wakes_a_registered_peer(root, case, has_trigger, timeout_s):
    service, cluster = PushService(), Cluster(root)
    cluster.add_notifier(service.origin)
    laptop, phone, tablet = create_group(cluster.start_all(), "laptop phone tablet")

    def register_phone(path):
        phone.run_command("set-push", "--web-push", service.origin + path, "--timeout=120s")

    register_phone("/first")
    sync_devices([laptop, tablet])
    backup = laptop.copy_directory("backup")
    if has_trigger and case == "peer_restored":
        old_id, phone_backup = phone.get_id(), phone.copy_directory("phone-backup")
        phone.send_blobs([b"note"])
        phone = phone_backup
        sync_devices([phone, laptop, tablet], 2)
        phone.remove_device(old_id)
    else:
        if has_trigger and case == "endpoint_removed":
            phone.run_command("set-push", "--remove", "--timeout=120s")
        register_phone("/second")
    sync_devices([phone, laptop], 2)
    # Earlier pushes may be merged for up to 30 s.
    time.sleep(35)
    service.paths.clear()

    if case == "slow_send":
        link = SlowLink(round_trip_s=1 if has_trigger else 0)
        backup.run_command("send", "--timeout=120s", "--proxy", link.url, data=b"note")
    else:
        backup.run_command("send", "--timeout=120s", data=b"note")
        Session(backup)

    assert wait_until(lambda: service.paths, timeout_s)
