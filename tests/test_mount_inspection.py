"""The commands with which a worker's user inspects a mount and its repository."""

from harness import run_zenith, wait_until


def test_mount_point_stands_for_url_and_key(running_cluster, tmp_path):
    cluster = running_cluster
    cluster.publish({"file": "old"}, "/app", "--tag", "stable")
    cluster.publish({"file": "new"}, "/app")
    mount = cluster.start_mount()
    for command in ("log", "diff", "ls app -l", "cat app/file --tag stable", "tag"):
        name, *arguments = command.split()
        expected = run_zenith(name, cluster.origin.url, *arguments, "--trust", cluster.trust_key)
        assert expected.stdout
        for target in (f"{mount.path}/", mount.path.name):
            result = run_zenith(name, target, *arguments, cwd=mount.path.parent)
            assert result.stdout == expected.stdout
    assert "not in a Zenith mount" in run_zenith("log", tmp_path, expected_exit_code=1).stderr
    assert "not a mount point" in run_zenith("ls", mount.path / "app", expected_exit_code=1).stderr


def test_status_has_a_verdict_and_groups(running_cluster):
    running_cluster.publish({"file": "content"}, "/app")
    mount = running_cluster.start_mount()
    lines = run_zenith("status", mount.path).stdout.splitlines()
    headings = [line.strip("[]") for line in lines if line.startswith("[")]
    assert lines[0] == f"OK: {mount.path} serves revision 1"
    assert headings == ["Revision", "Sources", "Data", "Errors", "Node"]
    running_cluster.proxies[0].stop()
    wait_until(lambda: run_zenith("status", mount.path).stdout.startswith(("WARNING: ", "ERROR: ")))
