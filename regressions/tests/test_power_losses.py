"""Power losses of all nodes during uploads, after which no sender repeats anything."""

import os
import random
import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, decode_blobs
from harness.isolation import cut_power, mount_image
from harness.processes import map_in_parallel, require, wait_until

ROUND_COUNT = int(os.environ.get("POWER_LOSS_ROUNDS", "4"))
GROUP_COUNT = 3


def upload_for(duration_s, sessions, generator):
    """Returns the blobs of each of `sessions` by key, of which the last ones are not `sent` yet."""
    uploads = [{} for _ in sessions]
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline or not all(s.list_events("sent") for s in sessions):
        for session, blobs in zip(sessions, uploads, strict=True):
            if len(blobs) < len(session.list_events("sent")) + 20:
                blob = generator.randbytes(generator.choice([100, 100, 3000, 20_000, 150_000]))
                blobs[session.send_blob(blob)] = blob
        time.sleep(0.01)
    return uploads


@pytest.mark.parametrize("zones", ["a", "abc"])
def test_sent_blobs_survive_power_losses_without_their_senders(root, has_trigger, timeout_s, zones):
    generator = random.Random(os.environ.get("POWER_LOSS_SEED", "1"))
    cluster = Cluster(root, zones, ["--shards", 8])
    # Little memory makes flushes and merges frequent.
    cluster.set_option(cluster.nodes, "store_memory", "16MiB")
    for name in cluster.nodes:
        mount_image(root / f"{name}-volume", 4096, "mkfs.ext4", "-b4096")
        cluster.set_option([name], "data_directory", str(root / f"{name}-volume/data"))
    cluster.start_all()
    expected_inboxes = {}
    for round_index in range(ROUND_COUNT):
        names = [
            " ".join(f"{role}-{round_index}-{index}" for role in ("sender", "reader", "sleeper"))
            for index in range(GROUP_COUNT)
        ]
        groups = map_in_parallel(lambda group_names: create_group(cluster, group_names), names)
        senders, readers = ([Session(group[index]) for group in groups] for index in (0, 1))
        uploads = upload_for(generator.uniform(0.5, 4), senders, generator)

        cluster.stop_processes(*cluster.nodes)
        for session in senders + readers:
            session.kill_process()
        for name in cluster.nodes * has_trigger:
            cut_power(root / f"{name}-volume")
        cluster.start_processes(*cluster.nodes)
        cluster.wait_until_healthy()

        for (_, _, sleeper), session, blobs in zip(groups, senders, uploads, strict=True):
            sent_count = len(session.list_events("sent"))
            expected_inboxes[sleeper] = list(blobs.values()), sent_count

    def check_inbox(sleeper):
        blobs, sent_count = expected_inboxes[sleeper]
        with Session(sleeper) as session:
            has_drained = wait_until(session.get_sync_state, timeout_s)
        require(has_drained, f"{sleeper.name} has not drained its mailbox")
        received_blobs = decode_blobs(session.events)
        assert len(received_blobs) >= sent_count, sleeper.name
        assert received_blobs == blobs[: len(received_blobs)], sleeper.name
        assert not session.list_events("lost"), sleeper.name

    map_in_parallel(check_inbox, expected_inboxes)
