"""A device whose disk fails during a commit."""

from pathlib import Path

from harness.devices import Session, decode_blobs, sync_devices
from harness.faults import inject_fault
from harness.npm_package import find_database, start_pair
from harness.processes import require_condition


def test_failed_send_is_not_delivered_after_a_kill(root, has_trigger, platform):
    laptop, phone = start_pair(root, "laptop phone", platform)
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


def test_send_whose_frames_are_complete_is_not_delivered_after_a_kill(root, has_trigger, platform):
    laptop, phone = start_pair(root, "laptop phone", platform)
    laptop.cluster.stop_processes(*laptop.cluster.gateways)
    session = Session(laptop)
    session.require_event("queued", key=session.send_blob(b"first"))
    wal_path = Path(f"{find_database(laptop)}-wal")
    require_condition(lambda: wal_path.stat().st_size == 0, "the log is not truncated")
    # The first sync is that of the log's header, and the second that of the commit.
    tracer = inject_fault(session.process.pid, "fsync,fdatasync", "error=EIO:when=2")

    session.require_event("error", key=session.send_blob(b"failed"))
    if not has_trigger:
        tracer.terminate()
        tracer.wait()
        session.__exit__()
    session.kill_process()

    laptop.cluster.start_processes(*laptop.cluster.gateways)
    laptop.send_blobs([b"last"])
    assert decode_blobs(phone.receive_synced_inbox()) == [b"first", b"last"]
