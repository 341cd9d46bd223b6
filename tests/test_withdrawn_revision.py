"""A worker whose revision is withdrawn or voided starts no job, but continues running ones."""

import json
import shutil

from harness import run_zenith, wait_until
from harness.cluster import Server
from harness.processes import TIMEOUT_SECONDS
from test_origin_signatures import rotate_signing_key
from test_slurm import READ, nodes, start_allocation  # noqa: F401


def follow_tag(*workers):
    for worker in workers:
        worker.run("zenith reload /mnt/sw --set tag=stable")


def withdraw_new_revision(cluster, *workers):
    revision = cluster.publish({"file": "bad"}, "/app", "--tag", "stable", "--move-tag")["revision"]
    for worker in workers:
        worker.wait_for_revision(revision)
    cluster.run_publisher_command("tag", "stable", 1, "--move-back")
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


def test_allocation_on_a_genuine_revision_outlives_a_revocation(cluster, nodes):  # noqa: F811
    login, first, _ = nodes
    cluster.origin.stop()
    directory = shutil.copytree(cluster.origin.directory, cluster.directory / "copy")
    cluster.origin.start()
    copy = Server("origin", directory, ["--key", cluster.keys / "signing.key"])
    run_zenith(*copy.arguments, "--next-revision", 100000)
    job = start_allocation(login, "-N2", f"""
        srun {READ}; wait_for_publish; srun {READ}
        SLURM_ZENITH_PINS="$SLURM_JOB_ID /mnt/sw $(cat voided)" srun -N1 -w first {READ}
    """)
    genuine_origin, cluster.origin = cluster.origin, copy.start()
    try:
        revision = cluster.publish({"file": "voided"}, "/app")["revision"]
        first.run(f"zenith reload /mnt/sw --set url={genuine_origin.url},{copy.url}")
        first.wait_for_revision(revision)
    finally:
        cluster.origin = genuine_origin
        copy.stop()
    rotate_signing_key(cluster)
    wait_until(lambda: json.loads(first.run("zenith status /mnt/sw --json || :"))["voided"])
    login.run(f"echo {revision} >voided; touch published")
    assert job.communicate(timeout=TIMEOUT_SECONDS)[0].split() == ["one"] * 4
    assert "a key revocation has voided" in login.run("cat errors")
