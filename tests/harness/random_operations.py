"""Usage: random_operations.py DIRECTORY SEED COUNT

Makes reproducible random system calls in DIRECTORY, and prints the result of each.
"""

import ctypes
import errno
import hashlib
import mmap
import os
import random
import shutil
import sys

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p
AT_FDCWD, AT_SYMLINK_FOLLOW, RENAME_EXCHANGE = -100, 0x400, 2
MAX_EXPLICIT_SECONDS = 10**6  # A later timestamp comes from the clock.


def check_result(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), "a system call failed")


def choose_path(generator):
    return "/".join(generator.choices("abc", k=generator.randint(1, 3)))


def write_file(generator, path):
    with open(path, generator.choice(["wb", "ab", "r+b"])) as file:
        file.seek(generator.randrange(100_000))
        return file.write(generator.randbytes(generator.randrange(200_000)))


def write_through_mapping(generator, path):
    with open(path, "r+b") as file:
        if os.fstat(file.fileno()).st_size > 0:
            with mmap.mmap(file.fileno(), 0) as mapping:
                # On tmpfs, a store to a page that was read first does not change the mtime.
                mapping[generator.randrange(len(mapping))] = generator.randrange(256)


def fill_mapping(path, size, byte):
    """Returns the address of a dirty shared mapping of `path`, whose descriptor is closed."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o644)
    os.ftruncate(descriptor, size)
    address = LIBC.mmap(None, ctypes.c_size_t(size), mmap.PROT_READ | mmap.PROT_WRITE,
                        mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    os.close(descriptor)
    ctypes.memset(address, byte, size)
    return ctypes.c_void_p(address)


def write_mapping_after_close(generator, path):
    size = generator.randrange(1, 500_000)
    address = fill_mapping(path, size, generator.randrange(1, 256))
    if generator.random() < 0.5:
        set_times(generator, path)
    check_result(LIBC.munmap(address, ctypes.c_size_t(size)))


def set_times(generator, path):
    os.utime(path, (1, generator.randrange(MAX_EXPLICIT_SECONDS)))


def allocate_space(generator, path):
    with open(path, "r+b") as file:
        os.posix_fallocate(file.fileno(), generator.randrange(100_000), 50_000)
    os.utime(path)  # File systems differ in whether fallocate changes the mtime.


def link_temporary_file(generator, path):
    descriptor = os.open(os.path.dirname(path) or ".", os.O_TMPFILE | os.O_WRONLY, 0o644)
    with open(descriptor, "wb") as file:
        file.write(generator.randbytes(10_000))
        check_result(LIBC.linkat(AT_FDCWD, f"/proc/self/fd/{descriptor}".encode(), AT_FDCWD,
                                 path.encode(), AT_SYMLINK_FOLLOW))


def exchange_paths(generator, path):
    other_path = choose_path(generator)
    check_result(LIBC.renameat2(AT_FDCWD, path.encode(), AT_FDCWD, other_path.encode(),
                                RENAME_EXCHANGE))


def change_group(generator, path):
    os.chown(path, -1, generator.choice([0, 100]) if os.geteuid() == 0 else -1)


def write_after_unlink(generator, path):
    with open(path, "r+b", buffering=0) as file:
        os.unlink(path)
        file.write(generator.randbytes(10))
        return os.pread(file.fileno(), 20, 0)


def read_file(_, path):
    with open(path, "rb") as file:
        attributes = os.fstat(file.fileno())
        return (hashlib.sha256(file.read()).hexdigest(), attributes.st_mode, attributes.st_nlink,
                attributes.st_gid)


OPERATIONS = [
    write_file,
    write_file,
    write_through_mapping,
    write_mapping_after_close,
    write_after_unlink,
    set_times,
    allocate_space,
    exchange_paths,
    change_group,
    read_file,
    lambda _, path: os.makedirs(path),
    lambda _, path: os.rmdir(path),
    lambda _, path: os.unlink(path),
    lambda _, path: sorted(os.listdir(path)),
    lambda _, path: "/" in path and shutil.rmtree(path),
    lambda generator, path: os.rename(path, choose_path(generator)),
    lambda generator, path: os.rename(path, choose_path(generator)),
    lambda generator, path: os.link(path, choose_path(generator), follow_symlinks=False),
    lambda generator, path: os.symlink(choose_path(generator), path),
    lambda generator, path: os.chmod(path, generator.choice([0o755, 0o775, 0o1777, 0o2775])),
    lambda generator, path: os.truncate(path, generator.randrange(300_000)),
]
if tuple(map(int, os.uname().release.split(".")[:2])) >= (6, 1):  # FUSE had no O_TMPFILE before.
    OPERATIONS.append(link_temporary_file)


def main():
    os.chdir(sys.argv[1])
    generator = random.Random(int(sys.argv[2]))
    for _ in range(int(sys.argv[3])):
        index, path = generator.randrange(len(OPERATIONS)), choose_path(generator)
        try:
            result = OPERATIONS[index](generator, path)
        except OSError as error:
            result = errno.errorcode.get(error.errno)
        print(index, path, result)


if __name__ == "__main__":
    main()
