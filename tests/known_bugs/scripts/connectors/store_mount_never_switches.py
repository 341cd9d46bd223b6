"""A store has `nightly/latest`, as in docs/exports.md, and a program reads a file through it on a
mount. One publish then adds the next build, moves the symlink and changes the previous build, and
the export runs again. Expected (a mount "follows later exports" and checks every 10 s; it stays
healthy; freshness): within 40 s the live tree shows the new revision. With the argument `control`,
the previous build stays unchanged."""
import os

from _common import IS_CONTROL, StoreMount, require_export, start_cluster
from cluster_harness import read_text, run_scenario, run_zenith, wait_until


def make_build(cluster, name, version):
    files = {f"lib/module{index}.py": os.urandom(40) for index in range(3000)}
    return cluster.write_tree({**files, "lib/version": f"{name} {version}"})


def check_live_tree(cluster):
    start_cluster(cluster)
    store = cluster.root / "store"
    cluster.publish_directory(
        "nightly/Mon", make_build(cluster, "Mon", 1), "--symlink", "nightly/latest=Mon"
    )
    require_export(cluster, "store", store, "nightly/latest")
    mount = StoreMount(cluster, "mount", store).start()
    assert read_text(mount.path / "nightly/latest/lib/version") == "Mon 1"
    change = [] if IS_CONTROL else ["--add", f"nightly/Mon={make_build(cluster, 'Mon', 2)}"]
    revision = cluster.publish_directory(
        "nightly/Tue", make_build(cluster, "Tue", 1), "--symlink", "nightly/latest=Tue", *change
    )
    require_export(cluster, "store", store, "nightly/latest")
    has_switched = wait_until(lambda: mount.get_revision() == revision, 40)
    probe = run_zenith("probe", mount.path)
    print(
        (
            f"the store has revision {revision}, the live tree {mount.get_revision()}, and"
            " nightly/latest is"
        ),
        read_text(mount.path / "nightly/latest/lib/version"),
    )
    print(f"zenith probe exited with {probe.returncode}: {(probe.stdout + probe.stderr).strip()}")
    return "mounts that did not follow the export", int(not has_switched)


run_scenario(check_live_tree)
