"""A manual mount moves only during `zenith switch`, also when its worker dies around the reply."""

import os
import signal
import subprocess
import time

import pytest

from harness import ZENITH_BINARY, wait_until

ROUND_COUNT = 5
# A correct mount never moves here, so a slow machine cannot fail the test.
OBSERVATION_S = 0.3


@pytest.mark.real_time
def test_successor_of_a_killed_worker_does_not_repeat_an_answered_switch(cluster):
    if subprocess.run(["chrt", "--fifo", "1", "true"], capture_output=True).returncode != 0:
        pytest.skip("real-time scheduling is not permitted")
    cluster.start_origin()
    mount = cluster.start_mount("--switch", "manual")
    for index in range(ROUND_COUNT):
        revision = cluster.publish({"file": f"switched {index}"}, "release")["revision"]
        status = mount.get_status()
        # On one core, the real-time command preempts the worker as soon as that has replied.
        core = {max(os.sched_getaffinity(0))}
        for thread in os.listdir(f"/proc/{status['worker_pid']}/task"):
            os.sched_setaffinity(int(thread), core)
            os.sched_setscheduler(int(thread), os.SCHED_IDLE, os.sched_param(0))
        os.kill(status["supervisor_pid"], signal.SIGSTOP)
        subprocess.run(["taskset", "-c", str(*core), "chrt", "--fifo", "1", "sh", "-c",
                        '"$0" switch "$1" && kill -9 "$2"',
                        ZENITH_BINARY, mount.path, str(status["worker_pid"])], check=True)
        newer = cluster.publish({"file": f"adopted {index}"}, "release")["revision"]
        os.kill(status["supervisor_pid"], signal.SIGCONT)
        wait_until(lambda: mount.get_status()["adopted_revision"] == newer, f"revision {newer}")
        time.sleep(OBSERVATION_S)
        assert mount.get_revision() == revision, index
