"""A roster command that times out says what becomes of its change."""

from harness.cluster import Cluster
from harness.devices import create_group, sync_devices
from harness.processes import map_in_parallel

TRIAL_COUNT = 24


def test_leave_that_completes_at_its_timeout_succeeds(root, has_trigger):
    cluster = Cluster(root).start_all()

    def has_wrong_result(index):
        phone, tablet = create_group(cluster, f"phone{index} tablet{index}")
        phone.send_blobs([b"note"])
        sync_devices([tablet, phone], 2)
        laptop = phone.add_device(f"laptop{index}")
        laptop.receive_inbox(2)
        if not has_trigger:
            sync_devices([phone, tablet, laptop])
        # A waiting device proposes the change after 4 s without an answer from the holders.
        result = laptop.run_command("leave", "--timeout=4s", check=False)
        sync_devices([phone])
        has_left = laptop.get_id() not in [member["id"] for member in phone.get_status()["members"]]
        return has_left and "no change is pending" in result.stderr

    assert not any(map_in_parallel(has_wrong_result, range(TRIAL_COUNT)))
