"""A redeposit that 0.3.0 has begun must continue after the upgrade."""

import os

from harness.cluster import Cluster
from harness.devices import Session, create_group, decode_blobs
from harness.processes import require, require_condition, wait_until

BLOB_COUNT = 20
BLOB_CELLS = 514


def test_last_holder_finishes_the_redeposit_of_the_third_release(root, third_release, timeout_s):
    """Pressure stops the redeposit at three quarters of the quota, which the upgrade raises."""
    cluster = Cluster(root, options=["--mailbox-quota=8MiB"], program=third_release).start_all()
    phone, tablet, laptop = create_group(cluster, "phone tablet laptop", "4s")
    blobs = [os.urandom(500_000) for _ in range(BLOB_COUNT)]

    def count_stored_blobs() -> int:
        return cluster.get_metric("node-0", "cells") // BLOB_CELLS

    def send_until_evicted(batch: list[bytes]) -> None:
        # The eviction can precede the return of `send_blobs`, so only a counter shows the copies.
        cell_count = cluster.get_metric("node-0", "inserted_cells_total") + len(batch) * BLOB_CELLS
        phone.send_blobs(batch)
        require_condition(
            lambda: cluster.get_metric("node-0", "inserted_cells_total") >= cell_count,
            "no copies were stored",
        )
        require_condition(lambda: count_stored_blobs() == 0, "the copies are not evicted")

    with Session(tablet), Session(phone):
        for batch in (blobs[:10], blobs[10:]):
            send_until_evicted(batch)
    tablet.run_command("leave")
    with Session(phone):
        require_condition(lambda: count_stored_blobs() >= 12, "the redeposit meets no pressure")
    require(count_stored_blobs() < BLOB_COUNT, "the redeposit is finished")

    cluster.set_option(cluster.nodes, "mailbox_quota", "64MiB")
    cluster.upgrade_program()
    with Session(phone):
        wait_until(lambda: count_stored_blobs() >= BLOB_COUNT, timeout_s)

    assert count_stored_blobs() == BLOB_COUNT
    laptop.remove_device(phone.get_id(), "--force")
    assert decode_blobs(laptop.receive_inbox()[1]) == blobs
