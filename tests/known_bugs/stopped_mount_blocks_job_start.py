"""Expected: a batch job that reads no repository starts within 20 s, although the processes of a
mount are stopped. The argument `control` leaves them running."""
import subprocess

from _worker_nodes import IS_CONTROL, Node
from cluster_harness import run_scenario


def run_job(cluster):
    cluster.start_servers(0)
    cluster.publish_tree("/app", {"file": "old\n"})
    node = Node(cluster)
    node.mount_repository()
    command = "zenith run --all -- echo started"
    assert node.run_script(command) == "started"
    pids = " ".join(node.run_script("pgrep zenith").split())  # The node has its own PID namespace.
    if not IS_CONTROL:
        node.run_script(f"kill -STOP {pids}")
    job = node.start_script(command)
    try:
        job.wait(20)
    except subprocess.TimeoutExpired:
        pass
    is_blocked = job.poll() is None
    node.run_script(f"kill -CONT {pids}")
    assert job.communicate(timeout=60)[0].strip() == "started"
    return "jobs that waited for a mount that they do not read", int(is_blocked)


run_scenario(run_job)
