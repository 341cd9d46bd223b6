"""Pinning beside a bind mount whose directory a switch removes."""

import pytest

from test_pinned_jobs import CALLERS, for_each_caller, publish_file, start_job


@for_each_caller
def test_bind_mount_of_a_removed_directory_is_replaced_only_for_the_job(start_worker_node, caller):
    node = start_worker_node()
    node.wait_for_revision(node.cluster.publish({"file": "old"}, "/nightly")["revision"])
    node.run("mkdir /mnt/nightly; mount --bind /mnt/sw/nightly /mnt/nightly")
    node.cluster.run_publisher_command("rm", "/nightly")
    node.wait_for_revision(3)
    command = f"{caller} zenith run /mnt/sw --revision 2 -- cat /mnt/nightly/file"
    if caller == CALLERS["user_namespace"]:  # It cannot detach an inherited mount.
        assert "unmount it" in node.run(command, expected_exit_code=1)
    else:
        assert node.run(command) == "old"
    assert node.run("grep -c ' /mnt/nightly ' /proc/self/mountinfo") == "1"


@pytest.mark.parametrize("caller", ["root", "launcher"])
def test_running_job_keeps_a_bound_directory_that_a_switch_removes(start_worker_node, caller):
    node = start_worker_node()
    revision = node.cluster.publish({"lib/file": "old\n", "lib/site": None}, "/nightly")["revision"]
    node.wait_for_revision(revision)
    node.run("""
        cd /mnt; mkdir single double
        for path in single double double sw/app/site; do
          mount --bind sw/nightly/lib $path; mount --make-private $path
        done
        mount -t tmpfs tmpfs single/site; echo local >single/site/file
    """)
    read = "cd /mnt; cat single/file double/file sw/app/site/file"
    host_mounts = node.run("cut -d ' ' -f 1,5 /proc/self/mountinfo")
    with start_job(node, CALLERS[caller]) as job:
        assert node.run("cut -d ' ' -f 1,5 /proc/self/mountinfo") == host_mounts
        node.cluster.run_publisher_command("rm", "/nightly")
        node.wait_for_revision(revision + 1)
        assert job.run(f"{read} single/site/file") == "old old old local"
        node.cluster.publish({"lib/file": "new\n"}, "/nightly")
        publish_file(node, "two")
        assert job.run(read) == "old old old"
        assert job.run(f"zenith run /mnt/sw -- sh -c '{read}'") == "new new new"


def test_user_namespace_beside_a_bound_directory_needs_a_pinned_caller(start_worker_node):
    node, caller = start_worker_node(), CALLERS["user_namespace"]
    node.wait_for_revision(node.cluster.publish({"file": "old\n"}, "/nightly")["revision"])
    node.run("mkdir /mnt/nightly; mount --bind /mnt/sw/nightly /mnt/nightly")
    assert "unmount it" in node.run(f"{caller} zenith run /mnt/sw -- true", expected_exit_code=1)
    with start_job(node, f"zenith run /mnt/sw -- {caller}") as job:
        node.cluster.run_publisher_command("rm", "/nightly")
        node.wait_for_revision(3)
        node.wait_for_revision(node.cluster.publish({"file": "new\n"}, "/nightly")["revision"])
        assert job.run("cat /mnt/nightly/file") == "old"
