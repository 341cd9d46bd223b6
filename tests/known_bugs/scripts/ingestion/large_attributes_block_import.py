"""An entry that cannot be imported is refused by name, and an option lets the rest through
(docs/moving-from-cvmfs.md). One file has two attributes of 40,000 bytes, which CernVM-FS permits
and Zenith does not. The import must succeed, at least with --allow unsupported-entry or an option
that its error names. With the argument `control`, the attributes have 20,000 bytes."""
import re

from _common import IS_CONTROL, create_cvmfs_repository, print_result, run_import, start_servers
from cluster_harness import run_scenario

VALUE_BYTES = 20_000 if IS_CONTROL else 40_000


def encode_attributes(path):
    if not path.endswith(b"/data"):
        return None
    return bytes([2, 2]) + b"".join(
        bytes([len(name)]) + VALUE_BYTES.to_bytes(2, "little") + name + bytes(VALUE_BYTES)
        for name in (b"user.a", b"user.b")
    )


def check_import(cluster):
    from harness import cvmfs_repository

    start_servers(cluster)
    repository = create_cvmfs_repository(cluster)
    cvmfs_repository.encode_attributes = encode_attributes
    repository.publish(cluster.write_tree({"data": "x", "version": "1"}))
    result = run_import(cluster, repository)
    print_result("import", result)
    for option in [
        "--allow unsupported-entry",
        *re.findall(r"--allow [a-z-]+|--[a-z-]+", result.stderr),
    ]:
        print_result(f"import with {option}", run_import(cluster, repository, *option.split()))
    return "repositories that no option imports", int(
        cluster.read_published(cluster.origin, "version") != "1"
    )


run_scenario(check_import)
