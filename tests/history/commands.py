"""Running the `zenith` binary and this package's own programs."""

import subprocess
import sys
from pathlib import Path
from typing import Optional

from harness import ZENITH_BINARY

TESTS_DIRECTORY = Path(__file__).resolve().parents[1]
# An operation that takes longer than this is hung. No injected fault lasts a quarter as long.
HANG_TIMEOUT_S = 120.0
TIMEOUT_EXIT_CODE = 124


def run_command(
    command: list[str], timeout_s: float = HANG_TIMEOUT_S, cwd: Optional[Path] = None,
) -> "subprocess.CompletedProcess[str]":
    """Runs `command` with captured output. A timeout is reported as TIMEOUT_EXIT_CODE."""
    try:
        return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                              errors="replace", timeout=timeout_s, cwd=cwd, check=False)
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(
            command, TIMEOUT_EXIT_CODE, "", f"no exit within {timeout_s} s")


def try_zenith(*arguments: object,
               binary: str = ZENITH_BINARY) -> "subprocess.CompletedProcess[str]":
    """Runs a command that may fail or time out. Paths in `arguments` must be absolute."""
    return run_command([binary, *map(str, arguments)], cwd=TESTS_DIRECTORY)


def require_success(result: "subprocess.CompletedProcess[str]") -> str:
    """Returns the standard output of a finished command, or raises if it failed."""
    if result.returncode != 0:
        raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def build_module_command(module: str, *arguments: object) -> list[str]:
    """Returns the command that runs a Python module from TESTS_DIRECTORY."""
    return [sys.executable, "-m", module, *map(str, arguments)]
