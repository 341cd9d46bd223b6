"""Two Slurm nodes mount one store. The operator exports the tag `production`, and later the newest
revision, with no publish between the two. The first node has checked the store's index since, and a
job starts on both nodes. Expected (docs/batch-jobs.md: "if a node lacks the revision of the job's
first node, its reads wait"): both tasks read the exported file. With the argument `control`, the
second node has checked the index too. Needs Slurm and munge."""
import time

from _worker_nodes import IS_CONTROL, start_slurm
from cluster_harness import run_scenario, run_zenith


def check_tasks(cluster):
    def export_store(*options):
        run_zenith(
            "export",
            cluster.origin.url,
            "app",
            "--trust",
            cluster.keys / "root.pub",
            "--format",
            "store",
            "--output",
            login.shared_directory / "store",
            *options,
            check=True
        )

    cluster.start_servers(0)
    cluster.publish_tree("/app", {"file": "old\n"}, "--tag", "production")
    cluster.publish_tree("/app", {"file": "new\n"})
    login, first, second = start_slurm(cluster)
    export_store("--tag", "production")
    mount_script = (
        "mkdir -p /mnt/sw; TMPDIR=/run XDG_STATE_HOME=/run/state "
        "zenith mount file:///mnt/shared/store /mnt/sw --trust /mnt/shared/root.pub"
    )
    first.run_script(mount_script)
    time.sleep(7)  # The nodes check the index every 10 s, at different times.
    second.run_script(mount_script)
    export_store()
    for node in (first, second) if IS_CONTROL else (first,):
        node.wait_for_revision(2)
    login.write_job("job", "srun --nodes 2 cat /mnt/sw/app/file")
    login.run_script("$AS_USER sbatch --wait --nodes 2 --output output ./job", is_required=False)
    lines = (login.shared_directory / "output").read_text().splitlines()
    print("output of the job:", lines)
    assert "new" in lines, "the first node's task did not run"
    return "tasks that could not read the job's revision", 2 - lines.count("new")


run_scenario(check_tasks)
