"""An interrupted import resumes: after each --checkpoint-size, the finished nested catalogs are
committed (docs/moving-from-cvmfs.md). A revision adds 1 MiB to each of 24 existing nested catalogs,
and --checkpoint-size is 4 MiB. The import is interrupted at the last file. Its repetition may
download at most half of the files again. With the argument `control`, the files are in new nested
catalogs."""
import os

from _common import (
    IS_CONTROL,
    create_cvmfs_repository,
    require_import,
    run_import,
    start_servers,
    write_files,
)
from cluster_harness import run_scenario

CATALOG_COUNT = 24


def check_resumption(cluster):
    start_servers(cluster)
    repository = create_cvmfs_repository(cluster)
    repository.chunk_bytes = 8 << 20
    tree = cluster.write_tree(
        {f"package{index:02}/.cvmfscatalog": "" for index in range(CATALOG_COUNT)}
    )
    repository.publish(tree)
    require_import(cluster, repository)
    contents = [os.urandom(1 << 20) for _ in range(CATALOG_COUNT)]
    for index, content in enumerate(contents):
        write_files(
            tree / f"package{index:02}/v2",
            {"library.so": content, **({".cvmfscatalog": ""} if IS_CONTROL else {})},
        )
    repository.publish(tree)
    object_paths = [repository.get_object_path(content) for content in contents]
    stored_object = repository.files.pop(object_paths[-1])
    result = run_import(cluster, repository, "--checkpoint-size", "4M")
    assert result.returncode != 0, "the import was not interrupted"
    repository.files[object_paths[-1]] = stored_object
    first_paths = set(repository.requested_paths) & set(object_paths[:-1])
    repository.requested_paths.clear()
    require_import(cluster, repository, "--checkpoint-size", "4M")
    repeated_count = len(first_paths & set(repository.requested_paths))
    print(
        f"the interrupted import downloaded {len(first_paths)} MiB and wrote"
        f" {result.stderr.count('checkpoint:')} checkpoints; {repeated_count} MiB were downloaded"
        " again"
    )
    return "MiB that were downloaded again beyond the limit", max(
        0, repeated_count - CATALOG_COUNT // 2
    )


run_scenario(check_resumption)
