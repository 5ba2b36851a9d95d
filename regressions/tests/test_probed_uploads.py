"""Syncs of a fixed duration on a slow link, after a roster change. The relay loses nothing."""

import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group
from harness.faults import SlowLink
from harness.processes import SETUP_TIMEOUT_S, require

ROUND_TRIP_S = 2

pytestmark = pytest.mark.usefixtures("high_priority")


def test_sync_duration_that_sufficed_still_suffices_after_a_roster_change(root, has_trigger):
    phone, laptop, tablet = create_group(Cluster(root).start_all(), "phone laptop tablet")
    link = SlowLink(round_trip_s=ROUND_TRIP_S)

    def send_in_short_sync(time_limit_s):
        session = Session(phone, "--proxy", link.url)
        is_sent = session.wait_for_event("sent", time_limit_s, key=session.send_blob(b"note"))
        session.kill_process()
        return is_sent

    def measure_send_duration():
        start_time = time.monotonic()
        require(send_in_short_sync(SETUP_TIMEOUT_S), "no `sent` before the roster change")
        return time.monotonic() - start_time

    # About 9 s: half a round trip more than a send needs.
    time_limit_s = min(measure_send_duration() for _ in range(3)) + ROUND_TRIP_S / 2
    if has_trigger:
        laptop.remove_device(tablet.get_id(), "--force")

    assert any(send_in_short_sync(time_limit_s) for _ in range(7))
