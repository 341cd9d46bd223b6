"""A CernVM-FS client's own attributes, such as user.fqrn, are dropped
(docs/links-and-attributes.md). The source is a `tar --xattrs` archive of a directory that has them,
as a CernVM-FS mount point does. With the argument `control`, the source is that directory."""
import os
import subprocess

from _common import (
    IS_CONTROL,
    list_user_attributes,
    print_result,
    run_change,
    start_mount,
    start_servers,
)
from cluster_harness import run_scenario


def check_attributes(cluster):
    start_servers(cluster)
    source, archive = cluster.write_tree({"tool": "x"}), cluster.root / "release.tar"
    for name, value in {
        "user.fqrn": "sw.example.org",
        "user.proxy": "http://proxy.example.org:3128",
        "user.revision": "4711",
    }.items():
        os.setxattr(source, name, value.encode())
    subprocess.run(["tar", "--xattrs", "-cf", archive, "-C", source, "."], check=True)
    result = run_change(
        cluster, "publish", source if IS_CONTROL else archive, "--path", "app", "-q"
    )
    print_result("publish", result)
    attributes = (
        list_user_attributes(start_mount(cluster).path / "app") if result.returncode == 0 else {}
    )
    print(f"/app has the attributes {attributes}, expected none")
    return "published attributes of the client", len(attributes)


run_scenario(check_attributes)
