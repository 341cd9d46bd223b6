# N4452: A stopped broker blocks a reload and a directory's stat

## Found

A model found it by reading `CallBroker`.

## Symptom

While `zenith-broker` was stopped, `zenith reload` waited until SIGCONT, 25 s later. So did three loops of `stat` on directories from the
next switch on, for 20 s.

## Cause

The daemon waits for the broker's replies without a timeout. It asks for a reload, and for the system call of a thread whose path walk may
precede a switch.

## Fix

For each second that it waits for a reply, the daemon sends the broker `SIGCONT`. It needs no privilege for that, because both are in one
session. A debugger's stop outlasts that signal, and is like a hung cache disk.

## Other options

After a timeout, the daemon would have to guess the system call, so a slow broker could cause a wrong result instead of a delay. If the daemon
exited, its stopped broker would keep `/dev/fuse` open, and would later run the requests that it has queued.

## Tests

`test_reload_and_switch_work_after_the_broker_was_stopped` in tests/test_mount_privileges.py. The test that used `SIGSTOP` to imitate a hung
disk now stops the broker with `ptrace`.
