"""Creates and describes directory trees."""

import hashlib
import os
import stat
from pathlib import PurePath


def write_tree(directory, contents):
    """Writes {relative path: value}: bytes or str is a file, a Path a symlink, None a directory."""
    directory.mkdir(parents=True, exist_ok=True)
    for relative_path, value in contents.items():
        path = directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        if value is None:
            path.mkdir(exist_ok=True)
        elif isinstance(value, PurePath):
            path.symlink_to(value)
        else:
            path.write_bytes(value.encode() if isinstance(value, str) else value)
    return directory


def describe_tree(directory):
    """Returns {relative path: (mode, uid, gid, mtime_ns, size, content hash or symlink target)}."""
    description = {}
    pending = [b"."]
    while pending:
        relative_path = pending.pop()
        path = os.path.join(os.fsencode(directory), relative_path)
        info = os.lstat(path)
        size, content = info.st_size, None
        if stat.S_ISDIR(info.st_mode):
            size = None
            pending += [os.path.join(relative_path, name) for name in os.listdir(path)]
        elif stat.S_ISLNK(info.st_mode):
            content = os.readlink(path)
        else:
            with open(path, "rb") as file:
                content = hashlib.file_digest(file, "sha256").hexdigest()
        attributes = (info.st_mode, info.st_uid, info.st_gid, info.st_mtime_ns)
        description[relative_path] = (*attributes, size, content)
    return description
