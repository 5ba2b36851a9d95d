"""A device whose disk fails during a commit."""

from harness.cluster import Cluster
from harness.devices import Session, create_group, decode_blobs, sync_devices
from harness.faults import inject_fault


def test_failed_send_is_not_delivered_after_a_kill(root, has_trigger):
    laptop, phone = create_group(Cluster(root).start_all(), "laptop phone")
    session = Session(laptop)
    session.require_event("sent", key=session.send_blob(b"first"))
    tracer = inject_fault(session.process.pid, "fsync,fdatasync", "error=EIO")

    session.require_event("error", key=session.send_blob(b"failed"))
    if not has_trigger:
        tracer.terminate()
        tracer.wait()
        session.__exit__()
    session.kill_process()

    sync_devices([laptop])
    assert decode_blobs(phone.receive_inbox()[1]) == [b"first"]
