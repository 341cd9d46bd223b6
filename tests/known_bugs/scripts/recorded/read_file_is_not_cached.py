"""Expected: a file that a mount has read whole is readable with every server down, also after
mounting again. The cache is nearly empty, so nothing is evicted.

The mount has no Zenith proxy. It reads app/v1/setup.sh. `zenith repack` compacts the release,
`zenith cp` copies it to app/v2, and the mount reads app/v2/setup.sh. Then the servers stop, and the
mount restarts. `control` omits the repack."""
import os
import time

from _standby_cluster import IS_CONTROL, isolate_state
from cluster_harness import Mount, read_text, run_scenario, run_setup_change, wait_until


def read_offline(cluster):
    isolate_state(cluster)
    cluster.start_servers(1, "5s")
    files = {
        name: os.urandom(5000).hex()
        for name in ("setup.sh", *(f"setup{index}.sh" for index in range(30)))
    }
    cluster.publish_tree(
        "app/v1", {**files, **{f"tests/data{index}": os.urandom(10_000) for index in range(120)}}
    )
    mount = Mount(cluster, "mount", [cluster.replicas[0].url], ["--timeout", "3s"]).start()
    assert read_text(mount.path / "app/v1/setup.sh") == files["setup.sh"]
    run_setup_change("rm", cluster.origin.url, "app/v1/tests", *cluster.publisher_key)
    if not IS_CONTROL:
        print(
            run_setup_change(
                "repack", cluster.origin.url, "app", *cluster.publisher_key, "--quiet"
            ).stdout.splitlines()[0]
        )
    run_setup_change("cp", cluster.origin.url, "app/v1", "app/v2", *cluster.publisher_key)
    assert wait_until(lambda: mount.get_revision() >= cluster.origin.get_revision())
    reader = os.popen(f"setsid cat {mount.path}/app/v2/setup.sh")  # Another job than the first.
    assert reader.read() == files["setup.sh"] and reader.close() is None
    time.sleep(3)  # For the cache writer.
    for node in (cluster.origin, *cluster.replicas):
        node.stop()
    mount.stop()
    mount.start()
    # In this order, because a read of v1 brings the block into memory again.
    results = {
        path: read_text(mount.path / path) for path in ("app/v2/setup.sh", "app/v1/setup.sh")
    }
    for path, text in results.items():
        print(f"offline, {path}: {'intact' if text == files['setup.sh'] else text}")
    return "files that were read and fail offline", sum(
        text != files["setup.sh"] for text in results.values()
    )


run_scenario(read_offline)
