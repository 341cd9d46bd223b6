"""Runs stock Squid and nginx with the configurations in packaging/examples."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

from harness.processes import PROJECT_ROOT, wait_until

NGINX_MAIN_CONFIGURATION = """\
daemon off; user root; pid {directory}/nginx.pid; error_log stderr;
events {{}}
http {{
    access_log off;
    client_body_temp_path {directory}/body; proxy_temp_path {directory}/proxy;
    include {directory}/site.conf;
}}
"""

SQUID_LOCAL_SETTINGS = """\
access_log none
cache_log {directory}/cache.log
pid_filename none
netdb_filename none
pinger_enable off
dns_nameservers 127.0.0.1
visible_hostname test
"""


def load_example(name, replacements):
    text = (PROJECT_ROOT / "packaging/examples" / name).read_text()
    for old, new in replacements.items():
        assert old in text, f"{name} does not contain {old}"
        text = text.replace(old, str(new))
    return text


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def find_program(name):
    path = shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin")
    assert path, f"{name} is not installed; run scripts/install-dependencies test"
    return path


@contextlib.contextmanager
def run_server(command, port):
    process = subprocess.Popen(command, stdin=subprocess.DEVNULL, start_new_session=True)
    try:
        wait_until(lambda: process.poll() is not None or is_listening(port), f"start of {command}")
        assert process.poll() is None, f"{command} exited"
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@contextlib.contextmanager
def run_nginx(site_configuration, directory, port):
    directory.mkdir(exist_ok=True)
    (directory / "site.conf").write_text(site_configuration)
    (directory / "nginx.conf").write_text(NGINX_MAIN_CONFIGURATION.format(directory=directory))
    with run_server([find_program("nginx"), "-c", directory / "nginx.conf"], port):
        yield


@contextlib.contextmanager
def run_nginx_cache(replica_ports, directory, port):
    replacements = {
        "0.0.0.0:3128": f"127.0.0.1:{port}",
        "10.0.0.0/8": "127.0.0.1",
        "/var/cache/nginx/zenith": directory / "cache",
        "replica1.example.org:8000": f"127.0.0.1:{replica_ports[0]}",
        "replica2.example.org:8000": f"127.0.0.1:{replica_ports[1]}",
    }
    with run_nginx(load_example("nginx-cache.conf", replacements), directory, port):
        yield


@contextlib.contextmanager
def run_squid(replica_ports, directory, port, extra_settings=""):
    # Squid switches to an unprivileged user, who cannot enter pytest's directories.
    with tempfile.TemporaryDirectory(prefix=directory.name) as spool_directory:
        os.chmod(spool_directory, 0o777)
        replacements = {
            "0.0.0.0:3128": f"127.0.0.1:{port}",
            "10.0.0.0/8": "127.0.0.1",
            "replica1.example.org replica2.example.org": "127.0.0.1",
            "port 8000": "port " + " ".join(map(str, replica_ports)),
            "/var/spool/squid 100000 16 256": f"{spool_directory}/cache 1000 2 2",
        }
        path = Path(spool_directory) / "squid.conf"
        path.write_text(
            load_example("squid.conf", replacements)
            + SQUID_LOCAL_SETTINGS.format(directory=spool_directory)
            + extra_settings
        )
        command = [find_program("squid"), "-N", "-n", f"test{port}", "-f", path]
        subprocess.run([*command, "-z"], check=True)
        with run_server(command, port):
            yield
