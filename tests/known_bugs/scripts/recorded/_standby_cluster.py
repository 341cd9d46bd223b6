"""Helpers for the scripts of this directory."""
import os
import subprocess
import sys

IS_CONTROL = sys.argv[1:] == ["control"]


def isolate_state(cluster):
    """Keep the witnesses and the records of commands and mounts out of the machine's
    directories."""
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
    os.environ["XDG_STATE_HOME"] = str(cluster.root / "state")
