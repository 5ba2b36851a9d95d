"""The notes app with many edits of one note, and with long names."""

import pytest
from harness.cluster import Cluster
from harness.devices import create_group, decode_blobs
from harness.notes import get_notes_directory, sync_notes, write_note


@pytest.mark.known_issue("31.8")
def test_small_edits_of_one_note_give_small_blobs(root, has_trigger):
    """The control spreads the edits over as many notes."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    for index in range(40):
        write_note(phone, "todo.md" if has_trigger else f"{index}.md", f"edit {index:05}")
        sync_notes(phone)

    assert len(decode_blobs(laptop.receive_synced_inbox())[-1]) <= 800


def test_conflict_copy_of_a_long_name_keeps_its_directory_and_extension(root, has_trigger):
    """Each character has three bytes. In the control, the label still fits the name."""
    devices = create_group(Cluster(root).start_all(), "phone laptop")
    title = "\u3042" * (78 if has_trigger else 70)
    for device in devices:
        (get_notes_directory(device) / "work").mkdir()
        write_note(device, f"work/{title}.md", device.name)
    for device in devices * 2:
        sync_notes(device)

    (copy_path,) = get_notes_directory(devices[1]).rglob("*conflict-*")
    assert (copy_path.parent.name, copy_path.suffix) == ("work", ".md")
