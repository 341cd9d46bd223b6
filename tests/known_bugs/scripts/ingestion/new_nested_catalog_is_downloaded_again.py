"""A repeated import downloads only the catalogs and files that have changed
(docs/moving-from-cvmfs.md). The old repository turns an imported directory into a nested catalog,
as .cvmfsdirtab and automatic catalogs do. The directory exceeds --checkpoint-size. None of its
files may be downloaded. With the argument `control`, --checkpoint-size exceeds the directory."""
import os

from _common import IS_CONTROL, create_cvmfs_repository, require_import, start_servers, write_files
from cluster_harness import run_scenario


def check_downloads(cluster):
    start_servers(cluster)
    repository = create_cvmfs_repository(cluster)
    files = {f"release/library{index}.so": os.urandom(90_000) for index in range(60)}
    tree = cluster.write_tree(files)
    repository.publish(tree)
    require_import(cluster, repository)
    repository.publish(write_files(tree, {"release/.cvmfscatalog": ""}))
    repository.requested_paths.clear()
    require_import(cluster, repository, "--checkpoint-size", "1G" if IS_CONTROL else "4M")
    return "unchanged files that were downloaded", len(
        set(map(repository.get_object_path, files.values())) & set(repository.requested_paths)
    )


run_scenario(check_downloads)
