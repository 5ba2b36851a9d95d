#!/usr/bin/env bash
# Installs Valkey and PostgreSQL from conda-forge into tools/. Needs micromamba.
set -euo pipefail
micromamba create --yes --quiet --prefix "$(dirname "$(realpath "$0")")/tools" --channel conda-forge \
    valkey-server=9 postgresql=18
