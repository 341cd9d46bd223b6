"""A worker whose tag was moved back starts no batch job, but lets running ones go on."""

from harness import wait_until
from harness.processes import TIMEOUT_SECONDS
from test_slurm import READ, nodes, start_allocation  # noqa: F401


def follow_tag(*workers):
    for worker in workers:
        worker.run("zenith reload /mnt/sw --set tag=stable")


def withdraw_new_revision(cluster, *workers):
    revision = cluster.publish({"file": "bad"}, "/app", "--tag", "stable", "--move-tag")["revision"]
    for worker in workers:
        worker.wait_for_revision(revision)
    cluster.run_publisher_command("tag", "stable", 1, "--force")
    for worker in workers:
        wait_until(lambda: "never goes back" in worker.run("zenith pins 2>&1 || :"))


def test_batch_job_is_refused_on_a_withdrawn_revision(cluster, start_worker_node):
    node = start_worker_node()
    follow_tag(node)
    withdraw_new_revision(cluster, node)
    node.run("zenith run --all -- true", expected_exit_code=1)


def test_running_allocation_starts_further_steps(cluster, nodes):  # noqa: F811
    login, *workers = nodes
    follow_tag(*workers)
    job = start_allocation(login, "-N2", f"srun {READ}; wait_for_publish; srun {READ}")
    withdraw_new_revision(cluster, *workers)
    (login.shared_directory / "published").touch()
    assert job.communicate(timeout=TIMEOUT_SECONDS)[0].split() == ["one"] * 4
    assert login.run("sinfo --noheader --states drain --format %N") == ""
