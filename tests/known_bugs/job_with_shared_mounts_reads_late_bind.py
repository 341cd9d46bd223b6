"""Expected: a job never reads the live tree through a bind mount that follows its start. The job
has --share-mounts, as under HTCondor with STARTD_ENFORCE_DISK_LIMITS. The argument `control` leaves
that option out."""

from _worker_nodes import IS_CONTROL, Node
from cluster_harness import run_scenario


def run_job(cluster):
    cluster.start_servers(0)
    cluster.publish_tree("/app", {"file": "old\n"})
    node = Node(cluster)
    node.mount_repository()
    node.write_job("job", "wait_at publish; cat /mnt/sw/app/file /run/app/file")
    job = node.start_script(f"zenith run --all {'' if IS_CONTROL else '--share-mounts'} -- ./job")
    node.wait_for_job("publish")
    node.wait_for_revision(cluster.publish_tree("/app", {"file": "new\n"}))
    node.run_script("mkdir /run/app; mount --bind /mnt/sw/app /run/app")
    node.resume_job("publish")
    lines = job.communicate(timeout=60)[0].splitlines()
    assert lines[0] == "old", lines
    return "reads of a pinned job outside its revision", lines.count("new")


run_scenario(run_job)
