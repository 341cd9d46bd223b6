"""An origin, a standby and confirming replicas, with partitions between them. Needs nftables.

Each server runs with its own group id, by which the firewall of the private network namespace
selects its connections."""
import itertools
import os
import signal
import subprocess
import sys

from cluster_harness import ZENITH, Server, fetch_text, read_text, run_zenith, wait_until

IS_CONTROL = sys.argv[1:] == ["control"]
GROUP_IDS = itertools.count(61000)


class GroupServer(Server):
    """A server whose connections Firewall can select."""

    def __init__(self, cluster, role, name, options=()):
        super().__init__(cluster, role, name, options)
        self.group_id, self.executable = next(GROUP_IDS), ZENITH

    def spawn_process(self, environment=None):
        command = [
            self.executable,
            self.role,
            self.directory,
            "--listen",
            f"127.0.0.1:{self.port}",
            *self.options,
        ]
        with open(f"{self.directory}.log", "a") as log:
            self.process = subprocess.Popen(
                command, stdout=log, stderr=log, env=environment, group=self.group_id
            )

    def start(self, environment=None, is_required=True):
        self.spawn_process(environment)
        wait_until(lambda: self.process.poll() is not None or self.get_status())
        assert not is_required or wait_until(self.get_status, 3), self.read_log()[-2000:]
        return self

    def pause_process(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume_process(self):
        self.process.send_signal(signal.SIGCONT)

    def read_log(self):
        return read_text(f"{self.directory}.log")

    def is_ready_origin(self):
        status = self.get_status()
        return status.get("role") == "origin" and status.get("problem") == ""

    def is_ready_standby(self, revision=0):
        status = self.get_status()
        return (
            "takes over once" in status.get("problem", "")
            and (status.get("revision") or 0) >= revision
        )

    def is_voter(self):
        return fetch_text(self.url + "/health/voter") is not None


class Firewall:
    """Drops the packets that one server sends to the listening port of another."""

    def __init__(self):
        self.blocked_pairs = set()
        self.apply_rules()

    def apply_rules(self):
        rules = "".join(
            f"meta skgid {source.group_id} tcp dport {target.port} drop\n"
            for source, target in self.blocked_pairs
        )
        script = (
            "add table inet faults\nflush table inet faults\ntable inet faults {\nchain output"
            f" {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def block_requests(self, sources, targets):
        self.blocked_pairs |= set(itertools.product(sources, targets))
        self.apply_rules()

    def separate_servers(self, first_side, second_side):
        self.blocked_pairs |= set(itertools.product(second_side, first_side))
        self.block_requests(first_side, second_side)

    def heal_network(self):
        self.blocked_pairs.clear()
        self.apply_rules()


def start_group(
    cluster, replica_count=3, takeover_timeout="3s", has_standby=True, origin_options=()
):
    """Start cluster.origin, cluster.replicas and cluster.standby, and wait until the standby could
    take over."""
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
    os.environ["XDG_STATE_HOME"] = os.environ["HOME"] = str(cluster.root)
    cluster.firewall = Firewall()
    cluster.trust = ["--trust", cluster.keys / "root.pub"]
    origin = cluster.origin = GroupServer(cluster, "origin", "origin")
    run_zenith("init", origin.directory, "--name", "test", "--keys", cluster.keys, check=True)
    cluster.replicas = [
        GroupServer(
            cluster, "replica", f"replica{index}", [*cluster.trust, "--upstream", origin.url]
        ).start()
        for index in range(replica_count)
    ]
    options = [
        "--key",
        cluster.keys / "signing.key",
        *cluster.trust,
        "--takeover-timeout",
        takeover_timeout,
    ]
    for replica in cluster.replicas:
        options += ["--replica", replica.url]
    origin.options = [*options, *origin_options]
    origin.start()
    assert wait_until(
        lambda: all(replica.is_voter() for replica in cluster.replicas)
    ), "the replicas are no voters"
    cluster.origin_urls = origin.url
    if has_standby:
        standby = cluster.standby = GroupServer(
            cluster, "origin", "standby", [*options, "--standby", "--upstream", origin.url]
        )
        assert wait_until(standby.start().is_ready_standby), standby.get_status()
        cluster.origin_urls += "," + standby.url


def describe_result(result):
    return (
        f"exit code {result.returncode}:"
        f" {' | '.join((result.stdout + result.stderr).strip().splitlines())[-400:]}"
    )
