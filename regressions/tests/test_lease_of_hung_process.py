"""A process whose connection hangs must not delay the sends of another process of its directory."""

import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group
from harness.faults import SlowLink


@pytest.mark.known_issue("20.228", is_intermittent=True)
def test_send_succeeds_beside_a_process_with_a_hung_connection(root, has_trigger):
    phone, _ = create_group(Cluster(root).start_all(), "phone laptop")
    link = SlowLink()
    Session(phone, "--proxy", link.url).require_event("synced")
    time.sleep(1)
    if has_trigger:
        # The connection stays open and carries no bytes, as after a NAT timeout.
        link._round_trip_s = 1000

    results = [
        phone.run_command("send", "--timeout=3s", data=b"note", check=False) for _ in range(4)
    ]

    assert [result.stderr for result in results if result.returncode] == []
