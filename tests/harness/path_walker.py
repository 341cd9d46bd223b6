"""Usage: path_walker.py ROOT STOP_FILE

Repeats system calls whose result is the same in every tree of test_path_walks.py, until STOP_FILE
exists. Prints a line once it runs, and then the counts of the results as JSON.
"""

import collections
import ctypes
import errno
import functools
import json
import os
import random
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

LIVE_MTIME_S = 1000
AT_EMPTY_PATH = 0x1000
STATX_BASIC_STATS = 0x7ff
IN_MODIFY = 2
LIBC = ctypes.CDLL(None, use_errno=True)


def check_result(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), "")


def call_statx(descriptor, path):
    check_result(LIBC.statx(descriptor, path.encode(), AT_EMPTY_PATH, STATX_BASIC_STATS,
                            ctypes.create_string_buffer(256)))


def add_watch(watcher, path):
    check_result(LIBC.inotify_add_watch(watcher, path.encode(), IN_MODIFY))


def read_file(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return os.read(descriptor, 64).decode()
    finally:
        os.close(descriptor)


def stat_through_descriptor(path):
    descriptor = os.open(path, os.O_PATH)
    try:
        return os.fstat(descriptor)
    finally:
        os.close(descriptor)


def is_absent(path, call=os.stat):
    try:
        call(path)
    except FileNotFoundError:
        return True
    return False


def read_in_new_thread(path):
    with ThreadPoolExecutor() as pool:
        return pool.submit(read_file, path).result()


def make_operations(root):
    """Returns functions by name. Each returns True if its result is that of some revision."""
    directory = os.open(f"{root}/slot0/a/b", os.O_RDONLY)
    os.fchdir(directory)
    current = f"{root}/current/a/b"
    versions = [0]
    statx = functools.partial(call_statx, os.open(root, os.O_PATH))
    watch = functools.partial(add_watch, LIBC.inotify_init1(os.O_CLOEXEC))

    def is_version_monotonic(path):
        versions[:] = [versions[-1], int(read_file(path))]
        return versions[0] <= versions[1]

    paths = ("current/a/b/file", "latest/a/b/file", "current/inner/b/file", "absolute/a/b/file",
             "deep/../../sibling", "current/alias/b/file", "variant/a/b/file",
             "current/a/b/covered/file")
    return {path: lambda path=path: read_file(f"{root}/{path}") == "live" for path in paths} | {
        "absent file": lambda: is_absent(f"{current}/extra"),
        "absent directory": lambda: is_absent(f"{current}/staging"),
        "added directory": lambda: is_absent(f"{root}/slot{random.randrange(2)}/a/b/staging/x"),
        "statx": lambda: is_absent("current/a/b/staging", statx),
        "watch": lambda: not is_absent(f"{root}/latest/a/b", watch),
        # A watch may end at an added directory (docs/guarantees.md), but gets no other error.
        "watch added directory": lambda: is_absent(f"{current}/staging", watch) or True,
        "stat file": lambda: os.stat(f"{current}/file").st_size == len("live"),
        "stat directory": lambda: os.stat(current).st_mtime == LIVE_MTIME_S,
        "getxattr": lambda: os.getxattr(current, "user.live") == b"1",
        "listxattr": lambda: os.listxattr(current) == ["user.live"],
        "stat new directory": lambda: not is_absent(f"{root}/latest/a/b"),
        "readlink": lambda: os.readlink(f"{root}/current/inner") != "missing",
        "O_PATH": lambda: stat_through_descriptor(f"{current}/file").st_size == len("live"),
        "execve": lambda: subprocess.run([f"{current}/program"]).returncode == 0,
        "new thread": lambda: read_in_new_thread(f"{current}/file") == "live",
        "relative": lambda: is_version_monotonic("version"),
        "direct": lambda: is_version_monotonic(f"{root}/slot1/a/b/version"),
        "fstat": lambda: os.fstat(directory).st_mtime >= LIVE_MTIME_S,
        "flistxattr": lambda: len(os.listxattr(directory)) == 1,
        "fchdir": lambda: os.fchdir(directory) is None,
        "list": lambda: "file" in os.listdir(directory),
        "getcwd": lambda: os.getcwd() == f"{root}/slot0/a/b",
    }


def main(root, stop_file):
    operations = list(make_operations(root).items())
    print(flush=True)
    counts = collections.Counter()
    while not counts or not os.path.exists(stop_file):
        for name, operation in random.sample(operations, len(operations)):
            try:
                counts["correct" if operation() else f"{name}: wrong result"] += 1
            except OSError as error:
                counts[f"{name}: {errno.errorcode[error.errno]}"] += 1
    print(json.dumps(counts))


if __name__ == "__main__":
    main(*sys.argv[1:])
