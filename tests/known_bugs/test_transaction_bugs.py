"""Open bugs of transactions. Each docstring starts with the id in journal/bugs/."""

import pytest

from harness import run_zenith
from harness.transactions import RELEASE, create_work_parent, mount_release  # noqa: F401 (fixtures)

pytestmark = pytest.mark.xfail(reason="listed in docs/known-issues.md", strict=False)


def test_replacing_all_releases_of_a_platform_needs_force(cluster, release):
    """N4802"""
    for name in ("v1", "v2", "v3"):
        revision = cluster.publish(RELEASE, f"app/x86_64/{name}")["revision"]
    cluster.mounts[0].wait_for_revision(revision)
    platform_directory = cluster.mounts[0].path / "app/x86_64"
    script = f"cd {platform_directory}; rm -r v1 v2 v3; cp -r {release} v4"
    for directory in (platform_directory, platform_directory.parent):
        result = run_zenith("transaction", cluster.origin.url, directory, "--key",
                            cluster.publisher_key, "--", "sh", "-ec", script,
                            expected_exit_code=None)
        assert result.returncode == 1 and "--allow" in result.stderr, directory
