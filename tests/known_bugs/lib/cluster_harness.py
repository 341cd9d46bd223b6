"""Servers, relays and mounts for scenarios that run as root in private network, mount and PID
namespaces. $ZENITH names the binary. If $LOG_DIRECTORY is set, the logs are copied there."""
import ctypes
import fcntl
import json
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

ZENITH = os.path.abspath(os.environ.get("ZENITH", "build/zenith"))
ALLOCATED_PORTS = set()
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
CONFIRMATION_OPTION = re.compile(
    r"--allow [a-z][a-z,-]*[a-z]|--(?:force|yes|allow(?=-)|replace|confirm(?!-timeout))[a-z-]*"
)


def allocate_port():
    """Return an unused port. The script owns its network namespace."""
    port = random.choice(sorted(set(range(24000, 25000)) - ALLOCATED_PORTS))
    ALLOCATED_PORTS.add(port)
    return port


def wait_until(predicate, timeout=20):
    """Return True once predicate() is true, or False after timeout seconds."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def fetch_text(url, timeout=1):
    try:
        return HTTP.open(url, timeout=timeout).read().decode()
    except Exception:
        return None


def read_text(path):
    """Return the content of path, or a description of the errno."""
    try:
        return Path(path).read_text()
    except OSError as error:
        return f"errno {error.errno} ({error.strerror})"


class Relay:
    """TCP relay. It holds all bytes while is_partitioned, and delays each request by delay
    seconds."""

    def __init__(self, target_port):
        self.target_port, self.is_partitioned, self.delay = target_port, False, 0
        self.listener = socket.create_server(("127.0.0.1", allocate_port()), backlog=512)
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for arguments in ((client, server, True), (server, client, False)):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source, destination, is_request):
        try:
            while data := source.recv(1 << 18):
                if is_request and self.delay:
                    time.sleep(self.delay)
                while self.is_partitioned:
                    time.sleep(0.05)
                destination.sendall(data)
        except OSError:
            pass
        for connection in (source, destination):
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


class Server:
    """An origin, replica or proxy process."""

    def __init__(self, cluster, role, name, options=()):
        self.role, self.name, self.options = role, name, list(options)
        self.directory, self.port, self.process = cluster.root / name, allocate_port(), None
        self.url = f"http://127.0.0.1:{self.port}"
        cluster.nodes.append(self)

    def start(self, environment=None, is_required=True):
        """With is_required=False, the server may refuse to start."""
        command = [
            ZENITH,
            self.role,
            self.directory,
            "--listen",
            f"127.0.0.1:{self.port}",
            *self.options,
        ]
        with open(f"{self.directory}.log", "a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
        wait_until(lambda: self.process.poll() is not None or self.get_status())
        assert not is_required or wait_until(self.get_status, 3), read_text(
            f"{self.directory}.log"
        )[-2000:]
        return self

    def stop(self, signal_number=signal.SIGKILL):
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait()

    def get_status(self):
        return json.loads(fetch_text(self.url + "/status") or "{}")

    def is_healthy(self):
        return fetch_text(self.url + "/health") is not None

    def get_manifest(self):
        text = fetch_text(self.url + "/manifest") or ""
        return dict(line.split(" ", 1) for line in text.splitlines() if " " in line)

    def get_revision(self):
        """Return the revision of the served manifest, or -1 if none is served."""
        return int(self.get_manifest().get("revision", -1))

    def list_packs(self, minimum_size=100_000):
        paths = (self.directory / "objects").glob("*/*")
        return sorted(path for path in paths if path.stat().st_size >= minimum_size)

    def erase_disk(self):
        shutil.rmtree(self.directory)


class Mount:
    """A foreground FUSE mount."""

    def __init__(self, cluster, name, urls, options=()):
        self.name, self.path, self.process = name, cluster.root / name, None
        self.cache_directory = cluster.root / f"{name}.cache"
        self.command = [
            ZENITH,
            "mount",
            ",".join(urls),
            self.path,
            "--trust",
            cluster.keys / "root.pub",
            "--cache",
            self.cache_directory,
            "--foreground",
            *options,
        ]
        self.path.mkdir()
        cluster.nodes.append(self)

    def start(self, environment=None, is_required=True):
        with open(f"{self.path}.log", "a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log, env=environment)
        wait_until(lambda: self.process.poll() is not None or self.get_revision() >= 0, 30)
        assert self.get_revision() >= 0 or not is_required, read_text(f"{self.path}.log")[-2000:]
        return self

    def stop(self):
        if self.process:
            ctypes.CDLL(None).umount2(bytes(self.path), 3)  # MNT_FORCE | MNT_DETACH
            if not wait_until(lambda: self.process.poll() is not None, 5):
                self.process.kill()

    def get_revision(self):
        text = read_text(self.path / ".zenith/revision").strip()
        return int(text) if text.isdigit() else -1

    def get_status(self):
        return json.loads(run_zenith("status", self.path, "--json").stdout or "{}")


def run_zenith(*arguments, **keywords):
    return subprocess.run(
        [ZENITH, *map(str, arguments)], capture_output=True, text=True, **keywords
    )


def run_setup_change(*arguments):
    """Run a change that must succeed. If it is refused, repeat it with the confirmation options
    that the error names."""
    result = run_zenith(*arguments)
    if result.returncode != 0 and (options := set(CONFIRMATION_OPTION.findall(result.stderr))):
        result = run_zenith(*arguments, *(word for option in options for word in option.split()))
    assert (
        result.returncode == 0
    ), f"zenith {arguments[0]} exited with {result.returncode}: {result.stderr}"
    return result


class Cluster:
    """The temporary directory, keys, servers and mounts of one scenario."""

    def __init__(self):
        self.root = Path(tempfile.mkdtemp(prefix="zenith-fault-"))
        self.root.chmod(0o755)
        self.keys, self.nodes = self.root / "keys", []
        self.publisher_key = ["--key", self.keys / "publisher.key"]

    def start_servers(self, replica_count, lifetime="60s", environment=None):
        """Start an origin with replica_count confirming replicas, each with a Relay to the
        origin."""
        self.origin = Server(self, "origin", "origin", ["--key", self.keys / "signing.key"])
        run_zenith(
            "init",
            self.origin.directory,
            "--name",
            "test",
            "--keys",
            self.keys,
            "--lifetime",
            lifetime,
            check=True,
            env=environment,
        )
        self.replicas = [
            self.add_replica(f"replica{index}", self.origin, environment)
            for index in range(replica_count)
        ]
        for replica in self.replicas:
            self.origin.options += ["--replica", replica.url]
        self.origin.start(environment)
        assert wait_until(self.is_ready), "the servers did not become ready"

    def add_replica(self, name, upstream, environment=None):
        relay = Relay(upstream.port)
        replica = Server(
            self, "replica", name, ["--trust", self.keys / "root.pub", "--upstream", relay.url]
        )
        replica.upstream_relay = relay
        return replica.start(environment)

    def is_ready(self):
        return self.origin.is_healthy() and all(
            node.get_status().get("voter") for node in self.replicas
        )

    def write_tree(self, files):
        source = Path(tempfile.mkdtemp(dir=self.root, prefix="source-"))
        source.chmod(0o755)
        for name, content in files.items():
            (source / name).parent.mkdir(parents=True, exist_ok=True)
            (source / name).write_bytes(content if isinstance(content, bytes) else content.encode())
        return source

    def publish_directory(self, path, source, *options, url=None):
        """Publish the directory source at path and return the confirmed revision."""
        result = run_setup_change(
            "publish",
            url or self.origin.url,
            source,
            "--path",
            path,
            *self.publisher_key,
            "--json",
            "--quiet",
            *options,
        )
        return json.loads(result.stdout)["revision"]

    def publish_tree(self, path, files, *options, url=None):
        """Publish files (name to content) at path and return the confirmed revision."""
        return self.publish_directory(path, self.write_tree(files), *options, url=url)

    def try_publish(self, path, files, *options, url=None):
        """Run a publish that may be refused, and return whether it was confirmed."""
        result = run_zenith(
            "publish",
            url or self.origin.url,
            self.write_tree(files),
            "--path",
            path,
            *self.publisher_key,
            "--quiet",
            *options,
        )
        if result.returncode != 0:
            print(f"the publish to {path} exited with {result.returncode}: {result.stderr.strip()}")
        return result.returncode == 0

    def read_published(self, node, path):
        """Return the content of path on the server node, or an empty string."""
        return run_zenith(
            "cat", node.url, path, "--trust", self.keys / "root.pub", "--timeout", "3s"
        ).stdout

    def close(self):
        for node in reversed(self.nodes):
            node.stop()
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in [*self.root.glob("*.log"), *self.root.glob("*.jsonl")]:
                shutil.copy(path, log_directory)
        shutil.rmtree(self.root, ignore_errors=True)


def run_scenario(scenario):
    """Run scenario(cluster), which returns (figure name, count), in private namespaces. Needs root.

    Exit code: 0 if count is 0, 1 for a violation, 2 if the setup failed."""
    cluster = None
    try:
        if os.getpid() != 1:
            unshare = [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
            ]
            subprocess.run([*unshare, ZENITH, "--version"], check=True, stdout=subprocess.DEVNULL)
            os.execvp("unshare", [*unshare, sys.executable, "-u", *sys.argv])
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        os.umask(0o022)
        with socket.socket() as control:
            fcntl.ioctl(control, 0x8914, struct.pack("16sH22x", b"lo", 0x41))  # SIOCSIFFLAGS: up
        cluster = Cluster()
        figure_name, count = scenario(cluster)
    except Exception as error:
        traceback.print_exc()
        print(f"setup failure: {error!r:.300}")
        sys.exit(2)
    finally:
        if cluster:
            cluster.close()
    print(f"{figure_name}: {count}")
    sys.exit(1 if count else 0)
