"""The events of `sorrel device run` for a blob that is deleted before it is delivered."""

from harness.cluster import Cluster
from harness.deletions import request_deletion
from harness.devices import Session, create_group

STATES = ("queued", "sent", "delivered")


def test_each_state_event_of_a_deleted_blob_has_its_key(root, has_trigger):
    """Bug 46.7."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    with Session(phone) as session:
        key = session.send_blob(b"note")
        session.require_event("sent", key=key)
        if has_trigger:
            request_deletion(session, [session.list_events("queued")[0]["id"]])
            session.require_event("deletion")
        with Session(laptop):
            session.require_event("delivered", seq=1)

    keys = [[event["key"] for event in session.list_events(state, seq=1)] for state in STATES]
    assert keys == [[key]] * len(STATES)
