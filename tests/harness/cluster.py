"""A local cluster that a test assembles node by node."""

import contextlib
import json
import subprocess
import urllib.request

from harness.processes import SANITIZER_REPORT, Process, find_free_port, run_zenith, wait_until
from harness.repositories import remove_witness, wait_for_voters
from harness.trees import write_tree


def repeat_option(name, nodes):
    """Returns [name, url, name, url, ...] for servers or URLs."""
    return [word for node in nodes for word in (name, getattr(node, "url", node))]


def sum_metric(text, name):
    """Sums the samples in Prometheus text that are `name`, or start with `name` and labels."""
    samples = (line.rpartition(" ") for line in text.splitlines() if not line.startswith("#"))
    return sum(float(value) for key, _, value in samples if name in (key, key.split("{")[0]))


class Server(Process):
    """An origin, replica or proxy. Its url is fixed from creation, and across restarts."""

    def __init__(self, role, directory, options, port=None):
        self.directory = directory
        self.port = port or find_free_port()
        self.url = f"http://127.0.0.1:{self.port}"
        arguments = [role, directory, "--listen", f"127.0.0.1:{self.port}", *options]
        super().__init__(arguments, directory.with_suffix(".log"), "listening on ")

    def fetch(self, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"{self.url}/{path}", timeout=60) as response:
            return response.read()

    def get_metric(self, name):
        return sum_metric(self.fetch("metrics").decode(), name)

    def get_revision(self):
        """Returns the revision of the served manifest, or None if there is none."""
        try:
            lines = self.fetch("manifest").decode().splitlines()
        except OSError:
            return None
        return next(int(line.split()[1]) for line in lines if line.startswith("revision "))

    def wait_for_revision(self, revision):
        def is_served():
            served = self.get_revision()
            return served is not None and served >= revision

        wait_until(is_served, f"revision {revision} at {self.url}")


class Mount(Process):
    def __init__(self, path, urls, options, cache_directory=None):
        self.path = path
        self.cache_directory = cache_directory or path.with_suffix(".cache")
        path.mkdir()
        arguments = ["mount", ",".join(urls), path, "--cache", self.cache_directory, *options]
        super().__init__([*arguments, "--foreground"], path.with_suffix(".log"), "mounted on ")

    def kill(self):
        super().kill()
        subprocess.run(["umount", "--force", "--lazy", self.path], capture_output=True)

    def get_metric(self, name):
        return sum_metric(run_zenith("status", self.path, "--metrics").stdout, name)

    def get_status(self):
        return json.loads(run_zenith("status", self.path, "--json").stdout)

    def get_revision(self):
        return int((self.path / ".zenith/revision").read_text())

    def wait_for_revision(self, revision):
        wait_until(lambda: self.get_revision() >= revision, f"revision {revision} at {self.path}")


class Cluster:
    """Creates a repository in `directory`. close() stops every node and checks their logs."""

    def __init__(self, directory, *init_options, name="test"):
        self.directory = directory
        self.keys = directory / "keys"
        self.trust_key = self.keys / "root.pub"
        self.publisher_key = self.keys / "publisher.key"
        self.origin = None
        self.replicas = []
        self.proxies = []
        self.mounts = []
        self._source_count = 0
        directory.mkdir(exist_ok=True)
        options = ["--name", name, "--keys", self.keys, *init_options]
        run_zenith("init", directory / "origin", *options)

    def start_origin(self, *options, replica_count=0):
        """Starts the origin, and replica_count replicas that it waits for to confirm a publish."""
        ports = [find_free_port() for _ in range(replica_count)]
        urls = [f"http://127.0.0.1:{port}" for port in ports]
        options = ["--key", self.keys / "signing.key", *repeat_option("--replica", urls), *options]
        self.origin = Server("origin", self.directory / "origin", options)
        self.origin.start()
        for port, url in zip(ports, urls):
            siblings = [sibling for sibling in urls if sibling != url]
            self.start_replica(upstreams=[self.origin, *siblings], port=port)
        # A new replica that restarts before its admission counts as one that has lost its disk.
        wait_for_voters([replica for replica in self.replicas if replica.url in urls])
        return self.origin

    def start_replica(self, *options, upstreams=None, port=None):
        upstream_options = repeat_option("--upstream", upstreams or [self.origin])
        directory = self.directory / f"replica{len(self.replicas)}"
        options = ["--trust", self.trust_key, *upstream_options, *options]
        self.replicas.append(Server("replica", directory, options, port))
        return self.replicas[-1].start()

    def start_proxy(self, *options, allowed=None):
        allow_options = repeat_option("--allow", allowed or [self.origin, *self.replicas])
        directory = self.directory / f"proxy{len(self.proxies)}"
        self.proxies.append(Server("proxy", directory, [*allow_options, *options]))
        return self.proxies[-1].start()

    def start_mount(self, *options, sources=None, proxies=None):
        """By default the mount uses all replicas (or the origin) through all proxies."""
        urls = repeat_option("", sources or self.replicas or [self.origin])[1::2]
        proxy_options = repeat_option("--proxy", self.proxies if proxies is None else proxies)
        options = ["--trust", self.trust_key, *proxy_options, *options]
        self.mounts.append(Mount(self.directory / f"mount{len(self.mounts)}", urls, options))
        return self.mounts[-1].start()

    def run_publisher_command(self, command, *arguments, **options):
        """Runs `zenith COMMAND ORIGIN_URL ARGUMENTS... --key publisher.key`."""
        key_option = ["--key", self.publisher_key]
        return run_zenith(command, self.origin.url, *arguments, *key_option, **options)

    def rotate_root_key(self, key_path):
        """Generates `key_path`, makes it the root key, and returns the revision of that change."""
        run_zenith("key", "generate", key_path)
        run_zenith("key", "rotate", self.origin.url, self.trust_key, key_path,
                   "--key", self.keys / "root.key")
        return self.origin.get_revision()

    def publish(self, source, path, *options, wait=True):
        """Publishes a directory, a tar file, or a dict for write_tree. Returns the JSON result.

        With `wait`, returns once every running replica and proxy serves the revision.
        """
        if isinstance(source, dict):
            self._source_count += 1
            source = write_tree(self.directory / f"source{self._source_count}", source)
        output = self.run_publisher_command("publish", source, "--path", path, "--json", *options)
        result = json.loads(output.stdout)
        if wait:
            self.wait_for_servers(result["revision"])
        return result

    def wait_for_servers(self, revision):
        """Waits until a new mount gets `revision` from any running server of this cluster.

        It reads only a proxy's status, because a request for the manifest would start a fetch.
        """
        replicas = [replica for replica in self.replicas if replica.is_running()]
        for replica in replicas:
            replica.wait_for_revision(revision)
        urls = {server.url for server in (self.origin, *replicas)}

        def has_older_manifest(proxy):
            return any(upstream["url"] in urls and "error" not in upstream
                       and upstream.get("revision", revision) < revision
                       for upstream in json.loads(proxy.fetch("status"))["upstreams"])

        for proxy in self.proxies:
            if proxy.is_running() and not proxy.is_paused:
                wait_until(lambda: not has_older_manifest(proxy),
                           f"revision {revision} at {proxy.url}")

    def close(self):
        nodes = list(filter(None, (self.origin, *self.replicas, *self.proxies, *self.mounts)))
        with contextlib.ExitStack() as stack:
            for replica in self.replicas:
                stack.callback(remove_witness, replica.port)
            for node in nodes:
                stack.callback(node.stop)
        for node in nodes:
            log = node.read_log()
            print(f"--- {node.log_path.name}\n{log[-4000:]}")
            assert not SANITIZER_REPORT.search(log), log
