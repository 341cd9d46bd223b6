"""An import can be repeated at any time (docs/moving-from-cvmfs.md). Garbage collection has deleted
the root catalog of the last imported revision, and the server answers 403 for absent objects, as an
S3 bucket without public listing does. The current revision is complete, and must be imported. With
the argument `control`, the server answers 404."""

from _common import (
    IS_CONTROL,
    create_cvmfs_repository,
    get_catalog_path,
    print_result,
    require_import,
    run_import,
    start_servers,
)
from cluster_harness import run_scenario


def check_import(cluster):
    start_servers(cluster)
    repository = create_cvmfs_repository(cluster)
    repository.publish(cluster.write_tree({"version": "1"}))
    require_import(cluster, repository)
    del repository.files[get_catalog_path(repository.root_hash)]
    repository.publish(cluster.write_tree({"version": "2"}))
    if not IS_CONTROL:
        handler_class = repository._server.RequestHandlerClass
        send_response = handler_class.send_response
        handler_class.send_response = lambda handler, code: send_response(
            handler, 403 if code == 404 else code
        )
    print_result("import", run_import(cluster, repository))
    version = cluster.read_published(cluster.origin, "version")
    print(f"/version is {version!r}, expected '2'")
    return "current revisions that cannot be imported", int(version != "2")


run_scenario(check_import)
