"""A server with --standby must yield to any other origin (docs/standby.md), and publishing must
continue. The standby's first disk is a snapshot of the running origin's block device. With
`control`, it is a copy of the files. Needs loop devices and e2fsprogs."""
import shutil
import subprocess
import time

from _standby import IS_CONTROL, GroupServer, start_group
from cluster_harness import run_scenario


def mount_image(image_path, directory):
    directory.mkdir()
    subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)


def check_seeded_standby(cluster):
    image_path, snapshot_path = cluster.root / "origin.img", cluster.root / "snapshot.img"
    subprocess.run(
        ["mkfs.ext4", "-q", "-I", "256", image_path, "64M"], check=True, stdout=subprocess.DEVNULL
    )
    mount_image(image_path, cluster.root / "origin")
    (cluster.root / "origin/lost+found").rmdir()
    start_group(cluster, has_standby=False)
    origin = cluster.origin
    cluster.publish_tree("first", {"file": "one"})
    standby = GroupServer(
        cluster, "origin", "standby", [*origin.options, "--standby", "--upstream", origin.url]
    )
    subprocess.run(["fsfreeze", "--freeze", origin.directory], check=True)
    try:
        if IS_CONTROL:
            subprocess.run(
                ["cp", "-a", "--no-preserve=xattr", origin.directory, standby.directory], check=True
            )
        else:
            shutil.copy(image_path, snapshot_path)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", origin.directory], check=True)
    if not IS_CONTROL:
        mount_image(snapshot_path, standby.directory)
    cluster.publish_tree("second", {"file": "two"})

    standby.start(is_required=False)
    time.sleep(15)  # Five times the takeover timeout.
    for server in (origin, standby):
        status = server.get_status()
        print(f"{server.name}: role {status.get('role')}, problem {status.get('problem')!r}")
    is_confirmed = cluster.try_publish(
        "third", {"file": "three"}, "--confirm-timeout", "20s", url=f"{origin.url},{standby.url}"
    )
    print("the replicas serve", [replica.get_revision() for replica in cluster.replicas])
    return "unconfirmed publishes", int(not is_confirmed)


run_scenario(check_seeded_standby)
