"""`prune` on a full disk, in a directory of release 0.3.0 that has many idempotency keys."""

import json
import os
import shutil

from harness.cluster import Cluster
from harness.devices import create_group, sync_devices
from harness.isolation import fill_volume, mount_volume
from harness.processes import MIB


def test_prune_frees_space_before_it_converts_old_keys(root, has_trigger, third_release):
    """Bug 46.8."""
    key_count, free_mib, photo_bytes = 4_000, 4, 4 * MIB
    cluster = Cluster(root, program=third_release)
    cluster.start_processes(*cluster.nodes, *cluster.gateways)
    cluster.wait_until_healthy()
    if not has_trigger:
        cluster.upgrade_program()
    mount_volume(root / "phone", "400m")
    phone, laptop = create_group(cluster, "phone laptop")
    requests = [{"op": "send", "key": f"note-{i}", "data": "bm90ZQ=="} for i in range(key_count)]
    phone.run_command("run", data="\n".join(map(json.dumps, requests)).encode())
    sync_devices([phone, laptop], 2)
    phone.prune_inbox()
    phone.send_blobs([os.urandom(photo_bytes // 20) for _ in range(20)])
    if has_trigger:
        cluster.upgrade_program()
    sync_devices([phone, laptop], 3)

    fill_volume(phone.directory, free_mib * MIB)
    results = [phone.run_command("prune", check=False) for _ in range(3)]

    freed_bytes = shutil.disk_usage(phone.directory).free - free_mib * MIB
    assert results[-1].returncode == 0, f"freed_bytes={freed_bytes}: {results[-1].stderr}"
    assert freed_bytes > photo_bytes * 0.8
