"""An app that is restored with its device repeats a send."""

import base64

import pytest
from harness.cluster import Cluster
from harness.devices import Device, Session, create_group, decode_blobs, sync_devices
from harness.processes import require, require_condition


def queue_offline(device: Device, keys: list[str]) -> None:
    """Queues a blob for each of `keys`, with the key as its bytes."""
    device.cluster.stop_processes(*device.cluster.gateways)
    for key in keys:
        device.run_command("send", f"--key={key}", "--timeout=1s", data=key.encode(), check=False)
    require(device.get_status()["outbox"]["queued"] == len(keys), "a blob is not queued")
    device.cluster.start_processes(*device.cluster.gateways)
    device.cluster.wait_until_healthy()


@pytest.mark.parametrize("case", ["delivered", "unacknowledged", "unreceived", "after_new_blob"])
def test_restored_device_that_has_synced_repeats_a_key(root, case, has_trigger):
    """Without the trigger, the backup repeats the key before its first sync."""
    laptop, phone = create_group(Cluster(root).start_all(), "laptop phone")
    if case == "unacknowledged":
        laptop.add_device("tablet")
    backup = laptop.copy_directory("backup")
    laptop.run_command("send", "--key=note-1", data=b"note")
    phone.receive_inbox()
    if has_trigger and case == "unreceived":
        with Session(backup) as session:
            require_condition(lambda: session.list_events("restored"), "no restored event")
    elif has_trigger:
        with Session(phone):
            backup.run_command("recv", "--timeout=120s")
    if has_trigger and case == "after_new_blob":
        backup.run_command("send", data=b"other")

    backup.run_command("send", "--key=note-1", data=b"note")

    assert decode_blobs(phone.receive_inbox()[1]).count(b"note") == 1


def test_send_of_a_restored_counter_follows_the_later_blobs_of_the_original(root, has_trigger):
    """Without the trigger, the restored app uses a new key."""
    laptop, phone = create_group(Cluster(root).start_all(), "laptop phone")
    backup = laptop.copy_directory("backup")
    laptop.run_command("send", "--key=1", data=b"milk: done")
    laptop.run_command("send", "--key=2", data=b"milk: open")
    sync_devices([phone, laptop], 2)
    with Session(phone):
        is_synced, inbox = backup.receive_inbox()
    require(is_synced and decode_blobs(inbox) == [b"milk: done", b"milk: open"], f"inbox={inbox}")

    backup.run_command("send", "--key=1" if has_trigger else "--key=3", data=b"milk: done")

    sync_devices([backup, phone], 2)
    entries = [(e["event"], base64.b64decode(e["data"])) for e in phone.receive_inbox()[1]]
    last_kind = "duplicate" if has_trigger else "blob"
    assert entries == [("blob", b"milk: done"), ("blob", b"milk: open"), (last_kind, b"milk: done")]


def test_backup_that_has_not_synced_repeats_only_the_last_key(root, has_trigger):
    """Without the trigger, it repeats both keys."""
    laptop, phone = create_group(Cluster(root).start_all(), "laptop phone")
    backup = laptop.copy_directory("backup")
    for key in ("first", "second"):
        laptop.run_command("send", f"--key={key}", data=key.encode())

    queue_offline(backup, ["second"] if has_trigger else ["first", "second"])
    with Session(phone):
        backup.run_command("recv", "--timeout=120s")

    assert decode_blobs(phone.receive_inbox()[1]) == [b"first", b"second"]


def test_backup_repeats_a_key_that_its_original_used_before_the_upgrade(
    root, any_release, third_release, fourth_release
):
    """Only a record of 0.3.0 or later shows its key. Otherwise both blobs must arrive."""
    cluster = Cluster(root, program=any_release).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    backup = phone.copy_directory("backup")
    with Session(phone) as session:
        key = session.send_blob(b"note")
        session.require_event("sent")

    cluster.upgrade_program()
    with Session(laptop):
        backup.run_command("send", f"--key={key}", "--timeout=120s", data=b"note")

    blob_count = 1 if any_release in (third_release, fourth_release) else 2
    assert decode_blobs(laptop.receive_inbox()[1]) == [b"note"] * blob_count


@pytest.mark.parametrize("synced_device", ["original", "backup"])
def test_old_backup_repeats_keys_that_its_original_used_after_the_upgrade(
    root, any_release, synced_device
):
    """The other one of the two sends before its first drain. A new member gets forwarded records."""
    cluster = Cluster(root, program=any_release).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    devices = {"original": phone, "backup": phone.copy_directory("backup")}
    cluster.upgrade_program()

    for name, device in devices.items():
        if name == synced_device:
            sync_devices([device, laptop], 2)
        queue_offline(device, ["first", "second"])
        sync_devices([device, laptop], 2)
    tablet = laptop.add_device("tablet")

    with Session(laptop):
        for device in (laptop, tablet):
            assert decode_blobs(device.receive_inbox()[1]) == [b"first", b"second"]


def test_prune_erases_keys_also_of_blobs_that_an_earlier_release_has_pruned(root, third_release):
    cluster = Cluster(root, program=third_release).start_all()
    phone, laptop = create_group(cluster, "phone laptop")

    def has_key_after_prune(key: str) -> bool:
        phone.run_command("send", f"--key={key}", data=b"note")
        sync_devices([laptop, phone], 2)
        phone.prune_inbox()
        paths = [path for path in phone.directory.iterdir() if path.is_file()]
        return any(b"diary/" in path.read_bytes() for path in paths)

    require(has_key_after_prune("diary/old"), "the earlier release has erased the key")
    cluster.upgrade_program()

    assert not has_key_after_prune("diary/new")
    for key in ("diary/old", "diary/new"):
        phone.run_command("send", f"--key={key}", data=b"note")
    assert [event["event"] for event in laptop.receive_inbox()[1]] == ["blob"] * 2
