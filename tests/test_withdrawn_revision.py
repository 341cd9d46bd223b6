"""A worker whose tag was moved back starts no batch job, but lets running ones go on."""

from harness import wait_until


def test_batch_job_is_refused_on_a_withdrawn_revision_but_a_later_step_is_not(
        cluster, start_worker_node):
    node = start_worker_node()
    node.run("zenith reload /mnt/sw --set tag=stable")
    revision = cluster.publish({"file": "two"}, "/app", "--tag", "stable", "--move-tag")["revision"]
    node.wait_for_revision(revision)
    cluster.run_publisher_command("tag", "stable", 1, "--force")
    wait_until(lambda: "never goes back" in node.run("zenith pins 2>&1 || :"))
    node.run("zenith run --all -- true", expected_exit_code=1)
    assert f"/mnt/sw {revision}" in node.run("zenith pins --running-job")
