"""Reads a repository without a mount."""

import json
import os
import stat

from harness.processes import run_zenith

FILE_TYPES = {"file": stat.S_IFREG, "directory": stat.S_IFDIR, "symlink": stat.S_IFLNK}


def run_reader_command(cluster, command, *arguments, **options):
    """Runs `zenith COMMAND ORIGIN_URL --trust root.pub ARGUMENTS...`."""
    trust_option = ["--trust", cluster.trust_key]
    return run_zenith(command, cluster.origin.url, *trust_option, *arguments, **options)


def get_bytes(record, key):
    return bytes.fromhex(record[f"{key}_hex"]) if f"{key}_hex" in record else record[key].encode()


def describe_record(record):
    mode = FILE_TYPES[record["type"]] | int(record["mode"], 8)
    mtime_ns = record["mtime_seconds"] * 10**9 + record["mtime_nanoseconds"]
    size = None if record["type"] == "directory" else record["size"]
    content = get_bytes(record, "target") if record["type"] == "symlink" else record.get("sha256")
    return (mode, record["uid"], record["gid"], mtime_ns, size, content)


def describe_published_tree(cluster, path):
    """Returns what trees.describe_tree would return for the published directory `path`."""

    def list_records(*arguments):
        return json.loads(run_reader_command(cluster, "ls", "--json", *arguments).stdout)

    parent, name = os.path.split(path)
    description = {}
    if name:  # No listing has the root's own record.
        (top,) = (record for record in list_records(parent or "/") if record["name"] == name)
        description[b"."] = describe_record(top)
    for record in list_records(path, "--recursive"):
        description[b"./" + get_bytes(record, "name")] = describe_record(record)
    return description
