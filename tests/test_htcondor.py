"""Unchanged jobs of an ordinary user under HTCondor, on a worker that has the package."""

import os
import subprocess

import pytest

from harness import wait_until
from harness.processes import PROJECT_ROOT
from harness.worker_node import publish_during_job

# HTCondor reads this file after the package's.
LOCAL_CONFIGURATION = """
CONDOR_IDS = 1.1
CONDOR_HOST = 127.0.0.1
NETWORK_INTERFACE = 127.0.0.1
DAEMON_LIST = MASTER COLLECTOR NEGOTIATOR SCHEDD STARTD
LOCAL_DIR = /run
LOG = /mnt/shared/condor
SEC_DEFAULT_AUTHENTICATION_METHODS = FS
FS_LOCAL_DIR = /dev/shm
ALLOW_ADMINISTRATOR = *
ALLOW_DAEMON = *
ALLOW_NEGOTIATOR = *
ALLOW_WRITE = *
TRUST_UID_DOMAIN = true
BASE_CGROUP =
NUM_CPUS = 1
RUNBENCHMARKS = false
NEGOTIATOR_INTERVAL = 1
NEGOTIATOR_CYCLE_DELAY = 1
NEGOTIATOR_MIN_INTERVAL = 1
SCHEDD_MIN_INTERVAL = 1
UPDATE_INTERVAL = 1
DISABLE_SETUID = true
USER_JOB_WRAPPER = /mnt/shared/wrapper
"""


@pytest.fixture(scope="module")
def htcondor_root():
    if os.geteuid() != 0:
        pytest.skip("needs root")
    subprocess.check_call([PROJECT_ROOT / "scripts/unpack-htcondor"])
    return PROJECT_ROOT / "build/htcondor"


def test_jobs_keep_their_wrapper_and_are_pinned_unless_opted_out(htcondor_root, start_worker_node):
    node = start_worker_node(htcondor_root / "usr")
    (node.shared_directory / "condor_config.local").write_text(LOCAL_CONFIGURATION)
    node.write_script("wrapper", 'echo wrapped; exec "$@"')
    node.write_script("job", """
        wait_for_publish
        cat /mnt/sw/app/file; ls /mnt/sw/.zenith; id -Gn; echo $LD_LIBRARY_PATH
        zenith run /mnt/sw -- cat /mnt/sw/app/file
    """)
    node.run(f"""
        cp -r {htcondor_root}/etc/condor/* condor_config.local /etc/condor/
        install -d -o 1 -g 1 condor /run/{{run,lock,spool}}/condor /run/lib/condor/execute
        condor_master
    """)
    wait_until(lambda: node.run("condor_q >/dev/null 2>&1 && echo ready || true"))

    def submit_job():
        node.run(
            "rm -f job.log; $AS_USER condor_submit executable=job output=job.out log=job.log "
            "error=error.log environment=LD_LIBRARY_PATH=/mnt/sw/app /dev/null -queue 1"
        )

    def wait_for_output():
        return node.run("condor_wait job.log >/dev/null; cat job.out")

    submit_job()
    publish_during_job(node)
    assert wait_for_output() == "wrapped one revision batch physics /mnt/sw/app two"
    submit_job()
    assert wait_for_output() == "wrapped two revision batch physics /mnt/sw/app two"
    node.run("mkdir -p /etc/zenith; touch /etc/zenith/no-job-pinning")
    submit_job()
    assert wait_for_output() == "wrapped two revision revisions batch physics /mnt/sw/app two"
