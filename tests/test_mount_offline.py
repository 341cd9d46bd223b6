"""What a worker has cached stays readable in an outage, whatever was published meanwhile."""

from pathlib import Path

import pytest

from harness import run_zenith, wait_until


@pytest.mark.parametrize("options", [[], ["--switch", "manual"], ["--tag", "production"]])
def test_publish_of_a_sibling_does_not_hide_a_cached_release(cluster, options):
    def publish(files, path):
        return cluster.publish(files, path, "--tag", "production", "--move-tag")["revision"]

    cluster.start_origin()
    # Enough packages for nested catalogs.
    publish({f"package{index}/1.0/file": str(index) for index in range(3000)}, "packages")
    mount = cluster.start_mount("--no-prefetch", *options)
    command = ["run", mount.path, "--", "cat", mount.path / "packages/package7/1.0/file"]
    assert run_zenith(*command).stdout == "7"
    fetched_bytes = mount.get_status()["fetch"]["bytes"]
    revision = publish({"file": "new"}, "packages/package7/2.0")
    key = "adopted_revision" if "manual" in options else "revision"
    wait_until(lambda: mount.get_status()[key] == revision)
    assert mount.get_status()["fetch"]["bytes"] < 3 * fetched_bytes
    mount.stop()
    cluster.origin.stop()
    mount.arguments.append("--timeout=2s")
    assert mount.start().get_revision() == revision
    assert run_zenith(*command).stdout == "7"


def test_prefetch_caches_catalogs_without_file_content(cluster):
    cluster.start_origin()
    links = {f"view/{index % 60}/{index}": Path("../../file") for index in range(6000)}
    cluster.publish({"file": "content", **links}, "app")
    mount = cluster.start_mount("--no-prefetch")
    run_zenith("prefetch", mount.path / "app")
    mount.stop()
    cluster.origin.stop()
    mount.arguments.append("--timeout=2s")
    mount.start()
    for name in list(links)[::97]:
        assert (mount.path / "app" / name).read_text() == "content"
