"""Hosts that restrict their processes: FIPS mode and resource limits."""

import os
import resource

import pytest

from harness import run_zenith
from harness.processes import is_mounted
from harness.system_mount import SystemMount

FIPS_CONFIGURATION = """
openssl_conf = main
[main]
alg_section = algorithms
[algorithms]
default_properties = fips=yes
"""


def test_disabled_algorithms_are_named_as_the_cause(cluster, tmp_path):
    url = cluster.start_origin().url
    (tmp_path / "openssl.cnf").write_text(FIPS_CONFIGURATION)
    environment = {**os.environ, "OPENSSL_CONF": tmp_path / "openssl.cnf"}
    (tmp_path / "mount").mkdir()
    for arguments in (
        ["log", url, "--trust", cluster.trust_key],
        ["mount", url, "mount", "--trust", cluster.trust_key, "--cache", "cache"],
        ["tag", url, "name", "--key", cluster.publisher_key],
        ["init", "origin", "--name", "test", "--keys", "keys"],
        ["proxy", "proxy", "--listen", "127.0.0.1:0", "--allow", url],
    ):
        result = run_zenith(*arguments, env=environment, cwd=tmp_path, expected_exit_code=None)
        assert result.returncode in (1, 2)
        assert "FIPS" in result.stderr and "signature" not in result.stderr


def mount_under_limit(cluster, mount, limit, size, **options):
    arguments = [mount.url, mount.path, "--trust", cluster.trust_key]
    arguments += ["--cache", mount.cache_directory]
    options["preexec_fn"] = lambda: resource.setrlimit(getattr(resource, limit), (size, size))
    return run_zenith("mount", *arguments, **options)


@pytest.mark.parametrize("limit", ["RLIMIT_AS", "RLIMIT_DATA", "RLIMIT_FSIZE"])
def test_mount_serves_and_reloads_under_a_limit(cluster, tmp_path, limit):
    cluster.start_origin()
    cluster.publish({"first": "1", "second": "2"}, "/app")
    mount = SystemMount(cluster, tmp_path)
    mount_under_limit(cluster, mount, limit, 2 * 10**9)
    try:
        assert (mount.path / "app/first").read_text() == "1"
        run_zenith("reload", mount.path)
        assert (mount.path / "app/second").read_text() == "2"
        assert mount.get_status()["restart_count"] == 1
    finally:
        mount.unmount("--force", "--lazy")


def test_limit_that_is_too_low_is_named(cluster, tmp_path):
    cluster.start_origin()
    mount = SystemMount(cluster, tmp_path)
    result = mount_under_limit(cluster, mount, "RLIMIT_FSIZE", 1 << 20, expected_exit_code=1)
    assert "ulimit -f 1024" in result.stderr
    assert not is_mounted(mount.path)
