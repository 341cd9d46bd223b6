"""The open bugs of mounts that follow a tag. Each test states the correct behaviour."""

from harness import run_zenith, wait_until
from harness.replication import EXIT_UNCONFIRMED, start_group
from harness.repositories import destroy_disk


def test_job_starts_if_a_tag_changes_again_after_the_loss_of_a_move_that_follows_a_withdrawal(
        cluster):
    (replica,) = start_group(cluster, 1)
    for content in "1234":
        cluster.publish({"file": content}, "app", "--tag=stable", "--move-tag")
    cluster.run_publisher_command("tag", "stable", 1, "--move-back")
    replica.stop()
    cluster.run_publisher_command("tag", "stable", 3, "--move-tag", "--confirm-timeout=1ms",
                                  expected_exit_code=EXIT_UNCONFIRMED)
    mount = cluster.start_mount("--tag=stable", sources=[cluster.origin, replica])
    assert mount.get_revision() == 3
    mount.stop()
    destroy_disk(cluster.origin)
    replica.start()
    cluster.origin.start()
    cluster.run_publisher_command("tag", "stable", 2, "--move-tag")
    mount.start()
    wait_until(lambda: mount.get_status()["problem"], "the adoption of the tag's move")
    job = run_zenith("run", mount.path, "--", "true", expected_exit_code=None)
    assert job.returncode == 0, job.stderr
