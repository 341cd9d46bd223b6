"""A mount shows the attributes of a published file (format version 2). A job from before a purge
loads the redacted catalog, and the same tree is then published again, as after a mistaken purge.
With the argument `control`, the job reads nothing."""
import os
import subprocess

from _common import IS_CONTROL, require_change, start_mount, start_servers
from cluster_harness import ZENITH, run_scenario, wait_until


def publish_again(cluster):
    start_servers(cluster, format_version=2)
    source = cluster.write_tree({"data/file": os.urandom(3000)})
    os.setxattr(source / "data/file", "user.checksum", b"value")
    for index in range(5000):  # Gives the directory catalogs of its own.
        (source / f"data/link{index}").symlink_to(os.urandom(20).hex())
    cluster.publish_directory("app", source)
    mount = start_mount(cluster, options=["--no-prefetch", "--timeout", "3s"])
    script = "echo started; read line"
    if not IS_CONTROL:
        script += f"; ls {mount.path}/app/data >/dev/null"
    job = subprocess.Popen([ZENITH, "run", mount.path, "--", "sh", "-c", script], text=True,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert job.stdout.readline() == "started\n"
    require_change(cluster, "purge", "app/data/file")
    job.communicate("\n")
    assert job.returncode == 0
    cluster.publish_directory("app", source)
    revision = cluster.origin.get_revision()
    assert wait_until(lambda: mount.get_revision() >= revision)
    names = os.listxattr(mount.path / "app/data/file")
    print("attributes:", names)
    return "files without their attributes", int(names != ["user.checksum"])


run_scenario(publish_again)
