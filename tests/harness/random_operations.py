"""Usage: random_operations.py DIRECTORY SEED COUNT

Makes reproducible random system calls in DIRECTORY, and prints the result of each.
"""

import errno
import hashlib
import mmap
import os
import random
import shutil
import sys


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
                mapping[generator.randrange(len(mapping))] ^= 1


def write_after_unlink(generator, path):
    with open(path, "r+b", buffering=0) as file:
        os.unlink(path)
        file.write(generator.randbytes(10))
        return os.pread(file.fileno(), 20, 0)


def read_file(_, path):
    with open(path, "rb") as file:
        attributes = os.fstat(file.fileno())
        return hashlib.sha256(file.read()).hexdigest(), attributes.st_mode, attributes.st_nlink


OPERATIONS = [
    write_file,
    write_file,
    write_through_mapping,
    write_after_unlink,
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
    lambda generator, path: os.chmod(path, generator.choice([0o755, 0o775, 0o1777])),
    lambda generator, path: os.truncate(path, generator.randrange(300_000)),
]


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
