"""Shared functions of the scenarios for gc, purge, repack and check."""
import ctypes
import ctypes.util
import re
import subprocess
import sys
from pathlib import Path

from cluster_harness import ZENITH, fetch_text, run_zenith

IS_CONTROL = sys.argv[1:] == ["control"]
ZSTD_MAGIC = re.compile(re.escape(b"\x28\xb5\x2f\xfd"))
MAX_BLOCK_BYTES = 1 << 20


def run_change(cluster, subcommand, *arguments, url=None):
    """Run a publisher's subcommand against the origin, or against url."""
    return run_zenith(subcommand, url or cluster.origin.url, *arguments, *cluster.publisher_key)


def require_change(cluster, subcommand, *arguments, url=None):
    result = run_change(cluster, subcommand, *arguments, url=url)
    assert (
        result.returncode == 0
    ), f"zenith {subcommand} exited with {result.returncode}: {result.stderr}"
    return result


def start_change(cluster, subcommand, *arguments, url=None):
    command = [ZENITH, subcommand, url or cluster.origin.url, *arguments, *cluster.publisher_key]
    return subprocess.Popen(
        list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )


def get_metric(node, name):
    lines = (fetch_text(node.url + "/metrics") or "").splitlines()
    return sum(float(line.split()[-1]) for line in lines if re.match(name + r"[ {]", line))


def decompress_frames(data):
    """Yield data, and the content of each zstd frame at any offset in it."""
    yield data
    library = ctypes.CDLL(ctypes.util.find_library("zstd") or "libzstd.so.1")
    library.ZSTD_findFrameCompressedSize.restype = (
        library.ZSTD_decompress.restype
    ) = ctypes.c_ssize_t
    output = ctypes.create_string_buffer(MAX_BLOCK_BYTES)
    for match in ZSTD_MAGIC.finditer(data):
        frame = data[match.start():match.start() + 2 * MAX_BLOCK_BYTES]
        frame_size = library.ZSTD_findFrameCompressedSize(frame, ctypes.c_size_t(len(frame)))
        if frame_size > 0:
            size = library.ZSTD_decompress(
                output, ctypes.c_size_t(MAX_BLOCK_BYTES), frame, ctypes.c_size_t(frame_size)
            )
            if size > 0:
                yield output.raw[:size]


def list_copies(directory, marker):
    """Return the files below directory that contain marker, raw or in a zstd frame."""
    copies = []
    for path in Path(directory).rglob("*"):
        try:
            if path.is_file() and any(
                marker in content for content in decompress_frames(path.read_bytes())
            ):
                copies.append(path)
        except FileNotFoundError:
            pass
    return copies


class PinnedJob:
    """A job under `zenith run` that reads the files that read_file names."""

    SCRIPT = (
        "import sys\nprint(flush=True)\nfor path in sys.stdin:\n"
        "  try: print(open(path.strip(), 'rb').read().hex(), flush=True)\n"
        "  except OSError as error: print('errno', error.errno, flush=True)"
    )

    def __init__(self, mount, *options):
        self.mount = mount
        command = [ZENITH, "run", *options, mount.path, "--", sys.executable, "-c", self.SCRIPT]
        self.process = subprocess.Popen(
            list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        assert self.process.stdout.readline() == "\n", "the job did not start"

    def read_file(self, path):
        """Return the bytes of path, or the errno."""
        print(self.mount.path / path, file=self.process.stdin, flush=True)
        line = self.process.stdout.readline()
        return int(line.split()[1]) if line.startswith("errno") else bytes.fromhex(line)

    def stop(self):
        self.process.communicate()
