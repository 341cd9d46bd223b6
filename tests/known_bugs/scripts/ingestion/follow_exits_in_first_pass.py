"""`import-cvmfs --follow` outlasts errors (docs/moving-from-cvmfs.md). During the first import, the
old repository publishes a new revision, and its garbage collection deletes a nested catalog of the
revision that is being imported. The follower must go on and import the new revision. With the
argument `control`, nothing is deleted."""

from _common import (
    IS_CONTROL,
    create_cvmfs_repository,
    get_catalog_path,
    start_import,
    start_servers,
    write_files,
)
from cluster_harness import read_text, run_scenario, wait_until


def check_follower(cluster):
    start_servers(cluster)
    repository = create_cvmfs_repository(cluster)
    tree = cluster.write_tree(
        {"nightly/.cvmfscatalog": "", "nightly/version": "1", "release/tool": "tool"}
    )
    repository.publish(tree)
    root_path = get_catalog_path(repository.root_hash)
    (nested_path,) = [path for path in repository.files if path.endswith("C") and path != root_path]

    class CollectedFiles(dict):
        """Publishes revision 2 when the import asks for the root catalog of revision 1."""

        def get(self, path):
            if path == root_path and repository.revision == 1:
                repository.publish(write_files(tree, {"nightly/version": "2"}))
                if not IS_CONTROL:
                    del self[nested_path]
            return super().get(path)

    repository.files = CollectedFiles(repository.files)
    follower = start_import(cluster, repository, "--follow", "--interval", "0.2s")
    wait_until(
        lambda: follower.poll() is not None
        or cluster.read_published(cluster.origin, "nightly/version") == "2",
        40,
    )
    version, exit_code = cluster.read_published(cluster.origin, "nightly/version"), follower.poll()
    follower.kill()
    print(
        f"{read_text(cluster.root / 'import.log')}follower's exit code: {exit_code};"
        f" /nightly/version is {version!r}, expected '2'"
    )
    return "followers that have ended or not caught up", int(
        exit_code is not None or version != "2"
    )


run_scenario(check_follower)
