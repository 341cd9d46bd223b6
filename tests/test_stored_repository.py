"""A whole repository directory that version 0.1.0 stored must open in every later version."""

import json
import subprocess

from harness import Mount, Server, run_zenith
from harness.processes import PROJECT_ROOT
from harness.static_server import serve_directory


def test_replica_directory_of_first_release_is_checked_served_and_mounted(tmp_path):
    archive = PROJECT_ROOT / "tests/golden/repository-v1.tar.gz"
    subprocess.run(["tar", "--extract", "--file", archive, "--directory", tmp_path], check=True)
    trust_option = ["--trust", tmp_path / "root.pub"]
    run_zenith("check", tmp_path / "replica", *trust_option)

    # As a mirror whose only upstream is the same directory, through a static web server.
    with serve_directory(tmp_path / "replica") as upstream_url:
        replica = Server("replica", tmp_path / "copy", [*trust_option, "--upstream", upstream_url])
        mount = Mount(tmp_path / "mount", [replica.url], trust_option)
        try:
            replica.start().wait_for_revision(2)
            mount.start()
            assert (mount.path / "latest/file").read_text() == "second\n"
            assert (mount.path / "app/large").read_bytes() == b"0123456789" * 2_000_000
            assert len(list((mount.path / "app/many").iterdir())) == 2000
            tagged = run_zenith("cat", replica.url, "app/file", "--tag", "first", *trust_option)
            assert tagged.stdout == "first\n"
            log = json.loads(run_zenith("log", replica.url, "--json", *trust_option).stdout)
            assert [record["revision"] for record in log] == [2, 1, 0]
        finally:
            mount.stop()
            replica.stop()
