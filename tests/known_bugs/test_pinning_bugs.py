"""The open bugs of job pinning. Each test states the correct behaviour."""

import os

import pytest

from test_automount_maps import start_automounter
from test_automount_pinning import assert_entry_survives_restart
from test_pinned_jobs import CALLERS, publish_file, start_job
from test_slurm import READ, THIRD_NODE, nodes  # noqa: F401

REASON = "a known issue of README.md"
pytestmark = pytest.mark.xfail(reason=REASON, strict=False)


@pytest.fixture
def autofs_node(start_worker_node):
    """Only the kernels of scripts/test-kernel are certain to have autofs."""
    if "ZENITH_IN_VIRTUAL_MACHINE" not in os.environ:
        pytest.xfail(REASON)
    return start_worker_node()


def test_bind_entry_of_a_program_map_is_pinned(autofs_node):
    start_automounter(autofs_node, ["/mnt/program /etc/auto.program"],
                      {"auto.program": "#!/bin/sh\necho :/mnt/sw/app"})
    with start_job(autofs_node, "", "--all") as job:
        publish_file(autofs_node, "two")
        assert job.run("cat /mnt/program/app/file") != "two"


def test_job_receives_a_direct_entry_after_a_restart_of_autofs(autofs_node):
    assert_entry_survives_restart(autofs_node, "/-", "/mnt/data/etc")


def test_late_bind_mount_in_a_shared_directory_is_pinned(start_worker_node):
    worker = start_worker_node()
    worker.run("mkdir -p /run/execute/app")
    with start_job(worker, "", "--all --share-mounts /run/execute") as job:
        publish_file(worker, "two")
        worker.run("mount --bind /mnt/sw/app /run/execute/app")
        assert job.run("cat /run/execute/app/file") != "two"


def test_job_without_a_namespace_does_not_read_a_later_mount(start_worker_node):
    worker = start_worker_node()
    # The kernel refuses user namespaces inside a chroot.
    worker.run("umount /mnt/sw; mkdir /run/root; mount --rbind --make-rslave / /run/root")
    with start_job(worker, f"chroot /run/root {CALLERS['user_namespace']}", "--all") as job:
        worker.mount_repository()
        before = job.run(READ)
        publish_file(worker, "two")
        assert job.run(READ) == before


def test_user_s_job_is_refused_beside_a_fuse_overlay_of_a_relative_path(start_worker_node):
    start_worker_node().run("""
        mkdir /run/site /mnt/app; cd /mnt/sw
        fuse-overlayfs -o lowerdir=/run/site:app /mnt/app >/dev/null 2>&1
        $AS_USER zenith run --all -- cat /mnt/app/file
    """, expected_exit_code=1)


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


def test_job_is_refused_beside_a_live_overlay_with_a_hung_layer(start_worker_node):
    start_worker_node().run("""
        mkdir -m 700 /run/private; cd /run/private; mkdir hung export /mnt/app
        fuse-overlayfs -o lowerdir=$PWD/export $PWD/hung >/dev/null 2>&1
        cd /mnt/sw; mount -t overlay overlay /mnt/app -o lowerdir=/run/private/hung:app; cd /
        pid=$(pidof fuse-overlayfs); trap "kill -CONT $pid" EXIT; kill -STOP $pid
        until grep -q '^State:.T' /proc/$pid/status; do sleep 0.05; done
        zenith run --all --timeout 30s -- true
    """, expected_exit_code=1)
