"""A node that returns from a snapshot of its machine."""

import signal
import time

from harness.cluster import Cluster
from harness.devices import Session, create_groups, decode_blobs
from harness.processes import SETUP_TIMEOUT_S, map_in_parallel, require, wait_until


def test_rollback_past_a_short_start_hides_no_sent_blob(root, has_trigger, timeout_s):
    """node-2 misses a start of node-0, in a pause that ends at the first `sent`.

    The control pauses it for 3 s more. A slow machine also lengthens the pause.
    """
    cluster = Cluster(root).start_all()
    groups = create_groups(cluster, 8)
    time.sleep(4)
    cluster.stop_processes("node-0", signal_number=signal.SIGTERM)

    cluster.processes["node-2"].send_signal(signal.SIGSTOP)
    with cluster.roll_back_data("node-0"), cluster.network.refuse_connections("node-2"):
        cluster.start_processes("node-0")
        wait_until(lambda: cluster.get_metric("node-0", "voting_shards"), SETUP_TIMEOUT_S, 0.01)
        sessions = {receiver: Session(sender) for sender, receiver in groups}
        for session in sessions.values():
            session.send_blob(b"note")

        def list_receivers():
            return [device for device, session in sessions.items() if session.list_events("sent")]

        require(wait_until(list_receivers, SETUP_TIMEOUT_S, 0.01), "no blob was sent")
        cluster.stop_processes("node-0", "node-1")
        for session in sessions.values():
            session.kill_process()
        time.sleep(0 if has_trigger else 3)
    cluster.processes["node-2"].send_signal(signal.SIGCONT)
    cluster.start_processes("node-0")
    wait_until(lambda: cluster.get_metric("node-0", "voting_shards"), 15)

    for is_synced, inbox in map_in_parallel(lambda d: d.receive_inbox(3), list_receivers()):
        assert not is_synced or decode_blobs(inbox) == [b"note"]
    cluster.start_processes("node-1")
    cluster.wait_until_healthy()
    for receiver in list_receivers():
        assert decode_blobs(receiver.receive_inbox(timeout_s)[1]) == [b"note"]
