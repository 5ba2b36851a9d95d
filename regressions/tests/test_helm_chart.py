"""The pods of the Helm chart, as processes in namespaces: their commands, users, mounts and probes."""

import os
import shutil
import subprocess
import urllib.request
from functools import partial
from pathlib import Path

import yaml
from harness.isolation import Network, mount_volume
from harness.processes import MIB, SORREL, run_command, wait_until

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


def restart_pod(directory, workload, pod):
    """Starts the stopped `pod` again on its volumes."""
    [container] = workload["spec"]["template"]["spec"]["containers"]
    environment = os.environ | {entry["name"]: entry["value"] for entry in container["env"]}
    return subprocess.Popen(pod.args, env=environment, stderr=(directory / "log").open("a"))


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


def create_cluster(root, monkeypatch):
    """Runs the command of docs/containers.md, and returns the relay URL."""
    monkeypatch.chdir(root)
    monkeypatch.setenv("PATH", f"{Path(SORREL).parent}:{os.environ['PATH']}")
    sample = run_command(REPOSITORY / ".ci/print-samples", REPOSITORY / "docs/containers.md", "sh")
    return run_command("bash", "-eu", data=sample.stdout.encode()).stdout


def render_chart(root, *options):
    """Returns the manifests, each pod's workload and address, and the network that has those."""
    output = run_command(HELM, "template", "sorrel", REPOSITORY / "deploy/helm", *options).stdout
    manifests = list(yaml.safe_load_all(output))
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
    return manifests, workloads, addresses, network


def test_pods_of_the_chart_relay_a_blob_and_stay_live_in_an_outage(root, timeout_s, monkeypatch):
    url = create_cluster(root, monkeypatch)
    _, workloads, addresses, network = render_chart(root)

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


def test_no_eviction_that_the_budget_allows_stops_sends(root, timeout_s, monkeypatch):
    """Through a lost volume, an addition and a rolling restart. The budget counts the ready pods."""
    url = create_cluster(root, monkeypatch).replace("relay.example:443", "sorrel-gateway:7500")
    manifests, workloads, addresses, network = render_chart(root, "--set=nodes.node-3=a")
    [budget] = (
        item["spec"]
        for item in manifests
        if (item["kind"], item["metadata"]["name"]) == ("PodDisruptionBudget", "sorrel-node")
    )
    node_names, pods = ["node-0", "node-1", "node-2"], {}

    def run_cluster_command(*arguments):
        run_command(SORREL, "cluster", *arguments, "--dir", "relay")

    def create_pod(name):
        prefix = network.build_prefix(name)
        pods[name] = start_pod(root / name, workloads[name], root / "relay", prefix)

    def passes(kind, name):
        return passes_probe(addresses[name], workloads[name], kind)

    def is_eviction_allowed():
        unready_count = sum(not passes("readinessProbe", name) for name in node_names)
        return unready_count < budget["maxUnavailable"]

    def send_blob(blob):
        arguments = ["--dir", "phone", f"--timeout={timeout_s}s"]
        return (
            run_command(SORREL, "device", "send", *arguments, data=blob, check=False).returncode
            == 0
        )

    def evict_pod(name):
        assert wait_until(is_eviction_allowed, timeout_s)
        pods[name].terminate()
        assert pods[name].wait(timeout_s) == 0
        assert send_blob(b"note")

    def replace_pod(name):
        pods[name] = restart_pod(root / name, workloads[name], pods[name])
        assert wait_until(lambda: passes("startupProbe", name), timeout_s)

    for name in [*node_names, "gateway"]:
        create_pod(name)
    run_cluster_command("form")
    run_command(SORREL, "device", "create", "--dir", "phone", "--relay", url)
    code = run_command(SORREL, "device", "link", "--dir", "laptop", "--relay", url).stdout
    run_command(SORREL, "device", "add", "--dir", "phone", code)
    assert send_blob(os.urandom(4 * MIB))

    # At these rates, the copy takes over an hour.
    run_cluster_command("tune", "--repair-rate=1KiB", "--move-rate=1KiB")
    evict_pod("node-0")
    shutil.rmtree(root / "node-0/volumes/data/data")
    replace_pod("node-0")
    assert not wait_until(is_eviction_allowed, 10)
    run_cluster_command("tune", "--reset")
    evict_pod("node-1")
    replace_pod("node-1")

    run_cluster_command("add-node", "sorrel-node-3:7400@a")
    node_names.append("node-3")
    create_pod("node-3")
    assert wait_until(lambda: passes("startupProbe", "node-3"), timeout_s)
    run_cluster_command("status", "--wait", f"--timeout={timeout_s}s")
    for name in node_names:
        evict_pod(name)
        replace_pod(name)


def test_documented_deployment_answers_a_probe_on_ipv6(root, timeout_s, monkeypatch):
    """The kubelet probes the pod's primary address, which an IPv6 cluster makes an IPv6 one."""
    create_cluster(root, monkeypatch)
    _, workloads, _, _ = render_chart(root)
    subprocess.Popen([SORREL, "gateway", "--config", "relay/gateway-0/config.toml"])

    for address in ("127.0.0.1", "[::1]"):
        probe = partial(passes_probe, address, workloads["gateway"], "startupProbe")
        assert wait_until(probe, timeout_s), address


def test_new_cluster_refuses_the_state_volume_of_an_old_one(root, timeout_s, monkeypatch):
    """`helm uninstall` keeps the claims. The operator has deleted only those named `data`."""
    create_cluster(root, monkeypatch)
    _, workloads, addresses, network = render_chart(root)
    directory, workload = root / "node-0", workloads["node-0"]
    pod = start_pod(directory, workload, root / "relay", network.build_prefix("node-0"))
    assert wait_until(
        lambda: passes_probe(addresses["node-0"], workload, "startupProbe"), timeout_s
    )
    pod.terminate()
    pod.wait(timeout_s)
    shutil.rmtree(directory / "volumes/data/data")
    shutil.rmtree(root / "relay")
    create_cluster(root, monkeypatch)
    for path in (root / "relay/node-0/credentials").iterdir():
        shutil.copyfile(path, directory / "volumes/files" / path.name)

    assert restart_pod(directory, workload, pod).wait(timeout_s) == 1
    assert "belongs to another cluster" in (directory / "log").read_text()
