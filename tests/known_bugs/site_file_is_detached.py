"""A publish does not silently detach a file that the site has mounted over a published one
(docs/workers.md, N207). Default: the catalog of that file has left the cache (reload, then other
reads fill it). `replace`: rm, then publish again. `symlink`: the file becomes a link. `control`:
the file only changes."""
import os
import subprocess
import sys
import time

from cluster_harness import (
    Mount,
    read_text,
    run_scenario,
    run_setup_change,
    run_zenith,
    wait_until,
)

IS_CONTROL = "control" in sys.argv[1:]


def check_site_file(cluster):
    cluster.start_servers(0)

    def make_release(text):
        return {
            "etc/site.conf": text,
            **{f"lib{index % 60}/file{index}": "" for index in range(6000)},
        }

    cluster.publish_tree("app", make_release("default 1"))
    cluster.publish_tree("data", {f"file{index}": os.urandom(4 << 20) for index in range(40)})
    mount = Mount(cluster, "worker", [cluster.origin.url], ["--cache-size", "64M"]).start()
    path, local = mount.path / "app/etc/site.conf", cluster.root / "local.conf"
    local.write_text("local")
    subprocess.run(["mount", "--bind", local, path], check=True)
    source = cluster.write_tree(make_release("default 2"))
    if "replace" in sys.argv:
        revision = mount.get_revision()
        run_setup_change("rm", cluster.origin.url, "app", *cluster.publisher_key)
        wait_until(lambda: mount.get_revision() > revision, 5)
    elif "symlink" in sys.argv:
        (source / "etc/site.conf").rename(source / "etc/default.conf")
        (source / "etc/site.conf").symlink_to("default.conf")
    elif not IS_CONTROL:
        run_zenith("reload", mount.path, check=True)
        for file in (mount.path / "data").iterdir():
            file.read_bytes()
            time.sleep(0.05)
        time.sleep(2)
    assert "replace" in sys.argv or path.read_text() == "local"
    revision = cluster.publish_directory("app", source)
    wait_until(lambda: mount.get_revision() == revision, 5)
    results = [read_text(path), run_zenith("run", mount.path, "--", "cat", path).stdout]
    print(f"live tree and new job read {results}; problem: {mount.get_status().get('problem')!r}")
    return "readers without the site's file", sum(result != "local" for result in results)


run_scenario(check_site_file)
