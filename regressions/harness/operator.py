"""The procedures of docs/operations.md."""

import shutil
from pathlib import Path

from .cluster import Cluster
from .processes import Result


def copy_directory(source: Path, target: Path) -> Path:
    """Copies everything but the nodes' data over `target`."""
    ignore = shutil.ignore_patterns("data", ".sorrel-tmp-*")
    return shutil.copytree(source, target, ignore=ignore, dirs_exist_ok=True)


def restore_backup(cluster: Cluster, backup: Path) -> Result:
    """Makes `backup` the cluster's directory, and returns the result of `refresh`."""
    for name in cluster.nodes + cluster.gateways:
        copy_directory(cluster.directory / name, backup / name)
    cluster.directory = backup
    return cluster.run_command("refresh", check=False)


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def truncate_url(url: str) -> str:
    """Returns `url` without its optional root chain and checksum."""
    return "/".join(url.split("/")[:6])


def replace_token(url: str, token: str) -> str:
    return f"{truncate_url(url).rsplit('/', 1)[0]}/{token}"
