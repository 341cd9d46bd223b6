"""Runs the script of each open bug. README.md lists them by name.

A script states the correct behaviour in its first lines. It exits with 0 for that behaviour, with 1
for the bug, and with 2 if its setup fails. The argument `control` leaves the trigger out.
"""

import os
import subprocess
from pathlib import Path

import pytest

from harness.processes import PROJECT_ROOT, ZENITH_BINARY

DIRECTORY = Path(__file__).parent
SCRIPTS = sorted(DIRECTORY.glob("scripts/*/[!_]*.py"))
TIMEOUT_SECONDS = 300
BUG_EXIT_CODE = 1


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_bug_is_fixed(script):
    environment = {
        "ZENITH": str(ZENITH_BINARY),
        "PYTHONPATH": f"{DIRECTORY / 'lib'}:{DIRECTORY.parent}",
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    command = ["timeout", "--kill-after=10", str(TIMEOUT_SECONDS), "/usr/bin/python3", script]
    result = subprocess.run(command, cwd=PROJECT_ROOT, env={**os.environ, **environment},
                            stdin=subprocess.DEVNULL)
    assert result.returncode in (0, BUG_EXIT_CODE), "the setup has failed"
    assert result.returncode == 0
