"""Pinning beside a bind mount whose directory a switch has removed."""

from test_pinned_jobs import CALLERS, for_each_caller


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
