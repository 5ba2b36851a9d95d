"""Runs the Rust, Kotlin and Python benchmarks alternately. Use `benchmarks/compare-bindings`.

Each takes DIRECTORY MODE BLOB_COUNT BLOB_BYTES WINDOW, creates two devices, checks every blob, and
prints three durations in seconds:

  send   from the first send until the last blob is sent, with WINDOW blobs uncommitted at a time
  drain  the offline receiver's `sync_once`, and reading its whole inbox
  read   the reading alone
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

# Name: (MODE, BLOB_COUNT, BLOB_BYTES, WINDOW). Rust uses `start_send` in every mode.
CASES = {
    "sequential-512B": ("sequential", 1000, 512, 1),
    "concurrent-512B": ("concurrent", 20000, 512, 256),
    "batch-512B": ("batch", 20000, 512, 256),
    "sequential-1MiB": ("sequential", 32, 1 << 20, 1),
}
STEPS = ("send", "drain", "read")


def measure_case(name: str, commands: dict[str, list[str]], run_count: int) -> None:
    durations: dict[tuple[str, str], list[float]] = defaultdict(list)
    for _ in range(run_count):
        for language, command in commands.items():
            with tempfile.TemporaryDirectory() as directory:
                output = subprocess.check_output([*command, directory, *map(str, CASES[name])])
            for step, duration in zip(STEPS, output.split(), strict=True):
                durations[step, language].append(float(duration))
    for step in STEPS:
        for language in commands:
            runs = durations[step, language]
            median = statistics.median(runs)
            ratio = median / statistics.median(durations[step, "rust"])
            print(
                f"{name} {step:<5} {language:<6} median_s={median:.3f}"
                f" range_s={min(runs):.3f}-{max(runs):.3f} ratio={ratio:.2f}",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("rust_executable")
    parser.add_argument("java_arguments_file")
    parser.add_argument("--case", choices=CASES, action="append", help="repeatable (default: all)")
    parser.add_argument("--run-count", type=int, default=3)
    arguments = parser.parse_args()
    commands = {
        "rust": [arguments.rust_executable],
        "kotlin": ["java", f"@{arguments.java_arguments_file}", "BenchmarkKt"],
        "python": [sys.executable, str(Path(__file__).with_name("benchmark.py"))],
    }
    for name in arguments.case or CASES:
        measure_case(name, commands, arguments.run_count)


if __name__ == "__main__":
    main()
