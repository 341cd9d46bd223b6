"""Every way to start a job selects its revision by the same rules."""

import re
import signal
import subprocess
import time

import pytest

from harness import find_free_port, run_zenith, wait_until
from harness.csi import Plugin
from harness.processes import PROJECT_ROOT, TIMEOUT_SECONDS
from harness.third_party import run_squid
from test_apptainer import APPTAINER, worker  # noqa: F401
from test_exec import USER, node  # noqa: F401
from test_slurm import nodes  # noqa: F401

READ = "cat /mnt/sw/app/file"
# These mount for the job. Apptainer starts the program in two ways.
PILOTS = ["exec", "host", "host-daemon"]
# HTCondor's starter uses "run --all".
LAUNCHERS = [*PILOTS, "run", "run --all", "srun", "csi"]
# The source files that request a revision or mount one, and the launchers that reach each.
CALL_SITES = {
    "cli/run.cc": "run",
    "csi/volume_publisher.cc": "csi",
    "worker/daemon/control_server.cc": "run",
    "worker/daemon/job_revision.cc": "run",
    "worker/daemon/mount_daemon.cc": "host",
    "worker/job/job_with_mount.cc": "exec",
    "worker/job/node_mounts.cc": "run --all",
    "worker/job/pinned_mount.cc": "run",
    # These get a number that one of the above has selected.
    "launcher/main.cc": "run",
    "pin/revision_mount.cc": "run",
    "slurm/job_namespace.cc": "srun",
    # A transaction names the origin's revision.
    "transaction/transaction_target.cc": None,
    "transaction/view_process.cc": None,
}


def run_script(machine, script):
    return machine.start(script).communicate(timeout=TIMEOUT_SECONDS)[0]


def prepare_pilot(request, kind):
    """Returns a function that starts a job on the tag "stable", and returns all its output."""
    machine = request.getfixturevalue("node" if kind == "exec" else "worker")

    def start_job(options=""):
        source = f"{machine.cluster.origin.url} --trust /mnt/shared/root.pub --tag stable {options}"
        if kind == "exec":
            return run_script(machine, f"{USER} zenith exec {source} --at /mnt/sw -- {READ}")
        fusemount = f"'{kind}:/usr/bin/zenith mount {source} /sw'"
        return run_script(
            machine, f"{USER} {APPTAINER} --fusemount {fusemount} /mnt/image cat /sw/app/file")

    return start_job


def prepare_volumes(request, machine):
    mount = machine.cluster.start_mount("--tag=stable")
    directory = machine.cluster.directory / "pod"
    directory.mkdir()
    plugin = Plugin(directory, machine.cluster.directory)
    request.addfinalizer(plugin.stop)

    def start_job():
        run_zenith("switch", mount.path, expected_exit_code=None)
        if (reply := plugin.publish("volume")) != "OK":
            return reply
        try:
            return plugin.read_file("volume")
        finally:
            subprocess.run(["umount", "--lazy", directory / "volume"], check=True)

    return start_job


@pytest.fixture(params=LAUNCHERS)
def start_job(request, start_worker_node):
    """Like the result of prepare_pilot. An installed mount first takes the tag's latest change."""
    if request.param in PILOTS:
        return prepare_pilot(request, request.param)
    if request.param == "srun":
        caller, machine, _ = request.getfixturevalue("nodes")
        command = f"$AS_USER srun -w first {READ}"
    else:
        caller = machine = start_worker_node()
        if request.param == "csi":
            return prepare_volumes(request, machine)
        command = f"zenith {request.param} {'/mnt/sw' * (request.param == 'run')} -- {READ}"
    machine.run("zenith reload /mnt/sw --set tag=stable")

    def start_on_mount():
        machine.run("zenith switch /mnt/sw || true")
        return run_script(caller, command)

    return start_on_mount


def move_tag_to_new_revision(cluster):
    cluster.publish({"file": "second release\n"}, "/app", "--tag=stable", "--move-tag")


def test_job_follows_the_tag_and_is_refused_on_a_withdrawn_revision(cluster, start_job):
    assert start_job() == "one\n"
    move_tag_to_new_revision(cluster)
    assert start_job() == "second release\n"
    cluster.run_publisher_command("tag", "stable", 1, "--move-back")
    output = start_job()
    assert "never goes back from 2" in output and "second release" not in output


@pytest.mark.parametrize("kind", PILOTS)
def test_pilot_warns_of_a_deleted_tag_and_of_an_outage(cluster, request, kind):
    start_pilot = prepare_pilot(request, kind)
    assert start_pilot() == "one\n"
    cluster.origin.stop()
    output = start_pilot()
    assert "may have moved" in output and "one" in output.splitlines()
    cluster.origin.start()
    wait_until(cluster.origin.get_revision)
    cluster.run_publisher_command("tag", "stable", "--delete")
    output = start_pilot()
    assert 'no tag "stable"' in output and "one" in output.splitlines()


@pytest.mark.parametrize("kind", PILOTS)
def test_pilot_gets_the_current_tag_behind_squid(cluster, request, kind, tmp_path):
    start_pilot = prepare_pilot(request, kind)
    port = find_free_port()
    with run_squid([cluster.origin.port], tmp_path / "squid", port):
        assert start_pilot(f"--proxy http://127.0.0.1:{port}") == "one\n"
        move_tag_to_new_revision(cluster)
        assert start_pilot(f"--proxy http://127.0.0.1:{port}") == "second release\n"


def test_pilot_without_a_tag_gets_the_newest_revision_behind_squid(
        cluster, node, tmp_path):  # noqa: F811
    port = find_free_port()
    job = (f"zenith exec {cluster.origin.url} --trust root.pub --proxy http://127.0.0.1:{port} "
           f"--at /mnt/sw -- {READ}")
    with run_squid([cluster.origin.port], tmp_path / "squid", port):
        assert node.run(job) == "one"
        move_tag_to_new_revision(cluster)
        assert node.run(job) == "second release"


def test_pilot_with_a_record_waits_as_long_as_one_without(cluster, request):
    start_pilot = prepare_pilot(request, "exec")
    assert start_pilot() == "one\n"
    move_tag_to_new_revision(cluster)
    cluster.origin.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    output = start_pilot()
    assert "may have moved" in output and time.monotonic() - start_time >= 10


@pytest.mark.parametrize("home", ["/mnt/shared", "/nonexistent"])
@pytest.mark.parametrize("kind", ["exec", "host"])
def test_pilot_without_an_environment_does_not_go_back_after_losing_its_cache(
        cluster, request, node, kind, home):  # noqa: F811
    start_pilot = prepare_pilot(request, kind)
    node.run(f"sed -i '/^batch/s|/mnt/shared|{home}|' /etc/passwd")
    move_tag_to_new_revision(cluster)
    assert start_pilot().endswith("second release\n")
    cluster.run_publisher_command("tag", "stable", 1, "--move-back")
    node.run("rm -rf /var/tmp/*" if home == "/nonexistent" else "rm -rf /var/tmp/* /dev/shm/.z*")
    assert "would go back to 1" in start_pilot()


def test_user_s_mount_on_a_renamed_host_does_not_go_back_after_losing_its_cache(
        cluster, node):  # noqa: F811
    move_tag_to_new_revision(cluster)
    job = (f"{USER} zenith exec {cluster.origin.url} --trust root.pub --tag stable --at /mnt/sw "
           f"--cache /tmp/cache -- {READ}")
    assert node.run(f"mount -t tmpfs tmpfs /tmp; {job}") == "second release"
    cluster.run_publisher_command("tag", "stable", 1, "--move-back")
    assert "would go back to 1" in run_script(node, f"hostname renamed; rm -r /tmp/cache; {job}")


def test_user_who_is_root_in_a_namespace_takes_no_directory_of_root(cluster, node):  # noqa: F811
    command = f"zenith exec {cluster.origin.url} --trust root.pub --at /mnt/sw -- {READ}"
    assert node.run(f"{USER} env TMPDIR=$PWD unshare --map-root-user {command}").endswith("one")
    assert node.run(command) == "one"
    assert node.run("find /var/tmp /dev/shm -maxdepth 1 -name '*-0' -user batch") == ""


def test_every_call_site_is_reached_by_a_launcher():
    pattern = re.compile(r'\b(Select(Job)?Revision|MountRevisions)\(|"pin"')
    sources = PROJECT_ROOT / "src"
    paths = {str(path.relative_to(sources)) for path in sources.rglob("*.cc")
             if not path.stem.endswith("_test") and pattern.search(path.read_text())}
    assert paths == set(CALL_SITES) and set(CALL_SITES.values()) <= {*LAUNCHERS, None}
