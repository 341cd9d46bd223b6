"""The open bugs of job pinning. Each test states the correct behaviour."""

import os

import pytest

from test_automount_pinning import assert_entry_survives_restart
from test_htcondor import (  # noqa: F401
    PARALLEL_CONFIGURATION,
    node,
    run_parallel_job,
    run_transfer_jobs,
    start_htcondor,
)
from test_slurm import READ, THIRD_NODE, nodes  # noqa: F401

REASON = "listed in docs/known-issues.md"
pytestmark = pytest.mark.xfail(reason=REASON, strict=False)


@pytest.fixture
def autofs_node(start_worker_node):
    """Only the kernels of scripts/test-kernel are certain to have autofs."""
    if "ZENITH_IN_VIRTUAL_MACHINE" not in os.environ:
        pytest.xfail(REASON)
    return start_worker_node()


def test_job_receives_a_direct_entry_after_a_restart_of_autofs(autofs_node):
    assert_entry_survives_restart(autofs_node, "/-", "/mnt/data/etc")


@pytest.mark.parametrize("nodes", [THIRD_NODE], indirect=True, ids=["three_nodes"])
def test_batch_job_reads_a_repository_that_its_first_node_lacks(nodes):  # noqa: F811
    login, first, *_ = nodes
    first.mount_repository("/mnt/other")
    first.run("umount /mnt/sw")
    login.run(f"$AS_USER sbatch --wait -N3 -o job.out --wrap 'srun -N1 -w second {READ}; true'")
    assert login.run("cat job.out") == "one"


def test_step_that_srun_refuses_releases_its_resources(nodes):  # noqa: F811
    login, first, _ = nodes
    first.run("mount --bind /bin/false /usr/bin/zenith")
    login.write_script("job", "srun true 2>errors; squeue --steps --noheader --format %j")
    assert "true" not in login.run("$AS_USER salloc --quiet -N2 ./job")


def test_htcondor_job_is_pinned_with_a_later_startd_starter(node):  # noqa: F811
    node.write_script("job", "ls /mnt/sw/.zenith")
    start_htcondor(node, "STARTD.STARTER = /usr/sbin/condor_starter\n")
    node.run("$AS_USER condor_submit executable=job output=job.out log=job.log /dev/null -queue 1")
    assert node.run("condor_wait job.log >/dev/null; cat job.out") == "wrapped revision"


def test_htcondor_job_gets_no_file_that_a_later_revision_has_added(node):  # noqa: F811
    node.cluster.publish({"file": "one\n", "site": None, "added": "added\n"}, "/app")
    jobs = {"content": "transfer_input_files=/mnt/sw/app/\narguments=added"}
    output = run_transfer_jobs(node, jobs, starter_revision=1)["content"]
    assert output != "wrapped added"


def test_post_command_of_a_parallel_job_reads_the_revision_of_node_0(node):  # noqa: F811
    node.write_script("job", "true")
    node.write_script("post", "cat /mnt/sw/app/file >>/mnt/shared/post.out")
    # As on a submit node without the package.
    settings = PARALLEL_CONFIGURATION + "SUBMIT_REQUIREMENT_NAMES =\n"
    run_parallel_job(node, '+PostCmd="/mnt/shared/post"\nmachine_count=2\nqueue', settings)
    assert node.run("cat post.out") in ("one one", "two two")


def test_htcondor_job_with_an_own_directory_gets_no_file_of_another_revision(node):  # noqa: F811
    node.run("mkdir own; touch own/other")
    jobs = {"own": "transfer_input_files=/mnt/sw/release/data/file, own/\narguments=file"}
    assert "new" not in run_transfer_jobs(node, jobs, starter_revision=2)["own"].split()
