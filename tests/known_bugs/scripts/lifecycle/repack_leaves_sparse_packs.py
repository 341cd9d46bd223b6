"""Expected: after `zenith repack` and `gc`, the packs hold at most 1.5 times the directory's
compressed content (docs/replicas.md, Compaction). A publish of the same files to the emptied
repository gives that size. Trigger: the removed files are compressed already, such as .gz files,
and were stored between text files. With `control`, the removed files are text too."""
import os
import random

from _common import IS_CONTROL, print_result, require_change
from cluster_harness import run_scenario

WORDS = [f"identifier_{index}".encode() for index in range(16)]


def generate_text(size):
    return b" ".join(random.choices(WORDS, k=size // 10))[:size]


def measure_objects(node):
    return sum(path.stat().st_size for path in node.list_packs(minimum_size=0))


def compact_release(cluster):
    cluster.start_servers(1)
    kept_files = {f"package{index:04}/source.h": generate_text(20_000) for index in range(1000)}
    removed_files = {
        f"package{index:04}/source.debug.gz": (
            generate_text(20_000) if IS_CONTROL else os.urandom(6000)
        )
        for index in range(1000)
    }
    cluster.publish_tree("app/v1", kept_files | removed_files)
    require_change(cluster, "rm", *[f"app/v1/{name}" for name in removed_files])
    print_result("repack", require_change(cluster, "repack", "app", "--quiet"))
    print_result("gc", require_change(cluster, "gc", "--keep", "0", "--grace", "0"))
    stored_bytes = measure_objects(cluster.origin)
    require_change(cluster, "rm", "app")
    require_change(cluster, "gc", "--keep", "0", "--grace", "0")
    cluster.publish_tree("app/v1", kept_files)
    ratio = stored_bytes / measure_objects(cluster.origin)
    print(f"the origin stored {stored_bytes} bytes, {ratio:.2f} times those of a fresh publish")
    return "directories above 1.5 times their compressed content", int(ratio > 1.5)


run_scenario(compact_release)
