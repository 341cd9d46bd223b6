"""With --tags, a tag that cannot be imported is reported with exit code 1, and all else is imported
(docs/moving-from-cvmfs.md). A Stratum 1 lists a tag whose root catalog it lacks, as `cvmfs_server
snapshot` leaves it for a garbage-collected repository. The current revision must still be imported.
With the argument `control`, the catalog exists."""

from _common import (
    IS_CONTROL,
    create_cvmfs_repository,
    get_catalog_path,
    print_result,
    run_import,
    start_servers,
)
from cluster_harness import run_scenario


def check_import(cluster):
    start_servers(cluster)
    repository = create_cvmfs_repository(cluster)
    repository.publish(cluster.write_tree({"version": "1"}), "generic-2026-01-01T10:00:00.501Z")
    catalog_path = get_catalog_path(repository.root_hash)
    repository.publish(cluster.write_tree({"version": "2"}), "production")
    if not IS_CONTROL:
        del repository.files[catalog_path]
    for attempt in (1, 2):
        print_result(f"import {attempt}", run_import(cluster, repository, "--tags"))
    version = cluster.read_published(cluster.origin, "version")
    print(f"/version is {version!r}, expected '2'")
    return "current revisions that cannot be imported", int(version != "2")


run_scenario(check_import)
