#!/usr/bin/env python3
"""Tries every reply to the revalidation of a directory (journal/bugs/Z38-*.md).

A minimal FUSE server has one directory, "added", whose dentry and attributes are never cached.
Run it as root, under `unshare --mount`.
"""

import ctypes
import errno
import os
import stat
import struct
import tempfile
import threading
from collections.abc import Callable

LOOKUP, FORGET, GETATTR, INIT, OPENDIR, BATCH_FORGET = 1, 2, 3, 26, 27, 42
ROOT_ID, ADDED_ID = 1, 2
LIBC = ctypes.CDLL(None)
next_errors: dict[int, int] = {}  # By opcode. A LOOKUP's applies until it is removed.


def encode_attributes(node_id: int) -> bytes:
    return struct.pack("6Q10I", node_id, *[0] * 8, stat.S_IFDIR | 0o755, 2, *[0] * 5)


def serve_requests(device: int) -> None:
    while True:
        try:
            request = os.read(device, 1 << 21)
        except OSError:  # Unmounted.
            return
        opcode, unique, node_id = struct.unpack_from("=4xIQQ", request)
        if opcode in (FORGET, BATCH_FORGET):
            continue
        body = {
            INIT: struct.pack("4I2HI40x", 7, 31, 0, 0, 0, 0, 4096),
            LOOKUP: struct.pack("4Q2I", ADDED_ID, *[0] * 5) + encode_attributes(ADDED_ID),
            GETATTR: struct.pack("Q2I", 3600 * (node_id == ROOT_ID), 0, 0)
            + encode_attributes(node_id),
            OPENDIR: bytes(16),
        }.get(opcode)
        error = errno.ENOSYS if body is None else 0
        if opcode == LOOKUP:
            error = next_errors.get(opcode, error)
        elif node_id == ADDED_ID:
            error = next_errors.pop(opcode, error)
        body = b"" if error or body is None else body
        os.write(device, struct.pack("IiQ", 16 + len(body), -error, unique) + body)


def mount_file_system(path: str, file_system_type: str, options: str = "") -> None:
    assert LIBC.mount(b"none", path.encode(), file_system_type.encode(), 0, options.encode()) == 0


def main() -> None:
    root = tempfile.mkdtemp()
    added = f"{root}/added"
    device = os.open("/dev/fuse", os.O_RDWR)
    mount_file_system(root, "fuse",
                      f"fd={device},rootmode=40000,user_id=0,group_id=0,default_permissions")
    threading.Thread(target=serve_requests, args=[device], daemon=True).start()

    calls: dict[str, Callable[[], object]] = {
        "stat": lambda: os.stat(added),
        "open": lambda: os.close(os.open(added, os.O_RDONLY)),
        "open with O_PATH": lambda: os.close(os.open(added, os.O_PATH)),
    }
    for has_mount in (False, True):
        if has_mount:
            mount_file_system(added, "tmpfs")
        for name, call in calls.items():
            next_errors[GETATTR] = errno.ESTALE
            call()
            print(f"successful LOOKUP, {name}, {'with' if has_mount else 'without'} a mount: "
                  f"{'not ' if next_errors.pop(GETATTR, 0) else ''}restarted by a GETATTR")

    names: dict[bool, list[str]] = {False: [], True: []}
    for error in range(1, 512):  # Recent kernels reject other values.
        next_errors[LOOKUP] = error
        assert not os.access(added, os.F_OK)
        next_errors.clear()
        is_mounted = os.path.ismount(added)
        names[is_mounted].append(errno.errorcode.get(error, str(error)))
        if not is_mounted:
            mount_file_system(added, "tmpfs")
    for is_mounted, verb in ((True, "keep"), (False, "detach")):
        print(f"{len(names[is_mounted])} errors {verb} the mount:", *names[is_mounted][:5])
    LIBC.umount2(root.encode(), 2)  # MNT_DETACH
    os.rmdir(root)


if __name__ == "__main__":
    main()
