"""Apptainer on a machine without a mount: inside `zenith exec`, and with --fusemount."""

import json
from pathlib import Path

import pytest

from harness import wait_until
from harness.shell import Shell
from test_exec import LIST_PROCESSES, PATH, USER, make_exec, node  # noqa: F401

APPTAINER = "/mnt/apptainer/bin/apptainer --silent exec --no-home --bind /usr,/mnt/shared"


@pytest.fixture
def worker(apptainer, node):  # noqa: F811
    # The user may have no access to the source directory.
    node.run(f"""
        mkdir /mnt/apptainer; mount --bind {apptainer} /mnt/apptainer
        mkdir /mnt/image; cd /mnt/image; mkdir -p dev etc mnt/shared proc sys usr sw tmp var/tmp
        ln -s usr/bin usr/lib usr/lib64 .
    """)
    return node


def make_fusemount(worker, kind="host", options=""):
    url = worker.cluster.origin.url
    return f"{kind}:/usr/bin/zenith mount {url} --trust /mnt/shared/root.pub {options} /sw"


def start_container(worker, fusemount, *options):
    command = [*f"{USER} {APPTAINER}".split(), *options, "--fusemount", fusemount, "/mnt/image"]
    return Shell(*worker.command_prefix, *command)


def test_container_inside_exec_sees_the_revision_of_the_job(worker):
    worker.cluster.publish({"file": "two\n"}, "/app")
    container = f"{APPTAINER} --bind {PATH}:/sw /mnt/image cat /sw/app/file"
    assert worker.run(f"{make_exec(worker, '--tag stable')} {container}") == "one"


@pytest.mark.parametrize("options", [[], ["--pid"]], ids=["host_pids", "own_pids"])
@pytest.mark.parametrize("kind", ["host", "host-daemon", "container", "container-daemon"])
def test_fusemount_keeps_one_revision_is_read_only_and_ends_with_the_container(
        worker, kind, options):
    worker.cluster.publish({"link": Path("../app/file"), "data": "data"}, "/other")
    with start_container(worker, make_fusemount(worker, kind), *options) as container:
        assert container.run("cat /sw/.zenith/revision") == "2"
        worker.cluster.publish({"file": "two\n"}, "/app")
        wait_until(lambda: json.loads(
            container.run("zenith status /sw --json"))["adopted_revision"] == 3)
        assert "is pinned to revision 2" in container.run("zenith switch /sw")
        assert container.run("cat /sw/other/link") == "one"
        assert container.run("test -x /sw/other/data || echo refused") == "refused"
        for write in ("echo >/sw/app/file", "echo >>/sw/app/file", "touch /sw/new", "mkdir /sw/new",
                      "rm -f /sw/app/file"):
            output = container.run(write)
            assert "Read-only file system" in output or "Permission denied" in output, write
        assert container.run("cat /sw/app/file; ls /sw") == "one app other"
    wait_until(lambda: worker.run(LIST_PROCESSES) == "")


def test_fusemount_keeps_its_other_files_after_a_purge(worker):
    worker.cluster.publish({"secret": "a secret token", "kept": "in the same pack"}, "/mixed")
    with start_container(worker, make_fusemount(worker, options="--no-prefetch")) as container:
        assert container.run("cat /sw/.zenith/revision") == "2"
        worker.cluster.run_publisher_command("purge", "mixed/secret")
        wait_until(lambda: json.loads(
            container.run("zenith status /sw --json"))["adopted_revision"] > 2)
        assert container.run("cat /sw/mixed/kept") == "in the same pack"
        assert "a secret token" not in container.run("cat /sw/mixed/secret")


def test_fusemount_survives_a_killed_daemon_and_waits_through_an_outage(worker):
    with start_container(worker, make_fusemount(worker), "--pid") as container:
        def get_status():
            return json.loads(container.run("zenith status /sw --json"))

        worker.run(f"kill -KILL {get_status()['worker_pid']}")
        wait_until(lambda: get_status()["restart_count"] == 1)
        worker.cluster.origin.stop()
        container.run("(cat /sw/app/file >/mnt/shared/result 2>&1 &)")
        wait_until(lambda: get_status()["problem"])
        worker.cluster.origin.start()
        assert wait_until(lambda: worker.run("cat result")) == "one"


def test_fusemount_that_cannot_start_names_the_cause_and_fails_the_reads(worker):
    fusemount = make_fusemount(worker, options="--tag absent")
    command = f"{USER} {APPTAINER} --fusemount '{fusemount}' /mnt/image cat /sw/app/file"
    assert 'no tag "absent"' in worker.run(command, expected_exit_code=1)


def test_descriptor_that_is_not_the_fuse_device_is_refused(node):  # noqa: F811
    command = f"zenith mount {node.cluster.origin.url} --trust root.pub /dev/fd/3 -f 3</dev/null"
    assert "is not an open /dev/fuse" in node.run(command, expected_exit_code=1)
