"""The notes app in a directory that it cannot read completely."""

import pytest
from harness.cluster import Cluster
from harness.devices import create_group
from harness.processes import SORREL, run_command

# Without these capabilities, permissions apply to root too.
UNPRIVILEGED_PREFIX = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def sync_notes(device, directory, check=True):
    options = ["--device", device.directory, "--notes", directory, "--settle-time=0s"]
    program = SORREL.with_name("sorrel-notes")
    return run_command(*UNPRIVILEGED_PREFIX, program, *options, check=check)


@pytest.mark.parametrize("mode", [0o000, 0o300, 0o600], ids=oct)
def test_unreadable_subdirectory_is_skipped_and_not_deleted(root, mode, has_trigger):
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    source, target = root / "source", root / "target"

    (source / "private/nested").mkdir(parents=True)
    target.mkdir()
    (source / "private/nested/old.md").write_text("old")
    sync_notes(phone, source)
    (source / "new.md").write_text("new")
    if has_trigger:
        (source / "private").chmod(mode)

    result = sync_notes(phone, source, check=False)
    sync_notes(laptop, target)

    assert (target / "new.md").exists()
    assert (target / "private/nested/old.md").exists()
    assert result.returncode == int(has_trigger)
    assert ('skipped "private"' in result.stderr) == has_trigger


def test_note_below_an_unlistable_subdirectory_stays_deleted(root, has_trigger):
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    source, target = root / "source", root / "target"
    for directory in (source, target):
        (directory / "private").mkdir(parents=True)
    (target / "private").chmod(0o300 if has_trigger else 0o000)
    (source / "private/secret.md").write_text("secret")
    sync_notes(phone, source)
    sync_notes(laptop, target, check=False)
    (source / "private/secret.md").unlink()
    sync_notes(phone, source)
    sync_notes(laptop, target, check=False)

    (target / "private").chmod(0o700)
    sync_notes(laptop, target)
    sync_notes(phone, source)

    assert not (source / "private/secret.md").exists()
