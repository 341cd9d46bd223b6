"""Shared functions of the scenarios for expire, rm, tag, gc, purge, repack and check."""
import ctypes
import ctypes.util
import sys

from cluster_harness import run_zenith

IS_CONTROL = sys.argv[1:] == ["control"]
UPLOAD_REQUEST_TYPE, COMMIT_REQUEST_TYPE = 3, 4
ZSTD = ctypes.CDLL(ctypes.util.find_library("zstd") or "libzstd.so.1")
ZSTD.ZSTD_findFrameCompressedSize.restype = ZSTD.ZSTD_decompress.restype = ctypes.c_ssize_t


def run_change(cluster, subcommand, *arguments, url=None, **keywords):
    """Run a publisher's subcommand against the origin, or against url."""
    return run_zenith(
        subcommand, url or cluster.origin.url, *arguments, *cluster.publisher_key, **keywords
    )


def require_change(cluster, subcommand, *arguments, url=None):
    result = run_change(cluster, subcommand, *arguments, url=url)
    assert (
        result.returncode == 0
    ), f"zenith {subcommand} exited with {result.returncode}: {result.stderr}"
    return result


def print_result(label, result):
    print(f"{label}: exit code {result.returncode}: {(result.stdout + result.stderr).strip()}")
