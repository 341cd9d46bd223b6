"""What a job has read stays readable in an outage, whichever pack, revision or request brought it.

Each test records the ranges that jobs read during random changes, and reads them again offline.
"""

import hashlib
import json
import random
import sys

import pytest

from harness import run_zenith

PAGE_BYTES = 4096
LIBRARY = "lib/library.so"
LIBRARY_BYTES = 10 << 20  # It has extent pages.
SCRIPT_BYTES = 10_000
# Prints the hash of each [path, offset, length, method] in its input, with the kernel's read-ahead.
JOB = """
import hashlib, json, mmap, os, sys
for path, offset, length, method in json.load(sys.stdin):
    with open(path, "rb", buffering=0) as file:
        if method == "mmap":
            with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
                content = mapping[offset:offset + length]
        else:
            if method == "seek":
                assert os.lseek(file.fileno(), offset, os.SEEK_DATA) == offset
            content = os.pread(file.fileno(), length, offset)
    print(hashlib.sha256(content).hexdigest())
"""


class Workload:
    def __init__(self, cluster, generator):
        self.cluster = cluster
        self.generator = generator
        self.releases = {}
        self.reads = []
        self.mount = None

    def publish_release(self):
        """Each release after the first is stored as deltas."""
        generate = self.generator.randbytes
        if self.releases:
            files = {name: generate(16) + content[16:]
                     for name, content in list(self.releases.values())[-1].items()}
        else:
            files = {f"bin/script{index}": generate(SCRIPT_BYTES) for index in range(30)}
            files[LIBRARY] = generate(LIBRARY_BYTES)
        path = f"app/v{len(self.releases)}"
        tests = {f"tests/data{index}": generate(50_000) for index in range(60)}
        self.cluster.publish(files | tests, path)
        self.cluster.run_publisher_command("rm", f"{path}/tests", "--force")  # For the compaction.
        self.releases[path] = files

    def copy_release(self):
        source, path = self.generator.choice(list(self.releases)), f"app/v{len(self.releases)}"
        self.cluster.run_publisher_command("cp", source, path)
        self.releases[path] = self.releases[source]

    def select_ranges(self):
        """Returns a release, and (name, offset, length) of some of its scripts and pages."""
        release = self.generator.choice(list(self.releases))
        offsets = self.generator.sample(range(0, LIBRARY_BYTES, PAGE_BYTES), 6)
        indexes = self.generator.sample(range(30), 4)
        return release, [*((LIBRARY, offset, PAGE_BYTES) for offset in offsets),
                         *((f"bin/script{index}", 0, SCRIPT_BYTES) for index in indexes)]

    def repack_release(self):
        release, ranges = self.select_ranges()
        ranges += [(name, offset, length) for read_release, name, offset, length, _ in self.reads
                   if read_release == release and self.generator.random() < 0.5]
        lines = [f"{offset} {length} {len(self.releases[release][name])} {name}\n"
                 for name, offset, length in dict.fromkeys(ranges)]
        self.cluster.publish({"job": "zenith-profile 1\n" + "".join(lines)},
                             f"{release}/.zenith-profiles", "--no-start-packs")
        self.cluster.run_publisher_command("repack", release)

    def reload_mount(self):
        run_zenith("reload", self.mount.path)

    def restart_mount(self):
        self.mount.restart()

    def check_reads(self, reads):
        requests = [(str(self.mount.path / release / name), *arguments)
                    for release, name, *arguments in reads]
        output = run_zenith("run", self.mount.path, "--", sys.executable, "-c", JOB,
                            input=json.dumps(requests), timeout=60).stdout
        assert output.split() == [
            hashlib.sha256(self.releases[release][name][offset:offset + length]).hexdigest()
            for release, name, offset, length, _ in reads]

    def run_job(self):
        self.mount.wait_for_revision(self.cluster.origin.get_revision())
        release, ranges = self.select_ranges()
        reads = [(release, *item, self.generator.choice(["mmap", "read", "seek"]))
                 for item in ranges]
        self.check_reads(reads)
        self.reads += reads


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("route", ["direct", "proxy", "proxy-without-prefetch"])
def test_every_read_range_is_readable_offline(cluster, route, seed):
    cluster.start_origin()
    workload = Workload(cluster, random.Random(seed))
    workload.publish_release()
    if route != "direct":
        cluster.start_proxy()
    options = ["--no-prefetch"] if route == "proxy-without-prefetch" else []
    workload.mount = mount = cluster.start_mount("--timeout=5s", *options)
    changes = [workload.publish_release, workload.copy_release, workload.reload_mount,
               workload.restart_mount, *[workload.repack_release] * 3]
    for _ in range(2):
        for change in workload.generator.sample(changes, len(changes)):
            workload.run_job()
            change()
    mount.wait_for_revision(cluster.origin.get_revision())
    for server in (*cluster.proxies, cluster.origin):
        server.stop()
    for restart in (workload.restart_mount, workload.reload_mount):
        restart()
        # Another order makes the kernel choose other ranges for its read-ahead.
        workload.check_reads(workload.generator.sample(workload.reads, len(workload.reads)))
