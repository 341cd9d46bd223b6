"""Hosts that restrict their processes: FIPS mode and resource limits."""

import os

from harness import run_zenith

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
