"""Nothing that has leaked works after `rotate-root` and `rotate-key`, whatever else an operator does.

Each seed is a sequence of rotations, deployments, backups, restores, additions and killed commands.
The machines have their own files, which they get only from the operator's directory.
"""

import os
import random
import shutil
import signal
import tomllib

import pytest
from harness.cluster import PORT, Cluster
from harness.devices import Device, create_group
from harness.operator import copy_directory, read_files, replace_token
from harness.processes import SORREL, require_condition, run_command

SEEDS = range(int(os.environ.get("FIRST_SEED", "0")), int(os.environ.get("END_SEED", "6")))

# Events between the steps of one sequence. After them the operator completes the procedure.
MAX_EVENT_COUNT = 6


def load_toml(path):
    return tomllib.loads(path.read_text())


def list_seeds(key_file):
    contents = load_toml(key_file)
    return {contents["seed"], contents.get("previous_seed"), *contents.get("earlier_seeds", [])} - {
        None
    }


class Operator:
    def __init__(self, root, seed):
        self.root, self.rng, self.event_count = root, random.Random(seed), 0
        self.machines = Cluster(root, options=["--shards", 8])
        self.machines.add_notifier("https://push.example")
        self.machines.start_all()
        address = f"{self.machines.network.get_address('gateway-0')}:{PORT}"
        self.machines.run_command("set-public-address", address)
        self.key_file = root / "offline.toml"
        shutil.move(self.machines.directory / "operator/root-key.toml", self.key_file)
        self.directory = copy_directory(self.machines.directory, root / "operator-0")
        self.backups, self.directory_count = [], 1
        self.back_up()

    def run_command(self, *arguments, directory=None, prefix=()):
        """No command, failed or killed, removes a key from the offline file."""
        if arguments[0] == "rotate-root":
            arguments = (*arguments, "--root-key", self.key_file)
        seeds = list_seeds(self.key_file)
        command = [SORREL, "cluster", *arguments, "--dir", directory or self.directory]
        result = run_command(*prefix, *command, check=False)
        print(*arguments[:2], f"exit_code={result.returncode}", result.stderr[-300:])
        assert list_seeds(self.key_file) >= seeds
        return result

    def run_step(self, *arguments):
        """The report of a gateway that has stopped can fail a step until it expires."""
        if self.rng.random() < 0.3:
            injection = f"inject=/^rename:signal=KILL:when={self.rng.randint(1, 12)}"
            self.run_command(*arguments, prefix=["strace", "-fo/dev/null", "-e", injection])
        require_condition(
            lambda: self.run_command(*arguments).returncode == 0, f"{arguments} failed"
        )
        self.back_up()

    def copy_to_new_directory(self, source):
        self.directory_count += 1
        return copy_directory(source, self.root / f"operator-{self.directory_count}")

    def back_up(self):
        self.backups.append(self.copy_to_new_directory(self.directory))

    def list_names(self):
        return [*self.machines.nodes, *self.machines.gateways, "notifier"]

    def deploy_files(self, names):
        print("deploy", *names)
        for name in names:
            if name in self.machines.processes:
                self.machines.stop_processes(name, signal_number=signal.SIGTERM)
            copy_directory(self.directory / name, self.machines.directory / name)
            self.machines.start_processes(name)
            require_condition(
                lambda name=name: self.machines.is_healthy(name), f"{name} is unhealthy"
            )

    def restore_backup(self, backup):
        """Returns whether the operator continues with it. A refusal changes no file."""
        print("restore", backup.name)
        directory = self.copy_to_new_directory(backup)
        for name in self.list_names():
            copy_directory(self.machines.directory / name, directory / name)
        files = read_files(directory)
        results = []

        def is_decided():
            results.append(self.run_command("refresh", directory=directory))
            return results[-1].returncode == 0 or "rotate-root" in results[-1].stderr

        require_condition(is_decided, "`refresh` failed")
        if results[-1].returncode == 0:
            self.directory = directory
            return True
        has_current_authority = read_key(backup) == read_key(self.directory)
        assert not has_current_authority, "a backup from after `rotate-root start` is refused"
        assert self.run_command("rotate-root", "start", directory=directory).returncode
        assert read_files(directory) == files
        return False

    def add_process(self, kind):
        names = self.machines.nodes if kind == "node" else self.machines.gateways
        name = f"{kind}-{len(names)}"
        address = f"{self.machines.network.add_host(name)}:{PORT}"
        result = self.run_command(f"add-{kind}", f"{address}@a" if kind == "node" else address)
        assert result.returncode == 0
        names.append(name)
        self.deploy_files([name])
        self.back_up()

    def run_events(self):
        """Returns whether a backup was restored, after which the operator repeats the procedure."""
        is_restored = False
        while self.event_count < MAX_EVENT_COUNT and self.rng.random() < 0.5:
            self.event_count += 1
            match self.rng.choice(["deploy", "restore", "restore", "node", "gateway"]):
                case "deploy":
                    self.deploy_files(self.rng.sample(self.list_names()[:-1], 2))
                case "restore":
                    is_restored |= self.restore_backup(self.rng.choice(self.backups))
                case kind:
                    self.add_process(kind)
        return is_restored

    def complete_rotation(self, command, steps):
        index = 0
        while index < len(steps):
            step = steps[index]
            index += 1
            previous_file = self.directory / "operator/previous-tls.pem"
            is_finished = previous_file.exists() and count_certificates(self.directory) == 1
            if (command, step) != ("rotate-root", "start") or not is_finished:
                self.run_step(command, step)
            if step == "verify":
                break
            if self.run_events():
                index = 0
            else:
                self.deploy_files(self.list_names())


def read_key(directory):
    return (directory / "operator/ca.pem").read_text().split("-----END")[0]


def count_certificates(directory):
    return (directory / "operator/ca.pem").read_text().count("BEGIN CERTIFICATE")


def can_connect(cluster, name, url):
    cluster.url = url
    device = Device(cluster, name)
    device.create_identity("create")
    return device.try_send(b"note", 5)


@pytest.mark.parametrize("seed", SEEDS)
def test_no_leaked_secret_works_after_the_rotations(root, seed, timeout_s):
    operator = Operator(root, seed)
    machines, rng = operator.machines, operator.rng
    [phone] = create_group(machines, "phone")
    for command, steps in (
        ("rotate-token", ["start", "finish"]),
        ("rotate-key", ["start", "activate"]),
    ):
        for step in steps[: rng.randint(0, 2)]:
            operator.deploy_files(operator.list_names() if step != "start" else [])
            operator.run_step(command, step)
        if rng.random() < 0.5:
            operator.deploy_files(operator.list_names())
    leaked = copy_directory(operator.directory, root / "leaked")
    leaked_url = load_toml(leaked / "cluster.toml")["url"]

    operator.complete_rotation("rotate-root", ["start", "finish", "verify"])
    operator.complete_rotation("rotate-key", ["start", "activate", "finish"])
    operator.restore_backup(rng.choice(operator.backups))
    operator.add_process("node")
    operator.add_process("gateway")
    operator.deploy_files(operator.list_names())

    url = load_toml(operator.directory / "cluster.toml")["url"]
    phone.run_command("set-relay", "--relay", url)
    assert phone.try_send(b"note", timeout_s)
    tokens = load_toml(leaked / "gateway-0/config.toml")["access_tokens"]
    for index, token in enumerate(tokens):
        assert not can_connect(machines, f"token-{index}", replace_token(url, token))
    assert not can_connect(machines, "anchor", replace_token(leaked_url, url.split("/")[5]))
    relay_keys = load_toml(leaked / "node-0/credentials/secrets.toml")["relay_keys"]
    secrets = tokens + [key["seed"] for key in relay_keys] + [read_key(leaked)]
    secrets += [load_toml(leaked / "notifier/secrets.toml")[key] for key in ("seed", "vapid_key")]
    secrets += list_seeds(leaked / "operator/signing-key.toml")
    for path, contents in read_files(operator.directory).items():
        assert not any(secret.encode() in contents for secret in secrets), path
    shutil.copy(operator.directory / "cluster.toml", leaked)
    machines.directory = leaked
    assert not machines.list_node_values("cell_count"), "the leaked operator certificate works"
