"""A store follows a tag, and a node has it mounted. A file is purged, and the store is exported
again with `--prune`, as docs/exports.md prescribes. The store still has the same paths and the same
revision. Expected (purge: "no other file changes"): within 30 s, a new job on that mount reads the
other files, or is refused while `zenith probe` fails. With the argument `control`, an unrelated
publish replaces the purge."""
import os
import time

from _common import IS_CONTROL, StoreMount, require_change, require_export, start_cluster
from cluster_harness import run_scenario, run_zenith

FILES = {
    "etc/a.conf": os.urandom(200),
    "lib/small.so": os.urandom(30_000),
    "lib/large.so": os.urandom(700_000),
}


def count_unreadable_files(mount, source):
    if (
        run_zenith("run", mount.path, "--", "true").returncode != 0
        and run_zenith("probe", mount.path).returncode != 0
    ):
        return 0, "the job is refused, and the probe fails"
    results = [
        run_zenith("run", mount.path, "--", "cmp", mount.path / "app" / name, source / name)
        for name in FILES
    ]
    return sum(result.returncode != 0 for result in results), "".join(
        result.stderr for result in results
    )


def check_new_jobs(cluster):
    start_cluster(cluster)
    store, source = cluster.root / "store", cluster.write_tree(
        {**FILES, "etc/licence": os.urandom(100)}
    )
    cluster.publish_directory("app", source, "--tag", "production")
    require_export(cluster, "store", store, "app", "--tag", "production")
    mount = StoreMount(cluster, "mount", store).start()
    if IS_CONTROL:
        cluster.publish_tree("other", {"file": "text"})
    else:
        require_change(cluster, "purge", "app/etc/licence")
    require_export(cluster, "store", store, "app", "--tag", "production", "--prune")
    time.sleep(12)  # The mount checks the store's index every 10 s.
    deadline = time.monotonic() + 18
    while (outcome := count_unreadable_files(mount, source))[0] and time.monotonic() < deadline:
        time.sleep(3)
    print(outcome[1].strip())
    print("zenith probe:", run_zenith("probe", mount.path).stdout.strip())
    return "files of the exported path and revision that new jobs cannot read", outcome[0]


run_scenario(check_new_jobs)
