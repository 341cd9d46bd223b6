"""A directory of configuration files, and one metrics endpoint for all mounts."""

import json
import os
import shutil
import subprocess

import pytest

from harness import wait_until
from harness.processes import PROJECT_ROOT

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root for namespaces")


@pytest.fixture
def node(start_worker_node):
    """Has the repository as /mnt/sw, and configuration files in /mnt/shared/config."""
    node = start_worker_node()
    shutil.copy(node.cluster.trust_key, node.shared_directory)
    directory = node.shared_directory / "config"
    directory.mkdir()
    (directory / "default.toml").write_text(
        'cache = "/mnt/cache"\ncache-size = "1G"\ntrust = "/mnt/shared/root.pub"\n'
        f'tag = "stable"\nproxy = ["{node.cluster.start_proxy().url}"]\n')
    (directory / "sw.example.org.toml").write_bytes(
        f'\ufeffurl = "{node.cluster.origin.url}"\r\ncache_size = "2G"\r\nproxy = []\r\n'.encode())
    node.run("mkdir /mnt/second")
    return node


MOUNT = "zenith mount sw.example.org /mnt/second --config /mnt/shared/config/"


def get_status(node):
    return json.loads(node.run("zenith status /mnt/second --json"))


def test_file_of_a_repository_overrides_the_defaults_and_a_reload_reads_both(node):
    node.run(MOUNT)
    status = get_status(node)
    assert (status["tag"], status["proxies"]) == ("stable", [])
    assert node.run("findmnt -no SOURCE /mnt/second; ls /mnt/cache/*.log") == (
        "sw.example.org /mnt/cache/sw.example.org.log")
    node.run("sed -i /proxy/d config/sw*; zenith reload /mnt/second --set cache-size=3M")
    status = get_status(node)
    assert (len(status["proxies"]), status["cache"]["capacity_bytes"]) == (1, 3 << 20)
    assert "cannot change" in node.run("zenith reload /mnt/second --set url=other", 1)
    node.run(f"rm -r config; kill -KILL {status['supervisor_pid']}")
    wait_until(lambda: get_status(node)["restart_count"] > status["restart_count"])
    assert node.run("cat /mnt/second/app/file") == "one"


def test_pilot_and_fstab_take_the_name(node):
    assert node.run("zenith exec sw.example.org --config config --at /mnt/second -- "
                    "cat /mnt/second/app/file") == "one"
    helper = f"{PROJECT_ROOT}/packaging/mount.zenith"
    node.run(f"""
        mkdir /mnt/sbin /mnt/bin; cp {helper} /mnt/sbin; ln -s $(command -v zenith) /mnt/bin
        for extra in "" ,remount,cache-size=3M; do
            /mnt/sbin/mount.zenith sw.example.org /mnt/second -o config=/mnt/shared/config$extra
        done
    """)
    assert get_status(node)["cache"]["capacity_bytes"] == 3 << 20


def test_bad_configuration_names_its_file_and_mounts_nothing(node):
    for name, message in [("absent", "absent.toml"), ("../config/default", "name of a repository"),
                          ("default", "name of a repository")]:
        assert message in node.run(MOUNT.replace("sw.example.org", name), 2)
    node.run("echo > config/empty.toml")
    assert "URL is required" in node.run(MOUNT.replace("sw.example.org", "empty"), 2)
    node.run("echo 'unknown = 1' >> config/default.toml")
    assert 'default.toml:6: key "unknown"' in node.run(MOUNT, 2)
    assert node.run("ls /mnt/second") == ""


def test_one_endpoint_has_the_metrics_of_each_mount_also_while_one_is_stopped(node):
    def scrape():
        node.run(f"curl --silent --fail --noproxy '*' {url}/metrics > metrics")
        return (node.shared_directory / "metrics").read_text()

    def make_sample(name, mount_point, value):
        return f'zenith_{name}{{mount_point="{mount_point}",repository="test"}} {value}\n'

    node.cluster.publish({"file": "two\n"}, "/app")
    node.run(f"{MOUNT}; mkdir /mnt/bound; mount --bind /mnt/second /mnt/bound")
    server = node.start("exec $AS_USER zenith metrics --listen 127.0.0.1:0 --timeout 2s")
    url = server.stdout.readline().split()[-1]
    wait_until(lambda: all(make_sample("client_adopted_revision", path, 2) in scrape()
                           for path in ("/mnt/sw", "/mnt/second")))
    assert "/mnt/bound" not in scrape()
    # Exit code 3 stands for advice on names.
    assert subprocess.run(["promtool", "check", "metrics"], input=scrape(), text=True,
                          capture_output=True).returncode in (0, 3)
    pid = get_status(node)["worker_pid"]
    node.run(f"kill -STOP {pid}")
    samples = [make_sample("mount_responding", "/mnt/second", 0),
               make_sample("mount_responding", "/mnt/sw", 1)]
    wait_until(lambda: set(samples) <= set(scrape().splitlines(keepends=True)))
    node.run(f"kill -CONT {pid}")
    wait_until(lambda: make_sample("mount_responding", "/mnt/second", 1) in scrape())
