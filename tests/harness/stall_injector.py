"""Pauses one random server at a time, as an overloaded machine would.

The signals come from a separate process, which runs this file: a thread of the test could not
resume a server while the test waits in `exec` for a file of a mount.
"""

import contextlib
import os
import random
import select
import signal
import subprocess
import sys
import threading
import time

STALL_SECONDS = 1.5
MEAN_GAP_SECONDS = 0.5


class StallInjector:
    def __init__(self, seed):
        self._lock = threading.Lock()
        self._process = subprocess.Popen([sys.executable, "-I", __file__, seed], text=True,
                                         stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def add_process(self, pid):
        self._send_request("add", pid)

    def remove_process(self, pid):
        """On return, no stall holds `pid`, and it gets no further signal."""
        self._send_request("remove", pid)

    def close(self):
        self._send_request("exit", 0)
        self._process.communicate()

    def _send_request(self, operation, pid):
        with self._lock:
            print(operation, pid, file=self._process.stdin, flush=True)
            assert self._process.stdout.readline() == "done\n", "the stall injector has exited"


def send_signal(pidfd, signal_number):
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(pidfd, signal_number)


def inject_stalls(seed):
    generator = random.Random(seed)
    pidfds, stalled_pid, operation = {}, None, None
    next_change_time = 0

    def end_stall():
        nonlocal stalled_pid, next_change_time
        if stalled_pid:
            send_signal(pidfds[stalled_pid], signal.SIGCONT)
        stalled_pid = None
        next_change_time = time.monotonic() + generator.expovariate(1 / MEAN_GAP_SECONDS)

    while operation != "exit":
        if select.select([sys.stdin], [], [], max(0, next_change_time - time.monotonic()))[0]:
            operation, pid = (sys.stdin.readline() or "exit 0").split()
            if operation == "exit" or pid == stalled_pid:
                end_stall()
            if pid in pidfds:
                os.close(pidfds.pop(pid))
            if operation == "add":
                with contextlib.suppress(ProcessLookupError):
                    pidfds[pid] = os.pidfd_open(int(pid))
            print("done", flush=True)
        elif stalled_pid or not pidfds:
            end_stall()
        else:
            stalled_pid = generator.choice(list(pidfds))
            send_signal(pidfds[stalled_pid], signal.SIGSTOP)
            next_change_time = time.monotonic() + STALL_SECONDS


if __name__ == "__main__":
    inject_stalls(sys.argv[1])
