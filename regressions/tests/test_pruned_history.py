"""A phone is replaced while a laptop is dormant, and the start of a sender's history is pruned."""

from harness.cluster import Cluster
from harness.devices import Session, create_group, create_notes, decode_blobs, sync_devices
from harness.processes import require


def prepare_group(root, has_pruned):
    """Returns a phone that holds the retained notes of a dormant laptop, and those notes."""
    phone, laptop = devices = create_group(Cluster(root).start_all(), "phone laptop")
    laptop.run_command("send", data=b"message")
    notes = create_notes(5)
    for note in notes:
        laptop.run_command("send", "--retain", data=note)
    sync_devices(devices, 3)
    require(decode_blobs(phone.receive_synced_inbox())[1:] == notes, "the phone lacks a note")
    if has_pruned:
        phone.prune_inbox()
        laptop.prune_inbox()
    return phone, notes


def test_new_device_gets_retained_blobs_of_a_dormant_author(root, has_trigger, timeout_s):
    phone, notes = prepare_group(root, has_pruned=has_trigger)

    new_phone = phone.add_device("new-phone")
    with Session(phone), Session(new_phone) as session:
        session.wait_for_event("blob", timeout_s, seq=len(notes) + 1)
        blobs = session.list_blobs()

    assert set(notes) <= set(blobs), new_phone.get_status()


def test_handover_ends_while_an_author_is_dormant(root, has_trigger, timeout_s):
    phone, _ = prepare_group(root, has_pruned=has_trigger)

    new_phone = phone.add_device("new-phone")
    with Session(new_phone):
        arguments = ["--to", new_phone.get_id(), f"--timeout={timeout_s}s"]
        result = phone.run_command("handover", *arguments, check=False)

    assert result.returncode == 0, result.stderr


def replace_phone(old_phone, name, last_seq, timeout_s):
    """Follows the app guide. Returns the new phone, its blobs, and the result of the handover."""
    new_phone = old_phone.add_device(name)
    with Session(new_phone) as session:
        with Session(old_phone):
            session.wait_for_event("blob", timeout_s, seq=last_seq)
        arguments = ["--to", new_phone.get_id(), f"--timeout={timeout_s}s"]
        result = old_phone.run_command("handover", *arguments, check=False)
        return new_phone, session.list_blobs(), result


def test_second_replacement_of_a_phone_gets_the_retained_blobs_of_the_first(
    root, has_trigger, timeout_s
):
    phone, _laptop = devices = create_group(Cluster(root).start_all(), "phone laptop")
    phone.run_command("send", data=b"message")
    sync_devices(devices, 3)
    if has_trigger:
        phone.prune_inbox()
    # The laptop is dormant from here on, and has sent nothing.
    notes = create_notes(5)
    for note in notes:
        phone.run_command("send", "--retain", data=note)
    second_phone, blobs, result = replace_phone(phone, "second-phone", len(notes) + 1, timeout_s)
    require(set(notes) <= set(blobs) and result.returncode == 0, f"{blobs} {result.stderr}")
    phone.run_command("leave")

    third_phone, blobs, result = replace_phone(
        second_phone, "third-phone", len(notes) + 1, timeout_s
    )

    assert set(notes) <= set(blobs), third_phone.get_status()
    assert result.returncode == 0, result.stderr


def test_new_device_is_synced_without_pruned_history_that_blocks_no_blob(
    root, has_trigger, timeout_s
):
    phone, laptop = devices = create_group(Cluster(root).start_all(), "phone laptop")
    laptop.run_command("send", data=b"message")
    sync_devices(devices, 3)
    if has_trigger:
        phone.prune_inbox()

    new_phone = phone.add_device("new-phone")
    with Session(phone), Session(new_phone) as session:
        assert session.wait_for_event("synced", timeout_s), new_phone.get_status()

    new_phone.remove_device(phone.get_id())
