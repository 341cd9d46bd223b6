"""Runs the script of each open bug, which scripts.txt lists with the bug's id in journal/bugs/.

A script states the correct behaviour in its first lines. It exits with 0 for that behaviour, with 1
for the bug, and with 2 if its setup fails. The argument `control` leaves the trigger out.
"""

import os
import subprocess
from pathlib import Path

import pytest

from harness.processes import PROJECT_ROOT, ZENITH_BINARY

DIRECTORY = Path(__file__).parent
SCRIPTS = [line.split(maxsplit=1) for line in (DIRECTORY / "scripts.txt").read_text().splitlines()]
TIMEOUT_SECONDS = 240


# Not strict, because some of the bugs are races.
@pytest.mark.xfail(reason="listed in docs/known-issues.md", strict=False)
@pytest.mark.parametrize("bug_id,script", SCRIPTS)
def test_bug_is_fixed(bug_id, script):
    environment = {
        "ZENITH": str(ZENITH_BINARY),
        "PYTHONPATH": str(DIRECTORY / "lib"),
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    name, *arguments = script.split()
    interpreter = "/usr/bin/python3" if name.endswith(".py") else "bash"
    command = ["timeout", "--kill-after=10", str(TIMEOUT_SECONDS), interpreter, DIRECTORY / name]
    result = subprocess.run(
        command + arguments, cwd=PROJECT_ROOT,
        env={**os.environ, **environment}, stdin=subprocess.DEVNULL
    )
    assert result.returncode == 0, f"{bug_id}: {script} exited with {result.returncode}"
