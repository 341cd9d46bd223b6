"""An ordinary user's `zenith exec --at PATH`, in two cases: PATH has a FUSE mount whose daemon is
dead, such as the site's broken client; and PATH is absent, beside root's FUSE mount without
allow_other. Expected (docs/pilots.md: "a directory, perhaps with a mount" is covered; otherwise the
ancestor is copied): both jobs read the repository. With the argument `control`, both mounts are of
tmpfs."""
import ctypes
import os
import subprocess

from _common import IS_CONTROL, MountCleaner, prepare_user, start_cluster
from cluster_harness import run_scenario


def mount_file_system(cluster, path, extra_options):
    path.mkdir(parents=True)
    device = os.open("/dev/fuse", os.O_RDWR)
    kind, options = (
        ("tmpfs", "")
        if IS_CONTROL
        else ("fuse", f"fd={device},rootmode=40000,user_id=0,group_id=0{extra_options}")
    )
    assert ctypes.CDLL(None).mount(b"other", bytes(path), kind.encode(), 0, options.encode()) == 0
    os.close(device)
    cluster.nodes.append(MountCleaner([path]))


def check_jobs(cluster):
    start_cluster(cluster)
    prepare_user(cluster)
    cluster.publish_tree("app", {"file": "text"})
    mount_file_system(cluster, cluster.root / "first/sw", ",allow_other")
    mount_file_system(cluster, cluster.root / "second/backup", "")
    failure_count = 0
    for path in (cluster.root / "first/sw", cluster.root / "second/sw"):
        result = subprocess.run(
            [
                *cluster.as_user,
                cluster.user_zenith,
                "exec",
                cluster.url,
                *cluster.user_trust,
                "--at",
                path,
                "--",
                "cat",
                path / "app/file",
            ],
            cwd="/",
            capture_output=True,
            text=True,
            timeout=60,
        )
        print(f"exit code {result.returncode}: {result.stdout}{result.stderr.strip()}")
        failure_count += result.stdout != "text"
    return "jobs of 2 that did not start", failure_count


run_scenario(check_jobs)
