"""Expected: `purge --content` removes every copy of an expired file (G21, R19), with any
--block-size. Three builds of a 2 MB file are published with --block-size=4K. Only the second
contains a token. It is expired and then purged. Each of five trials has other content. With the
argument `control`, the file has 1 MB."""
import random

import os
from _operations import IS_CONTROL, run_checked, run_scenario, start_deployment


def check_purge(cluster):
    start_deployment(cluster, 0)
    origin, leak_count = cluster.origin, 0
    for seed in range(5):
        generator = random.Random(seed)
        clean_content, token = generator.randbytes(
            1_000_000 if IS_CONTROL else 2_000_000
        ), generator.randbytes(40)
        secret_content = clean_content[:500_000] + token + clean_content[500_040:]
        library = {"library": generator.randbytes(1000)}
        for files in (
            {"program": clean_content},
            {"program": secret_content, **library},
            {"program": clean_content, **library},
        ):
            cluster.publish_tree(
                f"app{seed}", files, "--block-size=" + os.environ.get("BLOCK_SIZE", "4K")
            )
        run_checked("gc", origin.url, *cluster.publisher_key, "--keep", "0")
        assert any(token in path.read_bytes() for path in origin.list_packs(0))
        run_checked(
            "purge",
            origin.url,
            *cluster.publisher_key,
            "--content",
            cluster.write_tree({"file": secret_content}) / "file",
        )
        leak_count += any(token in path.read_bytes() for path in origin.list_packs(0))
    return "tokens stored after a purge with exit code 0", leak_count


run_scenario(check_purge)
