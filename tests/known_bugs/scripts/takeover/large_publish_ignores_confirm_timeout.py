"""A publish that too few replicas confirm must end, with exit code 3, after --confirm-timeout. One
of three replicas is down, and the disk of another hangs. The publish has 3 MB, and
--confirm-timeout is 3 s. With `control`, it has 1 MB. Needs loop devices and e2fsprogs."""
import os
import subprocess

from _standby import IS_CONTROL, describe_result, start_group
from cluster_harness import run_scenario, run_zenith

TIMEOUT_SECONDS = 75


def check_publish_ends(cluster):
    image_path, directory = cluster.root / "replica.img", cluster.root / "replica1"
    subprocess.run(
        ["mkfs.ext4", "-q", "-I", "256", image_path, "64M"], check=True, stdout=subprocess.DEVNULL
    )
    directory.mkdir()
    subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)
    start_group(cluster, has_standby=False)
    cluster.publish_tree("first", {"file": "one"})
    source = cluster.write_tree({"file": os.urandom(1_000_000 if IS_CONTROL else 3_000_000)})
    cluster.replicas[0].stop()
    subprocess.run(["fsfreeze", "--freeze", directory], check=True)
    try:
        result = run_zenith(
            "publish",
            cluster.origin.url,
            source,
            "--path",
            "second",
            *cluster.publisher_key,
            "--quiet",
            "--confirm-timeout",
            "3s",
            "--retry-timeout",
            "3s",
            timeout=TIMEOUT_SECONDS,
        )
        print(describe_result(result))
        return "hung publishes", 0
    except subprocess.TimeoutExpired:
        print(
            f"the publish still runs after {TIMEOUT_SECONDS} s; the origin is at revision"
            f" {cluster.origin.get_revision()}"
        )
        return "hung publishes", 1
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", directory], check=True)


run_scenario(check_publish_ends)
