"""The open bugs of Kubernetes volumes. Each test states the correct behaviour."""

import ctypes
import os
import struct
import subprocess

import pytest

from test_mount_waiting import KERNEL_VERSION

SYS_OPEN_TREE, SYS_MOUNT_SETATTR = 428, 442
AT_FDCWD, AT_EMPTY_PATH = -100, 0x1000
OPEN_TREE_CLONE, MOUNT_ATTR_IDMAP = 1, 0x100000

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root for mounts and namespaces")


def create_idmapped_mount(path):
    """Maps the IDs of a detached clone of `path`, as a container runtime does. Returns errno."""
    libc = ctypes.CDLL(None, use_errno=True)
    with subprocess.Popen(["unshare", "--map-root-user", "sh", "-c", "echo; exec cat"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        with open(f"/proc/{process.pid}/ns/user") as namespace:
            tree_fd = libc.syscall(SYS_OPEN_TREE, AT_FDCWD, os.fsencode(path), OPEN_TREE_CLONE)
            assert tree_fd >= 0, os.strerror(ctypes.get_errno())
            attributes = struct.pack("4Q", MOUNT_ATTR_IDMAP, 0, 0, namespace.fileno())
            result = libc.syscall(SYS_MOUNT_SETATTR, tree_fd, b"", AT_EMPTY_PATH, attributes,
                                  ctypes.c_size_t(len(attributes)))
            os.close(tree_fd)
    return ctypes.get_errno() if result else 0


@pytest.mark.skipif(KERNEL_VERSION < (6, 12), reason="FUSE has ID-mapped mounts from Linux 6.12")
def test_mount_can_be_idmapped_for_a_pod_with_a_user_namespace(cluster):
    cluster.start_origin()
    path = cluster.start_mount().path
    assert create_idmapped_mount("/dev/shm") == 0
    assert create_idmapped_mount(path) == 0
