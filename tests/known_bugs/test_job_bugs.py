"""The open bugs that fail or misreport jobs. Each test states the correct behaviour."""

import os
import subprocess

from harness import ZENITH_BINARY, run_zenith, wait_until
from harness.trees import write_tree
from test_exec import LIST_PROCESSES, USER, find_caller_pid, make_exec, node  # noqa: F401
from test_job_starts import READ, move_tag_to_new_revision, run_script
from test_site_reports import get_usage, start_site


def test_new_job_on_an_older_revision_does_not_find_a_purged_file(cluster):
    cluster.start_origin()
    cluster.publish({"secret": "password" * 10, "file": "content"}, "app")
    mount = cluster.start_mount()
    with subprocess.Popen([ZENITH_BINARY, "run", mount.path, "--", "sh", "-c", "echo; cat"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as running_job:
        assert running_job.stdout.readline() == b"\n"
        cluster.run_publisher_command("purge", "app/secret")
        mount.wait_for_revision(2)
        job = run_zenith("run", mount.path, "--revision", 1, "--", "ls", mount.path / "app")
        assert job.stdout == "file\n"


def test_cached_revision_resolves_offline_after_a_purge(cluster):
    cluster.start_origin()
    cluster.publish({"file": "cached"}, "app")
    cluster.publish({"secret": "password" * 10, "file": ""}, "other")
    mount = cluster.start_mount("--timeout=1s")
    command = ["run", mount.path, "--revision", 1, "--", "cat", mount.path / "app/file"]
    assert run_zenith(*command).stdout == "cached"
    cluster.run_publisher_command("purge", "other/secret")
    mount.wait_for_revision(cluster.publish({"file": "later"}, "later")["revision"])
    cluster.origin.stop()
    assert run_zenith(*command).stdout == "cached"


def test_usage_omits_a_new_release_with_an_old_mtime_after_gc(cluster, tmp_path):
    cluster.start_origin()
    source = write_tree(tmp_path / "source", {"bin/tool": "1"})
    os.utime(source, (1000, 1000))
    cluster.publish(source, "app/v1")
    cluster.publish({"file": ""}, "other")
    cluster.run_publisher_command("gc", "--keep=0")
    start_site(cluster, "site")
    usage = wait_until(lambda: get_usage(cluster, "--unused=180d"), "the usage", timeout=30)
    assert usage["releases"] == []


def test_unused_tag_of_a_cached_tree_resolves_offline_without_a_prefetch(cluster):
    cluster.start_origin()
    cluster.publish({"file": "cached"}, "app", "--tag=stable")
    mount = cluster.start_mount("--timeout=5s")
    command = ["--", "cat", mount.path / "app/file"]
    assert run_zenith("run", mount.path, *command).stdout == "cached"
    cluster.origin.stop()
    job = run_zenith("run", mount.path, "--tag=stable", *command, expected_exit_code=None)
    assert job.stdout == "cached", job.stderr


def test_job_starts_beside_an_unrelated_overlay_with_a_dead_layer(start_worker_node):
    output = start_worker_node().run("""
        mkdir -m 700 /run/private; mkdir /run/private/dead /run/site /run/export /mnt/project
        fuse-overlayfs -o lowerdir=/run/export /run/private/dead >/dev/null 2>&1
        mount -t overlay overlay /mnt/project -o lowerdir=/run/site:/run/private/dead
        umount --force /run/private/dead
        zenith run --all -- cat /mnt/sw/app/file 2>&1 || :
    """)
    assert output == "one"


def test_user_s_mount_on_a_renamed_host_without_local_state_does_not_go_back(
        cluster, node):  # noqa: F811
    move_tag_to_new_revision(cluster)
    job = (f"{USER} zenith exec {cluster.origin.url} --trust root.pub --tag stable --at /mnt/sw "
           f"--cache /tmp/cache -- {READ}")
    assert node.run(f"mount -t tmpfs tmpfs /tmp; {job}") == "second release"
    cluster.run_publisher_command("tag", "stable", 1, "--move-back")
    script = f"hostname renamed; rm -r /tmp/cache; mount -t tmpfs tmpfs /var/tmp; {job}"
    assert "would go back to 1" in run_script(node, script)
