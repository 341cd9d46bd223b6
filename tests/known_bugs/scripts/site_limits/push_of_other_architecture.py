"""A site runs only app/aarch64. Expected: its proxy does not push app/x86_64, also after
`zenith profile list` on one of its mounts. With `control`, that command does not run again."""
import os
import sys
import time

from cluster_harness import Mount, Server, run_scenario, run_zenith, wait_until

IS_CONTROL = sys.argv[1:] == ["control"]


def publish_build(cluster, architecture):
    names = ["bin/app", *(f"lib/lib{index}.so" for index in range(8))]
    source = cluster.write_tree({name: os.urandom(1 << 20) for name in names})
    (source / "bin/app").chmod(0o755)
    cluster.publish_directory(f"app/{architecture}", source)


def check_push(cluster):
    os.environ["XDG_STATE_HOME"] = str(cluster.root)
    cluster.start_servers(0)
    proxy = Server(cluster, "proxy", "proxy", ["--allow", cluster.origin.url]).start()
    publish_build(cluster, "aarch64")
    mount = Mount(cluster, "worker", [cluster.origin.url], ["--proxy", proxy.url]).start()
    job = f"cat {mount.path}/app/aarch64/*/* >/dev/null"
    run_zenith("run", mount.path, "--", "sh", "-c", job, check=True)
    assert wait_until(
        lambda: "/app/aarch64" in run_zenith("profile", "list", mount.path).stdout, 60
    )
    publish_build(cluster, "x86_64")
    time.sleep(15)
    if not IS_CONTROL:
        run_zenith("profile", "list", mount.path, check=True)
    time.sleep(2)
    return "pushed bytes of /app/x86_64", sum(
        push["cached_bytes"]
        for push in proxy.get_status()["prefetch"]
        if push["release"] == "/app/x86_64"
    )


run_scenario(check_push)
