"""In a WAN outage, one proxy's corrupt copy of a block must not destroy the good copy of its
sibling. Promises: docs/failures.md ("A read succeeds as long as some source, which is a proxy or a
replica, can deliver its data"), integrity ("Bad data is fetched again"), (two proxies keep each
pack, and ranges are treated like packs).

Two workers run a job with a profile, so two sibling proxies each hold the traced ranges of a pack.
The replica becomes unreachable, and one byte decays on the disk of the proxy that workers ask
first. Expected: a new worker reads all traced files. `control` gives the proxies --whole-packs,
with the same two faults."""
import os
import subprocess
import time

from _site import (
    IS_CONTROL,
    create_proxies,
    generate_files,
    get_metric,
    list_copies,
    list_proxy_options,
    time_read,
)
from cluster_harness import ZENITH, Mount, Relay, run_scenario, wait_until

TRACED_NAMES = ["file002", "file009"]


def corrupt_byte(directory, content):
    """Invert one byte of content in the cache, and keep the file's mtime, as decay does."""
    for path in (directory / name for name in list_copies(directory, content[:64])):
        attributes, data = path.stat(), path.read_bytes()
        with open(path, "r+b") as file:
            offset = data.find(content[:64])
            while offset >= 0:
                os.pwrite(file.fileno(), bytes([content[100] ^ 255]), offset + 100)
                offset = data.find(content[:64], offset + 1)
        os.utime(path, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))


def read_corrupt_range_in_outage(cluster):
    def start_mount(name, *options):
        return Mount(
            cluster,
            name,
            [relay.url],
            [*list_proxy_options(proxies), "--no-trace-reports", "--timeout", "5s", *options],
        ).start()

    cluster.start_servers(1)
    files, launcher = (
        generate_files(16, 100_000),
        b"#!/bin/sh\n#" + os.urandom(20_000).hex().encode() + b'\nsleep 1; cat "$@" > /dev/null\n',
    )
    profile = f"zenith-profile 1\n0 {len(launcher)} {len(launcher)} bin/start\n" + "".join(
        f"0 100000 100000 lib/{name}\n" for name in TRACED_NAMES
    )
    cluster.publish_tree(
        "/app", {f"lib/{name}": content for name, content in files.items()}, "--no-start-packs"
    )
    source = cluster.write_tree({"bin/start": launcher, ".zenith-profiles/job": profile})
    (source / "bin/start").chmod(0o755)
    cluster.publish_directory("/app", source, "--overlay", "--no-start-packs")
    relay = Relay(cluster.replicas[0].port)
    proxies = [
        proxy.start()
        for proxy in create_proxies(cluster, 2, [relay.url], ["--whole-packs"] * IS_CONTROL)
    ]
    time.sleep(1)
    for name in ("worker0", "worker1"):
        mount = start_mount(name)
        subprocess.run(
            [
                ZENITH,
                "run",
                mount.path,
                "--",
                mount.path / "app/bin/start",
                *(mount.path / "app/lib" / name for name in TRACED_NAMES),
            ],
            check=True,
        )
        mount.stop()
    assert wait_until(
        lambda: all(
            list_copies(proxy.directory, files[name][:64])
            for proxy in proxies
            for name in TRACED_NAMES
        )
    ), "no two copies"
    assert IS_CONTROL or not list_copies(
        proxies[0].directory, files["file014"][:64]
    ), "the proxies hold the whole pack"
    mounts = [start_mount(name, "--no-prefetch") for name in ("worker2", "worker3")]
    for mount in mounts:
        (mount.path / "app/lib/file000").stat()
    owner = max(proxies, key=lambda proxy: get_metric(proxy, "zenith_proxy_upstream_bytes_total"))
    relay.is_partitioned = True
    corrupt_byte(owner.directory, files[TRACED_NAMES[0]])
    results = [
        time_read(mount.path / "app/lib" / name, files[name])
        for mount, name in zip(mounts, TRACED_NAMES)
    ]
    for description, (error, seconds) in zip(
        ("the file with one corrupt copy", "another worker, a file with two good copies"), results
    ):
        print(f"{description}: {error or 'correct'} after {seconds:.1f} s")
    print(
        "packs that each proxy has rejected:",
        [int(get_metric(proxy, "zenith_proxy_rejected_packs_total")) for proxy in proxies],
    )
    return "failed reads", sum(error is not None for error, _ in results)


run_scenario(read_corrupt_range_in_outage)
