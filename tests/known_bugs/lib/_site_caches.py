"""Squid and nginx with the example configurations, for scenarios of cluster_harness. The examples
are read from $ZENITH_EXAMPLES (default: packaging/examples below the working directory)."""
import os
import shutil
import socket
import subprocess
import sys
import time
from pathlib import Path

from cluster_harness import Server, allocate_port, read_text, wait_until

EXAMPLE_DIRECTORY = Path(os.environ.get("ZENITH_EXAMPLES", "packaging/examples")).resolve()
IS_CONTROL = sys.argv[1:2] == ["control"]


def load_example(name, replacements):
    text = (EXAMPLE_DIRECTORY / name).read_text()
    for old, new in replacements.items():
        assert old in text, f"{name} does not contain {old}"
        text = text.replace(old, str(new))
    return text


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def find_program(name):
    path = shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin")
    assert path, f"{name} is not installed"
    return path


class SiteCache:
    """A Squid or nginx process in front of the two replicas at replica_ports. Only addresses and
    paths are adapted."""

    def __init__(self, cluster, program, replica_ports, environment=None):
        self.port, self.directory = allocate_port(), Path(
            f"{cluster.root}/{program}{len(cluster.nodes)}"
        )
        self.url = f"http://127.0.0.1:{self.port}"
        self.directory.mkdir()
        self.directory.chmod(0o777)
        self.command = {"squid": self.configure_squid, "nginx": self.configure_nginx}[program](
            replica_ports
        )
        cluster.nodes.append(self)
        self.start(environment)

    def start(self, environment=None):
        with open(f"{self.directory}.log", "a") as log:
            self.process = subprocess.Popen(
                self.command, stdout=log, stderr=log, env=environment, start_new_session=True
            )
        assert wait_until(lambda: is_listening(self.port)), read_text(f"{self.directory}.log")[
            -2000:
        ]

    def configure_squid(self, replica_ports):
        subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=1777", "tmpfs", "/dev/shm"], check=True)
        path = self.directory / "squid.conf"
        path.write_text(
            load_example(
                "squid.conf",
                {
                    "0.0.0.0:3128": f"127.0.0.1:{self.port}",
                    "10.0.0.0/8": "127.0.0.1",
                    "replica1.example.org replica2.example.org": "127.0.0.1",
                    "port 8000": "port " + " ".join(map(str, replica_ports)),
                    "/var/spool/squid 100000 16 256": f"{self.directory}/cache 1000 2 2",
                },
            )
            + f"access_log stdio:{self.directory}/access.log\ncache_log"
            f" {self.directory}/cache.log\npid_filename none\nnetdb_filename none\npinger_enable"
            " off\ndns_nameservers 127.0.0.1\nvisible_hostname test\n"
        )
        command = [find_program("squid"), "-N", "-n", f"fault{self.port}", "-f", path]
        subprocess.run([*command, "-z"], check=True, capture_output=True)
        return command

    def configure_nginx(self, replica_ports):
        (self.directory / "site.conf").write_text(
            load_example(
                "nginx-cache.conf",
                {
                    "0.0.0.0:3128": f"127.0.0.1:{self.port}",
                    "10.0.0.0/8": "127.0.0.1",
                    "/var/cache/nginx/zenith": self.directory / "cache",
                    "replica1.example.org:8000": f"127.0.0.1:{replica_ports[0]}",
                    "replica2.example.org:8000": f"127.0.0.1:{replica_ports[1]}",
                },
            )
        )
        (self.directory / "nginx.conf").write_text(
            f"daemon off; user root; pid {self.directory}/nginx.pid; error_log stderr;\nevents {{"
            " worker_connections 4096; }\nhttp { client_body_temp_path"
            f" {self.directory}/body;\nproxy_temp_path {self.directory}/proxy; include"
            f" {self.directory}/site.conf; }}\n"
        )
        return [find_program("nginx"), "-c", self.directory / "nginx.conf"]

    def stop(self):
        try:
            os.killpg(self.process.pid, 9)
        except ProcessLookupError:
            pass
        self.process.wait()
        wait_until(lambda: not is_listening(self.port))


def start_site_cache(cluster, program, replica_ports, environment=None):
    """Starts "squid", "nginx" or "zenith" in front of the replicas at replica_ports."""
    if program != "zenith":
        return SiteCache(cluster, program, replica_ports, environment)
    options = [item for port in replica_ports for item in ("--allow", f"http://127.0.0.1:{port}")]
    return Server(
        cluster, "proxy", f"proxy{len(cluster.nodes)}", [*options, "--threads", "2"]
    ).start(environment)


def time_read(path, expected_bytes):
    """Returns (error text or None, seconds) for one read of path."""
    start_time = time.monotonic()
    try:
        error = None if Path(path).read_bytes() == expected_bytes else "wrong content"
    except OSError as exception:
        error = exception.strerror
    return error, time.monotonic() - start_time
