"""A node is moved by a copy of its directory, and later runs from the original again."""

import shutil
import time

from harness.cluster import Cluster
from harness.devices import create_group, decode_blobs, select_events
from harness.processes import wait_until


def test_return_to_the_original_directory_hides_no_sent_blob(
    root, has_trigger, wrong_answer_timeout_s
):
    """The copy includes the runtime files. In the control it does not."""
    cluster = Cluster(root, options=["--shards", 4])
    cluster.set_option(["node-0"], "runtime_directory", "runtime")
    directory = cluster.directory / "node-0"
    phone, laptop = create_group(cluster.start_all(), "phone laptop")
    cluster.stop_processes("node-2")
    time.sleep(6)
    cluster.stop_processes("node-0")
    original_directory = directory.rename(root / "original")
    shutil.copytree(original_directory, directory)
    if not has_trigger:
        shutil.rmtree(directory / "runtime")
    cluster.start_processes("node-0")
    wait_until(lambda: cluster.get_metric("node-0", "voting_shards"), wrong_answer_timeout_s)
    is_sent = phone.try_send(b"note", wrong_answer_timeout_s)

    cluster.stop_processes("node-0", "node-1")
    shutil.rmtree(directory)
    original_directory.rename(directory)
    cluster.start_processes("node-0", "node-2")
    is_synced, inbox = laptop.receive_inbox(wrong_answer_timeout_s)
    is_told = select_events(inbox, "lost") or decode_blobs(inbox) == [b"note"]
    assert not (is_sent and is_synced) or is_told
