"""The published content as a pure function of (area, version), and what a read of it returns.

Each publisher owns one area, `history/area-N`, and publishes versions 1, 2, 3... of it. Two
consecutive versions differ in every way that a revision switch must handle: content, size, mode,
file type, symlink target, and names added to or removed from small and sharded directories.
"""

import functools
import hashlib
import os
from typing import Iterable, NamedTuple, Optional

AREA_PARENT = "history"
BULK_AREA = 0  # Only this area has the directory that is large enough to be sharded.
BULK_ENTRY_COUNT = 700
RELEASE_COUNT = 5
# Files of BULK_AREA whose concurrent reads are large transfers. Half of each is incompressible.
BLOB_COUNT = 4
BLOB_BYTES = 1_400_000
# Files that change in a few bytes, and thus become deltas. A profile names the first ones.
PATCHED_FILE_SIZES = (40_000, 40_000, 70_000, 100_000)
PROFILED_FILE_COUNT = 2
SYMLINK_DEPTH_MAX = 8
BASE_MTIME_NS = 1_700_000_000_000_000_000
MTIME_STEP_NS = 1_000_000_007
NAMES = [f"name-{index}" for index in range(9)] + [
    "new\nline", "with space", os.fsdecode(b"latin1-\xe9\xff"), "n" * 255,
]


class Node(NamedTuple):
    """A file, directory or symlink. A file's content is derived from `label` and `size`."""

    kind: str  # "f", "d" or "l".
    mode: int
    mtime_ns: int
    size: int = 0
    label: str = ""  # The target of a symlink.
    noise_seed: str = ""  # If set, files that share it differ only in their labels.


Tree = dict[str, Node]  # By path relative to the area; "" is the area's own directory.


def get_area_path(area: int) -> str:
    return f"{AREA_PARENT}/area-{area}"


def compute_digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]


def generate_content(node: Node) -> bytes:
    """Returns a file's bytes: its label, then pseudo-random, repetitive and zero runs."""
    header = os.fsencode(node.label) + b"\n"
    if node.noise_seed:
        return (header + hashlib.shake_128(node.noise_seed.encode()).digest(node.size))[:node.size]
    noise = hashlib.shake_128(header).digest(node.size // 2)
    text = header * (node.size // 4 // len(header))
    return (header + noise + text).ljust(node.size, b"\0")[:node.size]


def parse_version(content: bytes) -> int:
    """Returns the version number in the content of an area's `version` file."""
    return int(content.split(b"\n")[0].rsplit(b":", 1)[1])


@functools.lru_cache(maxsize=200_000)
def compute_content_digest(node: Node) -> str:
    return compute_digest(generate_content(node))


def get_release_name(version: int) -> str:
    """Returns a name whose length varies, so that a stale symlink size truncates the target."""
    index = version % RELEASE_COUNT
    return f"r{index}" + "x" * (7 * index)


@functools.lru_cache(maxsize=None)
def get_bulk_name(index: int, parity: int) -> str:
    return hashlib.shake_128(f"{index}:{parity}".encode()).hexdigest(100)


def _get_mtime_ns(generation: int) -> int:
    return BASE_MTIME_NS + generation * MTIME_STEP_NS


def _make_file(name: str, generation: int, size: Optional[int] = None) -> Node:
    label = f"{name}:{generation}"
    if size is None:
        size = 40 + int(compute_digest(os.fsencode(label)), 16) % 9000
    return Node("f", 0o644, _get_mtime_ns(generation), size, label)


def _make_directory(generation: int) -> Node:
    return Node("d", 0o755, _get_mtime_ns(generation))


def _make_symlink(target: str, generation: int) -> Node:
    return Node("l", 0o777, _get_mtime_ns(generation), len(target), target)


def _add_files(tree: Tree, area: int, version: int) -> None:
    tree["version"] = _make_file(f"version-{area}", version, 40)
    tree["static"] = _make_directory(0)
    tree["static/empty"] = _make_file("empty", 0, 0)
    tree["static/shared"] = _make_file("shared", 0)
    tree["files"] = _make_directory(version)._replace(mode=0o755 if version % 3 else 0o775)
    for period in (1, 2, 5):
        tree[f"files/period-{period}"] = _make_file(f"period-{period}-{area}", version // period)
    tree["files/same-stat"] = _make_file(f"same-{area}", version, 5000)._replace(
        mtime_ns=BASE_MTIME_NS)
    tree["files/mode-only"] = _make_file("mode", 0)._replace(mode=0o755 if version % 2 else 0o644)
    tree["files/alternating"] = _make_file("alternating", version % 2)
    tree["files/large"] = _make_file(f"large-{area}", version // 16, 600_000)
    if version % 2:
        tree["files/optional"] = _make_file(f"optional-{area}", version)
    for path in ("deep", "deep/a", "deep/a/b"):
        tree[path] = _make_directory(0)
    tree["deep/a/b/file"] = _make_file(f"deep-{area}", version // 3)
    # The source's mtime of this directory is constant, so the origin must choose a new one.
    tree["names"] = _make_directory(0)
    for offset in range(5):
        index = (version + offset) % len(NAMES)
        tree[f"names/{NAMES[index]}"] = _make_file(f"name-{index}", 0, 100)


def _add_patched_files(tree: Tree, area: int, version: int) -> None:
    tree["patched"] = tree[".zenith-profiles"] = _make_directory(0)
    for index, size in enumerate(PATCHED_FILE_SIZES):
        name = f"patched-{area}-{index}"
        tree[f"patched/{index}"] = _make_file(name, version, size)._replace(noise_seed=name)
    profile = "\n".join(["zenith-profile 1", *(
        f"0 {size} {size} patched/{index}"
        for index, size in enumerate(PATCHED_FILE_SIZES[:PROFILED_FILE_COUNT]))])
    tree[".zenith-profiles/job"] = Node("f", 0o644, BASE_MTIME_NS, len(profile) + 1, profile)


def _add_changing_paths(tree: Tree, area: int, version: int) -> None:
    release = f"releases/{get_release_name(version)}"
    tree["releases"] = tree[release] = _make_directory(version)
    tree[f"{release}/data"] = _make_file(f"release-{area}", version)
    tree["latest"] = _make_symlink(release, version)
    tree[f"link-{version % 2}"] = _make_symlink(release, version)
    tree["chain"] = _make_symlink(f"link-{version % 2}", version)
    if version % 4 == 0:
        tree["cycle"] = _make_file(f"cycle-{area}", version)
    elif version % 4 == 1:
        tree["cycle"] = _make_directory(version)
        tree["cycle/data"] = _make_file(f"cycle-data-{area}", version)
    elif version % 4 == 2:
        tree["cycle"] = _make_symlink(release, version)


def _add_slots(tree: Tree, area: int, version: int) -> None:
    """A walk that follows an old `active` link into a new tree finds unreleased entries."""
    active, inactive = f"slot-{version % 2}", f"slot-{1 - version % 2}"
    tree["active"] = _make_symlink(active, version)
    for slot, state, mode in ((active, "active", 0o755), (inactive, "unreleased", 0o775)):
        tree[slot] = _make_directory(0)
        tree[f"{slot}/lib"] = _make_directory(0)._replace(mode=mode)
        tree[f"{slot}/lib/data"] = _make_file(f"{state}-{area}", version)
    tree[f"{inactive}/lib/draft"] = _make_file("draft", 0)


@functools.lru_cache(maxsize=4 * BULK_ENTRY_COUNT)
def _make_bulk_entry(index: int, generation: int) -> tuple[str, Node]:
    name = get_bulk_name(index, generation % 2)
    return f"bulk/{name}", _make_file(f"bulk-{index}", generation, 64)


@functools.lru_cache(maxsize=256)
def build_tree(area: int, version: int) -> Tree:
    """Returns the tree of an area, which the caller must not modify. Version 0 is absent."""
    if version == 0:
        return {}
    tree = {"": _make_directory(version)}
    _add_files(tree, area, version)
    _add_patched_files(tree, area, version)
    _add_changing_paths(tree, area, version)
    _add_slots(tree, area, version)
    if area == BULK_AREA:
        tree["bulk"] = tree["blobs"] = _make_directory(0)
        for index in range(BLOB_COUNT):
            tree[f"blobs/{index}"] = _make_file(f"blob-{index}", 0, BLOB_BYTES)
        # Each version renames one entry.
        tree.update(_make_bulk_entry(index, (version + index) // BULK_ENTRY_COUNT)
                    for index in range(BULK_ENTRY_COUNT))
    return tree


def describe_metadata(kind: str, mode: int, mtime_ns: int, size: int) -> str:
    """Formats what `lstat` returns. The size of a directory is unspecified and is left out.

    A directory's mtime that the origin chose counts as generation 0, which it replaces.
    """
    if kind == "d" and (mtime_ns - BASE_MTIME_NS) % MTIME_STEP_NS != 0:
        mtime_ns = BASE_MTIME_NS
    return f"{kind} {mode:o} {mtime_ns - BASE_MTIME_NS} {0 if kind == 'd' else size}"


def describe_node(node: Node) -> str:
    """Formats a node's metadata, followed by its content digest or its symlink target."""
    payload = compute_content_digest(node) if node.kind == "f" else node.label
    return f"{describe_metadata(node.kind, node.mode, node.mtime_ns, node.size)} {payload}"


def describe_collection(items: Iterable[tuple[str, str]]) -> str:
    """Formats the count and the digest of (name, description) pairs, in any order."""
    lines = sorted(f"{name}\0{description}\0" for name, description in items)
    return f"{len(lines)} entries {compute_digest(os.fsencode(''.join(lines)))}"


def _resolve_path(tree: Tree, path: str) -> tuple[str, str]:
    """Follows symlinks in all but the last component. Returns (path, errno name or "")."""
    if not tree:
        return path, "ENOENT"
    parent, _, name = path.rpartition("/")
    if parent:
        for _ in range(SYMLINK_DEPTH_MAX):
            parent, error = _resolve_path(tree, parent)
            if error:
                return path, error
            if tree[parent].kind != "l":
                break
            parent = tree[parent].label  # All symlinks are in the area's own directory.
        if tree[parent].kind != "d":
            return path, "ENOTDIR"
        path = f"{parent}/{name}"
    return path, "" if path in tree else "ENOENT"


@functools.lru_cache(maxsize=500_000)
def get_expected_result(area: int, version: int, operation: str, path: str) -> str:
    """Returns what a probe must yield on this version of the area."""
    tree = build_tree(area, version)
    path, error = _resolve_path(tree, path)
    if error:
        return error
    node = tree[path]
    if operation == "stat":
        return describe_metadata(node.kind, node.mode, node.mtime_ns, node.size)
    if operation == "readlink":
        return node.label if node.kind == "l" else "EINVAL"
    if operation in ("read", "map"):
        return {"d": "EISDIR", "l": "ELOOP"}.get(node.kind) or describe_node(node)
    if operation == "tree":
        return describe_collection((name, describe_node(child)) for name, child in tree.items())
    assert operation in ("list", "concurrent_read"), operation
    if node.kind != "d":
        return "ENOTDIR"
    return describe_collection(
        (name.rpartition("/")[2], child.kind if operation == "list" else describe_node(child))
        for name, child in tree.items() if name and name.rpartition("/")[0] == path)
