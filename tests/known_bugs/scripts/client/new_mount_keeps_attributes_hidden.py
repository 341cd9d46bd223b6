"""After `zenith upgrade-format`, mounting again must make `user.*` attributes readable
(docs/links-and-attributes.md, step 4).

A program asked for an attribute under format version 1. A service with a private mount namespace
keeps a copy of the mount. After the upgrade, the worker unmounts and mounts again. Expected:
getxattr returns the published value. With the argument `control`, no such service runs."""
import os
import subprocess

from _common import IS_CONTROL, create_mount
from cluster_harness import Server, run_scenario, run_zenith, wait_until


def get_attribute(path):
    try:
        return os.getxattr(path, "user.checksum").decode()
    except OSError as error:
        return error.strerror


def check_attribute(cluster):
    os.environ["XDG_STATE_HOME"] = str(cluster.root / "state")
    cluster.origin = Server(cluster, "origin", "origin", ["--key", cluster.keys / "signing.key"])
    run_zenith(
        "init",
        cluster.origin.directory,
        "--name",
        "test",
        "--keys",
        cluster.keys,
        "--format-version",
        1,
        check=True,
    )
    assert wait_until(cluster.origin.start().is_healthy), "the origin did not become healthy"
    source = cluster.write_tree({"file": "content"})
    cluster.publish_directory("app", source)
    mount = create_mount(cluster, "worker")
    mount.command.remove("--foreground")
    subprocess.run(mount.command, check=True)
    get_attribute(mount.path / "app/file")
    if not IS_CONTROL:
        service = subprocess.Popen(
            ["unshare", "--mount", "sh", "-c", "echo; exec sleep 100"], stdout=subprocess.PIPE
        )
        service.stdout.readline()
    run_zenith("upgrade-format", cluster.origin.url, *cluster.publisher_key, "--yes", check=True)
    os.setxattr(source / "file", "user.checksum", b"1234")
    revision = cluster.publish_directory("app", source)
    assert wait_until(lambda: mount.get_revision() == revision), "the mount did not switch"
    subprocess.run(["umount", mount.path], check=True)
    subprocess.run(mount.command, check=True)
    value = get_attribute(mount.path / "app/file")
    print(f"listxattr: {os.listxattr(mount.path / 'app/file')}; getxattr: {value}")
    subprocess.run(["umount", mount.path], check=True)
    return "unreadable attributes", int(value != "1234")


run_scenario(check_attribute)
