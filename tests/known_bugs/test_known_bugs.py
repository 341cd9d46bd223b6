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
REASON = "listed in README.md"


def test_readme_lists_every_script():
    readme = (PROJECT_ROOT / "README.md").read_text()
    assert [script.stem for script in SCRIPTS if f"`{script.stem}`" not in readme] == []


# Not strict, because some of the bugs are races, and some setups need an idle machine.
@pytest.mark.xfail(reason=REASON, strict=False)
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
    if result.returncode not in (0, BUG_EXIT_CODE):
        pytest.xfail(f"{REASON}, but its setup has failed with exit code {result.returncode}")
    assert result.returncode == 0
