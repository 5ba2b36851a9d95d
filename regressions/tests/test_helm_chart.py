"""The pods of the Helm chart, as processes in namespaces: their commands, users, mounts and probes."""

import os
import shutil
import subprocess
import urllib.request
from pathlib import Path

import yaml
from harness.isolation import Network, mount_volume
from harness.processes import SORREL, run_command, wait_until

REPOSITORY = Path(__file__).parents[2]
HELM = os.environ.get("HELM", REPOSITORY / "target/helm/bin/helm")


def bind_path(source, target, is_read_only):
    target.parent.mkdir(parents=True, exist_ok=True)
    if Path(source).is_dir():
        target.mkdir(exist_ok=True)
    else:
        target.touch()
    run_command("mount", "--rbind", *(["-o", "ro"] if is_read_only else []), source, target)


def create_volumes(directory, workload, relay):
    """Returns each volume's directory. A Secret has the files that docs/containers.md puts into it."""
    pod = workload["spec"]["template"]["spec"]
    claims = [claim["metadata"] for claim in workload["spec"].get("volumeClaimTemplates", [])]
    for volume in pod["volumes"] + claims:
        path = directory / volume["name"]
        path.mkdir(parents=True)
        path.chmod(0o2770)
        os.chown(path, 0, pod["securityContext"]["fsGroup"])
        if secret := volume.get("secret"):
            for file in (relay / secret["secretName"].removeprefix("sorrel-")).rglob("*.*"):
                Path(shutil.copyfile(file, path / file.name)).chmod(secret["defaultMode"])
    return {path.name: path for path in directory.iterdir()}


def start_pod(directory, workload, relay, prefix):
    pod = workload["spec"]["template"]["spec"]
    [container] = pod["containers"]
    volumes, image = create_volumes(directory / "volumes", workload, relay), directory / "image"
    mount_volume(image, "1M")
    for path in ("/usr", "/lib", "/lib64", "/proc", "/dev", "/etc/hosts"):
        if Path(path).exists():
            bind_path(path, image / path[1:], is_read_only=False)
    bind_path(SORREL, image / "sorrel", is_read_only=True)
    mount_volume(image / "dev/shm", "64M")
    for mount in container["volumeMounts"]:
        source = volumes[mount["name"]] / mount.get("subPath", "")
        bind_path(source, image / mount["mountPath"][1:], mount.get("readOnly", False))
    run_command("mount", "-o", "remount,ro", image)
    user = "{runAsUser}:{fsGroup}".format(**pod["securityContext"])
    environment = os.environ | {entry["name"]: entry["value"] for entry in container.get("env", [])}
    command = [*prefix, "chroot", f"--userspec={user}", image, "/sorrel", *container["args"]]
    return subprocess.Popen(command, env=environment, stderr=(directory / "log").open("w"))


def passes_probe(address, workload, kind):
    [container] = workload["spec"]["template"]["spec"]["containers"]
    probe = container[kind]["httpGet"]
    [port] = [port["containerPort"] for port in container["ports"] if port["name"] == probe["port"]]
    try:
        return (
            urllib.request.urlopen(f"http://{address}:{port}{probe['path']}", timeout=5).status
            == 200
        )
    except OSError:
        return False


def test_pods_of_the_chart_relay_a_blob_and_stay_live_in_an_outage(root, timeout_s, monkeypatch):
    monkeypatch.chdir(root)
    monkeypatch.setenv("PATH", f"{Path(SORREL).parent}:{os.environ['PATH']}")
    sample = run_command(
        REPOSITORY / ".ci/print-samples", REPOSITORY / "docs/containers.md", "sh"
    ).stdout
    url = run_command("bash", "-eu", data=sample.encode()).stdout
    manifests = yaml.safe_load_all(
        run_command(HELM, "template", "sorrel", REPOSITORY / "deploy/helm").stdout
    )
    workloads = {
        f"{manifest['metadata']['name'].removeprefix('sorrel-')}{suffix}": manifest
        for manifest in manifests
        if manifest["kind"] in ("StatefulSet", "Deployment")
        for suffix in ["", "-copy"][: manifest["spec"]["replicas"]]
    }
    network = Network(root)
    addresses = {name: network.add_host(name) for name in workloads}
    (root / "hosts").write_text(
        "".join(f"{address} sorrel-{name}\n" for name, address in addresses.items())
    )
    run_command("mount", "--bind", root / "hosts", "/etc/hosts")

    def wait_for_probes(kind, *names):
        return wait_until(
            lambda: all(passes_probe(addresses[name], workloads[name], kind) for name in names),
            timeout_s,
        )

    pods = {
        name: start_pod(root / name, workload, root / "relay", network.build_prefix(name))
        for name, workload in workloads.items()
    }
    assert wait_for_probes("startupProbe", *workloads)
    run_command(SORREL, "cluster", "form", "--dir", "relay")
    assert wait_for_probes("readinessProbe", *workloads)

    phone_url, laptop_url = (
        url.replace("relay.example:443", f"sorrel-{name}:7500")
        for name in ("gateway", "gateway-copy")
    )
    run_command(SORREL, "device", "create", "--dir", "phone", "--relay", phone_url)
    code = run_command(SORREL, "device", "link", "--dir", "laptop", "--relay", laptop_url).stdout
    run_command(SORREL, "device", "add", "--dir", "phone", code)
    run_command(SORREL, "device", "send", "--dir", "phone", data=b"through the chart")
    assert "through the chart" in run_command(SORREL, "device", "recv", "--dir", "laptop").stdout
    assert list((root / "node-0/volumes/state/state").iterdir())
    assert list((root / "node-0/volumes/runtime").iterdir())

    for name in ("node-1", "node-2"):
        pods[name].terminate()
        assert pods[name].wait(timeout_s) == 0
    assert wait_until(
        lambda: run_command("curl", "-fs", "sorrel-node-0:7401/health", check=False).returncode,
        timeout_s,
    )
    assert wait_for_probes("livenessProbe", "node-0", "gateway", "gateway-copy")
