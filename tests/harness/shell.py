"""A shell that a test drives line by line."""

import subprocess


class Shell:
    """A long-running job that executes one line at a time."""

    def __init__(self, *prefix, cwd=None):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        self.process = subprocess.Popen([*map(str, prefix), "sh"], text=True, cwd=cwd, **pipes)

    def __enter__(self):
        assert self.run("echo started") == "started"
        return self

    def __exit__(self, *_):
        self.process.communicate(timeout=60)

    def run(self, line):
        """Returns the output with its words on one line."""
        self.process.stdin.write(f"echo $({{ {line}; }} 2>&1)\n")
        self.process.stdin.flush()
        return self.process.stdout.readline().strip()
