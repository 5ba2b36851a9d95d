# shellcheck shell=bash
# Sourced from the repository root. Installs the Python tools into target/venv and puts them on PATH.
[[ -x target/venv/bin/pip ]] || python3 -m venv target/venv
target/venv/bin/pip install --quiet --requirement .ci/requirements.txt
export PATH="$PWD/target/venv/bin:$PATH"
