"""The reads that recorders make, and their execution on a real filesystem."""

import concurrent.futures
import errno
import functools
import mmap
import os
import stat
from typing import Callable, Iterator, NamedTuple, Optional

from . import model

# These errors describe the tree. Any other errno is a failure to answer.
ANSWER_ERRORS = frozenset({"ENOENT", "ENOTDIR", "EISDIR", "ELOOP", "EINVAL"})
# Only jobs run these operations, which take too long to fall between two switches.
JOB_OPERATIONS = frozenset({"concurrent_read", "tree"})
REVISION_PATH = ".zenith/revision"
_DIRECTORY_FLAGS = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW


class Probe(NamedTuple):
    """One read. A walk needs several kernel requests whose answers can each change."""

    area: int
    operation: str  # "stat", "readlink", "list", "read", "map", "concurrent_read" or "tree".
    path: str
    is_walk: bool = False

    def get_full_path(self) -> str:
        return f"{model.get_area_path(self.area)}/{self.path}".rstrip("/")

    def get_expected_result(self, versions: list[int]) -> str:
        return model.get_expected_result(self.area, versions[self.area], self.operation, self.path)

    def __str__(self) -> str:
        return f"{self.operation} {self.get_full_path()[:80]!r}"


def _generate_area_probes(area: int) -> Iterator[Probe]:
    files = ["version", "static/empty", "static/shared", "deep/a/b/file", "cycle"]
    files += [f"files/{name}" for name in (
        "period-1", "period-2", "period-5", "same-stat", "mode-only", "alternating", "optional")]
    files += [f"names/{name}" for name in model.NAMES[-4:]]
    directories = ["", "files", "names", "releases", "static"]
    if area == model.BULK_AREA:
        directories.append("bulk")
        files += [f"bulk/{model.get_bulk_name(model.BULK_ENTRY_COUNT - index, parity)}"
                  for index in (5, 60) for parity in (0, 1)]
    symlinks = ["latest", "chain", "link-0", "cycle"]
    release = f"releases/{model.get_release_name(0)}"
    for operation, paths in (
        ("stat", files + directories + symlinks[:-1] + [release]),
        ("read", files + ["files/large", "patched/0", "patched/2"]),
        ("map", ["files/period-1", "files/same-stat", "files/large"]),
        ("list", directories),
        ("readlink", symlinks),
    ):
        yield from (Probe(area, operation, path) for path in paths)
    for path in ("latest/data", "chain/data", "cycle/data", f"{release}/data", "active/lib/data",
                 "active/lib/draft", "slot-0/lib/data", "slot-0/lib/draft"):
        yield Probe(area, "read", path, is_walk=True)
    for path in ("active/lib", "slot-0/lib"):
        yield Probe(area, "stat", path, is_walk=True)
    for path in ("cycle", release):
        yield Probe(area, "list", path, is_walk=True)
    if area == model.BULK_AREA:
        yield Probe(area, "concurrent_read", "blobs", is_walk=True)
    yield Probe(area, "tree", "", is_walk=True)


@functools.lru_cache(maxsize=None)
def list_probes(area_count: int) -> list[Probe]:
    """Returns the probes of areas 0 to `area_count` - 1. Events refer to them by index."""
    return [probe for area in range(area_count) for probe in _generate_area_probes(area)]


def is_failure(result: str) -> bool:
    """Returns whether `result` is the name of an errno that says nothing about the tree."""
    return result.startswith("E") and result not in ANSWER_ERRORS


def get_error_name(error: OSError) -> str:
    return errno.errorcode.get(error.errno or 0, f"E{error.errno}")


def capture_result(read: Callable[[], str]) -> str:
    """Returns the result of `read`, or the name of the errno that it raises."""
    try:
        return read()
    except OSError as error:
        return get_error_name(error)


def _describe_stat(status: os.stat_result) -> str:
    kind = {stat.S_IFREG: "f", stat.S_IFDIR: "d", stat.S_IFLNK: "l"}.get(
        stat.S_IFMT(status.st_mode), "?")
    return model.describe_metadata(
        kind, stat.S_IMODE(status.st_mode), status.st_mtime_ns, status.st_size)


class OpenFile:
    """An open file, optionally mapped, that can be read again after later switches."""

    def __init__(self, directory_fd: int, path: str, use_mapping: bool) -> None:
        self._fd = os.open(path, os.O_RDONLY | os.O_NOFOLLOW, dir_fd=directory_fd)
        self._use_mapping = use_mapping
        self._mapping: Optional[mmap.mmap] = None

    def describe(self) -> str:
        """Reads the whole file and formats it as `model.describe_node` does."""
        content = self._read_mapping() if self._use_mapping else self._read_descriptor()
        return f"{_describe_stat(os.fstat(self._fd))} {model.compute_digest(content)}"

    def drop_page_cache(self) -> None:
        if self._mapping is not None:
            self._mapping.madvise(mmap.MADV_DONTNEED)
        os.posix_fadvise(self._fd, 0, 0, os.POSIX_FADV_DONTNEED)

    def close(self) -> None:
        if self._mapping is not None:
            self._mapping.close()
        # Closing reports ENOTCONN after the mount has died, but releases the descriptor.
        capture_result(lambda: str(os.close(self._fd)))  # type: ignore[func-returns-value]

    def _read_descriptor(self) -> bytes:
        content = b""
        while chunk := os.pread(self._fd, 1 << 20, len(content)):
            content += chunk
        return content

    def _read_mapping(self) -> bytes:
        """Copies the mapping inside a system call, so that an I/O error is EFAULT, not SIGBUS."""
        if self._mapping is None:
            self._mapping = mmap.mmap(self._fd, os.fstat(self._fd).st_size, prot=mmap.PROT_READ)
        with os.fdopen(os.memfd_create("mapping"), "r+b", buffering=0) as copy:
            if os.write(copy.fileno(), self._mapping) != len(self._mapping):
                raise OSError(errno.EFAULT, "page fault failed")
            return os.pread(copy.fileno(), len(self._mapping), 0)


def _read_file(directory_fd: int, path: str, use_mapping: bool) -> str:
    file = OpenFile(directory_fd, path, use_mapping)
    try:
        return file.describe()
    finally:
        file.close()


def _list_directory(directory_fd: int, path: str) -> list[tuple[str, str]]:
    fd = os.open(path or ".", _DIRECTORY_FLAGS, dir_fd=directory_fd)
    try:
        with os.scandir(fd) as entries:
            return [(entry.name, "l" if entry.is_symlink() else "d" if entry.is_dir() else "f")
                    for entry in entries]
    finally:
        os.close(fd)


def _read_files_concurrently(directory_fd: int, path: str) -> list[tuple[str, str]]:
    names = [name for name, _ in _list_directory(directory_fd, path)]
    with concurrent.futures.ThreadPoolExecutor(model.BLOB_COUNT) as executor:
        return list(zip(names, executor.map(
            lambda name: _read_file(directory_fd, f"{path}/{name}", use_mapping=False), names)))


def _walk_tree(area_fd: int, path: str, kind: str) -> Iterator[tuple[str, str]]:
    if kind == "f":
        yield path, _read_file(area_fd, path, use_mapping=False)
        return
    metadata = _describe_stat(os.lstat(path or ".", dir_fd=area_fd))
    yield path, f"{metadata} {os.readlink(path, dir_fd=area_fd) if kind == 'l' else ''}"
    if kind == "d":
        for name, child_kind in _list_directory(area_fd, path):
            yield from _walk_tree(area_fd, os.path.join(path, name), child_kind)


def run_probe(operation: str, directory_fd: int, path: str) -> str:
    """Runs one operation on `path`, relative to `directory_fd`, and returns its result."""
    def read() -> str:
        if operation == "stat":
            return _describe_stat(os.lstat(path or ".", dir_fd=directory_fd))
        if operation == "readlink":
            return os.readlink(path, dir_fd=directory_fd)
        if operation == "list":
            return model.describe_collection(_list_directory(directory_fd, path))
        if operation == "concurrent_read":
            return model.describe_collection(_read_files_concurrently(directory_fd, path))
        if operation == "tree":
            area_fd = os.open(path or ".", _DIRECTORY_FLAGS, dir_fd=directory_fd)
            try:
                return model.describe_collection(_walk_tree(area_fd, "", "d"))
            finally:
                os.close(area_fd)
        return _read_file(directory_fd, path, use_mapping=operation == "map")

    return capture_result(read)


def read_revision(root_fd: int) -> int:
    """Returns the revision of the mount whose root is `root_fd`. Raises OSError."""
    fd = os.open(REVISION_PATH, os.O_RDONLY, dir_fd=root_fd)
    try:
        return int(os.read(fd, 64))
    finally:
        os.close(fd)
