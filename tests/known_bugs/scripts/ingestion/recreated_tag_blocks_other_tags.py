"""With --tags, a tag that cannot be imported is reported, and all other tags are still moved and
removed (docs/moving-from-cvmfs.md). The old repository removes the tag `stable`, and later creates
it on an older revision. It also moves `production` forward and removes `campaign`. Those two
changes must arrive. With the argument `control`, `stable` is not created again."""

from _common import (
    IS_CONTROL,
    create_cvmfs_repository,
    list_tags,
    print_result,
    read_tagged_file,
    require_import,
    run_import,
    start_servers,
)
from cluster_harness import run_scenario


def check_tags(cluster):
    start_servers(cluster)
    repository = create_cvmfs_repository(cluster)
    repository.publish(cluster.write_tree({"version": "1"}), "v1", "production", "campaign")
    repository.publish(cluster.write_tree({"version": "2"}), "v2", "stable")
    require_import(cluster, repository, "--tags")
    del repository.tags["stable"]
    repository.write_manifest()
    require_import(cluster, repository, "--tags")
    if not IS_CONTROL:
        repository.tags["stable"] = repository.tags["v1"]
    repository.tags["production"] = repository.tags["v2"]
    del repository.tags["campaign"]
    repository.write_manifest()
    for attempt in (1, 2):
        print_result(f"import {attempt}", run_import(cluster, repository, "--tags"))
    version, tags = read_tagged_file(cluster, "production", "version"), list_tags(cluster)
    print(
        f"/version in the tag production is {version!r}, expected '2'; the tags are {tags},"
        " expected no campaign"
    )
    return "other tags that were not updated", (version != "2") + ("campaign" in tags)


run_scenario(check_tags)
