"""The open bugs of job pinning. Each test states the correct behaviour."""

import os

import pytest

from harness import wait_until
from test_automount_pinning import assert_entry_survives_restart
from test_htcondor import (  # noqa: F401
    node,
    start_htcondor,
)
from test_slurm import READ, THIRD_NODE, nodes  # noqa: F401

REASON = "listed in docs/known-issues.md"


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


def test_htcondor_job_is_pinned_if_the_local_configuration_is_a_command(node):  # noqa: F811
    node.write_script("job", "ls /mnt/sw/.zenith")
    node.run("echo 'LOCAL_CONFIG_FILE = /bin/cat /etc/condor/condor_config.local |' "
             ">>/etc/condor/condor_config")
    start_htcondor(node, "STARTD.STARTER = /usr/sbin/condor_starter\n")
    node.run("$AS_USER condor_submit executable=job output=job.out log=job.log /dev/null -queue 1")
    assert node.run("condor_wait job.log >/dev/null; cat job.out") == "wrapped revision"


def test_htcondor_job_gets_no_file_that_its_revision_has_removed(node):  # noqa: F811
    def publish_files(files):
        tree = {"file": "one\n", "site": None, **files}
        node.wait_for_revision(node.cluster.publish(tree, "app")["revision"])

    publish_files({"removed": "old\n"})
    node.write_script("job", "cat removed")
    start_htcondor(node)
    node.run("$AS_USER condor_submit -spool executable=job output=job.out requirements=Absent "
             "should_transfer_files=yes transfer_input_files=/mnt/sw/app/ /dev/null -queue 1")
    publish_files({})
    node.run("$AS_USER condor_qedit 1 Requirements true")
    wait_until(lambda: node.run("condor_q -allusers -autoformat JobStatus") == "4")
    node.run("$AS_USER condor_transfer_data -all")
    assert node.run("cat job.out") != "wrapped old"


@pytest.mark.parametrize("main_setting, later_setting", [
    ("LOCAL_CONFIG_FILE = $(LATER)", "LATER = /bin/true |"),
    ("", "if $(START)\nendif"),
], ids=["macro", "condition"])
def test_startd_reads_a_later_configuration_file(node, main_setting, later_setting):  # noqa: F811
    node.run(f"""
        touch /etc/condor/condor_config.local
        echo '{main_setting}' >>/etc/condor/condor_config
        echo '{later_setting}' >/etc/condor/config.d/99-zz
        CONDOR_IDS=1.1 condor_config_val -subsystem STARTD START
    """)
