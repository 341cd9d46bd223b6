"""Start packs from random profiles never change a tree, across edits, repacks and collections."""

import os
import random
import shutil
import subprocess
import threading

import pytest

from harness import run_zenith, write_tree
from harness.trees import describe_tree

from .scenario import generate_files

SEED = 0
EXIT_CONFLICT = 4
FILE_SIZES = (1, 4096, 20_000, 65_537, 131_072, 400_000, 3_000_000)
VERSION_COUNT = 5


def generate_content(generator):
    size = generator.choice(FILE_SIZES)
    return generator.choice(
        [generator.randbytes(size), bytes(size), generator.randbytes(4096) * (size // 4096 + 1)])


def edit_files(generator, files):
    """Adds, copies, splices and overwrites, so that files share parts at different offsets."""
    for _ in range(8):
        content = generator.choice([generate_content(generator), *files.values()])
        offset = generator.randrange(len(content))
        files[f"lib/{generator.randrange(3)}/{generator.randrange(5)}"] = generator.choice([
            generate_content(generator), content, content[offset:],
            content[:offset] + b"x" + content[offset + 1:],
            content[:offset] + generate_content(generator)])


def patch_files(generator, files):
    """Replaces a few short ranges of every file, so that it can become a delta."""
    for name, content in files.items():
        for _ in range(generator.randrange(4)):
            offset = generator.randrange(len(content))
            content = (content[:offset] + generator.randbytes(generator.randint(1, 40))
                       + content[offset + generator.randrange(40):])
        files[name] = content


def generate_profile(generator, files):
    lines = ["zenith-profile 1"]
    for name in generator.choices(sorted(files), k=60):
        size = len(files[name]) * generator.choice((1, 1, 2))
        offset = generator.randrange(size)
        length = min(size - offset, generator.choice((1, 4096, 50_000, 500_000)))
        lines.append(f"{offset} {length} {size} {name}")
    return "\n".join(lines) + "\n"


@pytest.mark.parametrize("has_deltas", [False, True])
def test_tree_equals_its_source_under_random_profiles(cluster, tmp_path, has_deltas):
    generator, files, results = random.Random(SEED), {}, []
    cluster.start_origin()
    for _ in range(VERSION_COUNT):
        edit_files(generator, files)
        if has_deltas:
            patch_files(generator, files)
        profiles = {f".zenith-profiles/{index}": generate_profile(generator, files)
                    for index in range(3)}
        source = write_tree(tmp_path / "source", {**files, **profiles})
        archive = tmp_path / "source.tar"
        subprocess.run(["tar", "--format=pax", "-cf", archive, "-C", source, "."], check=True)
        path = f"app/{generator.randrange(2)}"
        results.append(cluster.publish(generator.choice([source, archive]), path))
        if generator.random() < 0.5:
            cluster.run_publisher_command(
                "repack", path, "--block-size", generator.choice(["16K", "128K"]),
                "--start-whole-file-size", generator.choice(["4K", "1M"]))
        cluster.run_publisher_command("gc", "--keep", "0", "--grace", "0")
        mount = cluster.start_mount()
        assert describe_tree(mount.path / path) == describe_tree(source)
        mount.stop()
        shutil.rmtree(mount.cache_directory)
    run_zenith("check", cluster.origin.directory, "--trust", cluster.trust_key)
    assert any(result["matched_bytes" if has_deltas else "traced_bytes"] for result in results)


@pytest.mark.parametrize("content", ["old", "new"])
def test_repack_never_undoes_a_concurrent_change(cluster, start_relay, tmp_path, content):
    relay = start_relay(cluster.start_origin())
    files = generate_files(SEED, 200, 20_000)
    files[".zenith-profiles/job"] = "zenith-profile 1\n0 3000 3000 module.py\n" + "".join(
        f"0 20000 20000 file-{index}\n" for index in range(0, 200, 10))
    source = write_tree(tmp_path / "source", {**files, "module.py": "old" * 1000})
    cluster.publish(source, "app", "--no-start-packs")
    (source / "module.py").write_text(content * 1000)
    os.utime(source / "module.py", (1, 1))

    def publish_change(exchange):
        if exchange.is_object_request() and first_request_lock.acquire(blocking=False):
            cluster.publish(source, "app", "--no-start-packs")

    first_request_lock = threading.Lock()
    relay.request_filters.append(publish_change)
    result = run_zenith("repack", relay.url, "app", "--key", cluster.publisher_key,
                        expected_exit_code=None)
    assert describe_tree(cluster.start_mount().path / "app") == describe_tree(source)
    assert result.returncode == EXIT_CONFLICT
