"""How `compare-peers` handles a failed run, with a stub for the peer's script and driver."""

import argparse
import runpy
import shutil
from pathlib import Path

import pytest

SCRIPT_PATH = Path(__file__).parent.parent / "compare-peers"
MEASUREMENTS = "sends=100 cpu_s=2 gateway_cpu_s=0 p50_ms=1 p99_ms=1 server_write_mib_s=1 stored=5/5"


def measure_stub(repository: Path, first_output: str) -> float:
    """Measures a peer whose first run prints `first_output`, and whose later runs pass."""
    stub_path = repository / "benchmarks/peers/valkey.sh"
    stub_path.parent.mkdir(parents=True)
    stub_path.write_text(f"""#!/bin/sh
if [ -e "$0.started" ]; then echo "result=pass rate=$1 {MEASUREMENTS}"; exit; fi
touch "$0.started"
echo "{first_output}"
""")
    stub_path.chmod(0o755)
    script = runpy.run_path(shutil.copy(SCRIPT_PATH, repository / "benchmarks"))
    arguments = argparse.Namespace(rate_scale=1, scratch_dir=repository, seconds=1)
    return script["measure_efficiency"](arguments, "valkey", 512)


@pytest.mark.parametrize("cause", ["payload mismatch", "cell mismatch"])
def test_fails_on_wrong_payload(tmp_path: Path, cause: str) -> None:
    with pytest.raises(SystemExit, match="system=valkey returned a wrong payload"):
        measure_stub(tmp_path, f"result=error {cause}: id=1 mailbox=2")


def test_retries_after_overload(tmp_path: Path) -> None:
    assert measure_stub(tmp_path, f"result=fail rate=1 {MEASUREMENTS} cpu_s=4") == 50
