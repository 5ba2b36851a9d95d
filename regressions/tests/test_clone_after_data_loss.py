"""After relay data loss, a group recovers whichever copy of a directory connects first."""

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, sync_devices
from harness.processes import require_condition


@pytest.mark.known_issue("94.1")
def test_group_recovers_once_the_original_of_a_clone_connects(root, has_trigger, timeout_s):
    """The trigger is that the clone connects before its original."""
    cluster = Cluster(root).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    phone.send_blobs([b"note"])
    sync_devices([phone, laptop], 2)
    cluster.erase_all_nodes()
    clone = laptop.copy_directory("clone")
    first, second = (clone, laptop) if has_trigger else (laptop, clone)

    with Session(phone), Session(first) as session:
        session.require_event("waiting" if has_trigger else "synced")
        with Session(second):
            require_condition(lambda: clone.get_id() != laptop.get_id(), "no copy takes a new ID")

            assert phone.try_send(b"later note", timeout_s)
