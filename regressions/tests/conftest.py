import contextlib
import os
from pathlib import Path

import pytest
from harness.isolation import prepare_namespaces
from harness.processes import require


def pytest_addoption(parser):
    parser.addoption("--control", action="store_true", help="leave each test's trigger out")


def pytest_configure(config):
    config.addinivalue_line("markers", "known_issue(id): fails until that bug is fixed")


def pytest_collection_modifyitems(config, items):
    # An expected failure can wait for all of `timeout_s`, so those start first.
    items.sort(key=lambda item: not item.get_closest_marker("known_issue"))
    for item in items:
        marker = item.get_closest_marker("known_issue")
        if marker and not config.getoption("control"):
            reason = f"journal/bugs/bug-{marker.args[0]}-*.md"
            item.add_marker(pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True))


@pytest.fixture
def root(tmp_path):
    """An empty directory. The end of the namespaces deletes its files, and ends every process."""
    prepare_namespaces(tmp_path)
    yield tmp_path
    for path in sorted(tmp_path.glob("*.log")):
        print(path.name, *path.read_text(errors="replace").splitlines()[-10:], sep="\n  ")


@pytest.fixture
def high_priority():
    """For a test whose result depends on its link's timing. Its processes inherit the niceness.

    On a saturated machine, the wait for a CPU would otherwise count as a delay of that link.
    """
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, -15)


@pytest.fixture
def has_trigger(request):
    return not request.config.getoption("control")


@pytest.fixture
def timeout_s():
    """For the checked promise. With less, a slow machine would look like a known issue."""
    return 180


@pytest.fixture
def wrong_answer_timeout_s(has_trigger, timeout_s):
    """For a wait that only a wrong answer ends. A slow machine must not hide a known issue."""
    return timeout_s if has_trigger else 15


def find_release(version):
    path = Path(os.environ.get("SORREL_RELEASES", "target/releases")).resolve() / version / "sorrel"
    require(path.exists(), f"{path} is missing; `.ci/run build-releases` builds it")
    return path


@pytest.fixture
def first_release():
    return find_release("0.1.0")


@pytest.fixture
def previous_release():
    return find_release("0.2.0")


@pytest.fixture
def third_release():
    return find_release("0.3.0")


@pytest.fixture
def fourth_release():
    return find_release("0.4.0")


@pytest.fixture(params=["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def any_release(request):
    return find_release(request.param)


@pytest.fixture(params=["native", "node"])
def platform(request):
    """For `start_pair`. Both keep the same promises about their storage."""
    return request.param
