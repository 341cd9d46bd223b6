"""Common code of the scripts in this directory."""
import contextlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from cluster_harness import ZENITH, Mount

IS_CONTROL = sys.argv[1:] == ["control"]
MIB = 1 << 20


def start_origin(cluster, lifetime="60s"):
    """Start an origin without replicas, and keep the mounts' second records in the temporary
    directory."""
    os.environ["XDG_STATE_HOME"] = str(cluster.root / "state")
    cluster.start_servers(0, lifetime=lifetime)
    return cluster.origin


def encode_tar_member(name, content=b"", type_flag=b"0", mode=0o644):
    """Return a GNU tar member. Faster than `tarfile`, which matters for a million members."""
    prefix = encode_tar_member(b"././@LongLink", name + b"\0", b"L") if len(name) > 100 else b""
    start = (
        name[:100].ljust(100, b"\0")
        + b"%07o\0" % mode
        + b"0000000\0" * 2
        + b"%011o\0" % len(content)
        + b"14000000000\0"
    )
    end = type_flag + bytes(100) + b"ustar  \0" + bytes(247)
    checksum = b"%06o\0 " % (sum(start) + 256 + sum(type_flag + b"ustar  "))
    return prefix + start + checksum + end + content + bytes(-len(content) % 512)


def publish_members(cluster, path, members, *options):
    """Publish `members`, an iterable of (name, content), at `path` from a pipe. Return the
    revision."""
    command = [
        ZENITH,
        "publish",
        cluster.origin.url,
        "-",
        "--path",
        path,
        *cluster.publisher_key,
        "--json",
        "--quiet",
        "--threads",
        "3",
        "--force",
        *options,
    ]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=MIB)
    for name, content in members:
        process.stdin.write(encode_tar_member(name.encode(), content))
    output, _ = process.communicate(bytes(10240))
    assert process.returncode == 0, f"zenith publish exited with {process.returncode}"
    return json.loads(output)["revision"]


@contextlib.contextmanager
def create_memory_cgroup(limit_bytes):
    """Create a cgroup below this process's own. Yield its directory and a command prefix that
    enters it."""
    paths = dict(
        line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines()
    )
    is_version_1 = "memory" in paths
    parent = (
        f"/sys/fs/cgroup/memory{paths['memory']}" if is_version_1 else f"/sys/fs/cgroup{paths['']}"
    )
    directory = Path(parent, f"zenith-fault-{os.urandom(4).hex()}")
    directory.mkdir()
    try:
        (directory / ("memory.limit_in_bytes" if is_version_1 else "memory.max")).write_text(
            str(limit_bytes)
        )
        yield directory, ["sh", "-c", f'echo $$ > {directory}/cgroup.procs; exec "$@"', "sh"]
    finally:
        for _ in range(100):
            with contextlib.suppress(OSError):
                for process_id in (directory / "cgroup.procs").read_text().split():
                    os.kill(int(process_id), 9)
            with contextlib.suppress(OSError):
                directory.rmdir()
                break
            time.sleep(0.1)


def read_cgroup_counter(directory, name):
    """Return the counter `name` of a memory cgroup, such as shmem or oom_kill."""
    for file_name in ("memory.stat", "memory.oom_control", "memory.events"):
        with contextlib.suppress(FileNotFoundError):
            for line in (directory / file_name).read_text().splitlines():
                if line.split()[0] == name:
                    return int(line.split()[1])
    return 0


def start_mount(cluster, options=(), prefix=(), name="worker"):
    mount = Mount(cluster, name, [cluster.origin.url], options)
    mount.command = [*prefix, *mount.command]
    return mount.start()


def find_daemon(mount):
    """Return the process ID of the mount daemon, which is the supervisor's first child."""
    supervisor_id = mount.process.pid
    return int(Path(f"/proc/{supervisor_id}/task/{supervisor_id}/children").read_text().split()[0])


def read_cpu_seconds(process_id):
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_log(mount):
    return Path(f"{mount.path}.log").read_text()
