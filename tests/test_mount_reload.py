"""A successor needs only what the running mount holds, and a bad reload changes nothing."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, ZENITH_BINARY, find_free_port, run_zenith, wait_until
from harness.exports import run_export


@pytest.fixture
def config_path(tmp_path):
    return tmp_path / "mount.toml"


def write_config(path, **options):
    path.write_text("".join(f'{name} = "{value}"\n' for name, value in options.items()))


@pytest.fixture
def options(cluster, tmp_path):
    """The keys of the mount's configuration file."""
    cluster.start_origin()
    cluster.publish({"file": "first"}, "app")
    return {"trust": shutil.copy(cluster.trust_key, tmp_path), "cache": tmp_path / "cache"}


@pytest.fixture
def mount(cluster, config_path, options):
    mount = cluster.start_mount()
    mount.stop()
    write_config(config_path, **options)
    mount.arguments = ["mount", cluster.origin.url, mount.path, "--foreground",
                       "--config", config_path]
    yield mount.start()
    # After a takeover, the harness's process is no longer the supervisor.
    os.killpg(mount.process.pid, signal.SIGKILL)
    mount.kill()


def assert_mount_follows(cluster, mount):
    mount.wait_for_revision(cluster.publish({"file": "second"}, "app")["revision"])
    assert run_zenith("run", mount.path, "--", "cat", mount.path / "app/file").stdout == "second"


def kill_process(mount, role):
    status = mount.get_status()
    os.kill(status[f"{role}_pid"], signal.SIGKILL)
    wait_until(lambda: mount.get_status()["restart_count"] > status["restart_count"], timeout=60)


def create_other_repository(directory):
    run_zenith("init", directory / "other", "--name", "test", "--keys", directory / "other-keys")
    return directory / "other-keys/root.pub"


@pytest.mark.parametrize("name", ["trust", "cache", "proxy", "peer-listen"])
def test_reload_with_a_wrong_value_in_the_file_changes_nothing(
        cluster, mount, config_path, options, tmp_path, name):
    wrong_values = {"trust": create_other_repository(tmp_path), "cache": config_path / "cache",
                    "proxy": "ftp://127.0.0.1", "peer-listen": "no-port"}
    write_config(config_path, **{**options, name: wrong_values[name]})
    assert "stays" in run_zenith("reload", mount.path, expected_exit_code=1).stderr
    kill_process(mount, "supervisor")
    assert_mount_follows(cluster, mount)


@pytest.mark.parametrize("name", ["noexec", "nosymfollow"])
def test_reload_applies_a_mount_flag_of_the_file(mount, config_path, options, name):
    for text in (f"{name} = true\n", ""):
        write_config(config_path, **options)
        config_path.write_text(config_path.read_text() + text)
        run_zenith("reload", mount.path)
        flags = subprocess.check_output(["findmnt", "-no", "VFS-OPTIONS", mount.path], text=True)
        assert (name in flags) == bool(text) and "nosuid" in flags


def test_reload_whose_daemon_cannot_start_returns_to_the_previous_file(
        cluster, mount, config_path, options):
    write_config(config_path, **options, **{"allow-redirect": "no host"})
    assert "stays" in run_zenith("reload", mount.path, expected_exit_code=1).stderr
    assert "going back" in mount.read_log()
    assert_mount_follows(cluster, mount)


def test_reload_refuses_a_proxy_that_does_not_answer_but_works_in_an_outage(cluster, mount):
    proxy_url = f"http://127.0.0.1:{find_free_port()}"
    run_zenith("reload", mount.path, f"--set=proxy={proxy_url}", expected_exit_code=1)
    assert_mount_follows(cluster, mount)
    run_zenith("reload", mount.path, f"--set=proxy={cluster.start_proxy().url}")
    cluster.origin.stop()
    run_zenith("reload", mount.path, "--set=cache-size=1G")


def test_reload_accepts_a_rotated_root_key_and_no_other(cluster, mount, options, tmp_path):
    shutil.copy(create_other_repository(tmp_path), options["trust"])
    run_zenith("reload", mount.path, expected_exit_code=1)
    run_zenith("key", "generate", tmp_path / "root2.key")
    run_zenith("key", "rotate", cluster.origin.url, cluster.trust_key, tmp_path / "root2.key",
               "--key", cluster.keys / "root.key")
    mount.wait_for_revision(cluster.origin.get_revision())
    shutil.copy(tmp_path / "root2.pub", options["trust"])
    run_zenith("reload", mount.path)
    assert mount.get_status()["root_key"] in (tmp_path / "root2.pub").read_text()
    assert_mount_follows(cluster, mount)


def test_upgrade_refuses_the_key_of_another_repository(
        cluster, mount, options, tmp_path, old_binary):
    mount.stop()
    mount.binary = shutil.copy(old_binary, tmp_path / "zenith")
    mount.start()
    os.unlink(mount.binary)
    shutil.copy(ZENITH_BINARY, mount.binary)
    shutil.copy(create_other_repository(tmp_path), options["trust"])
    run_zenith("reload", mount.path, expected_exit_code=1)
    shutil.copy(cluster.trust_key, options["trust"])
    run_zenith("reload", mount.path)
    assert_mount_follows(cluster, mount)


@pytest.mark.parametrize("old_binary", ["0.1.0", "0.2.0", "0.5.0"], indirect=True)
def test_listing_and_inode_numbers_outlast_a_downgrade(tmp_path, old_binary):
    names = [f"name{index:04}" for index in range(1500)]
    with contextlib.closing(Cluster(tmp_path / "version-1", "--format-version=1")) as cluster:
        cluster.start_origin()
        cluster.publish(dict.fromkeys(names, ""), "directory")
        mount = cluster.start_mount()
        mount.stop()
        mount.binary = shutil.copy(ZENITH_BINARY, tmp_path / "zenith")
        mount.start()
        inode_number = (mount.path / "directory" / names[0]).stat().st_ino
        with os.scandir(mount.path / "directory") as listing:
            listed_names = [next(listing).name]
            os.rename(shutil.copy(old_binary, tmp_path / "staged"), mount.binary)
            run_zenith("reload", mount.path,
                       expected_exit_code=int(old_binary.parent.name == "0.1.0"))
            assert listed_names + [entry.name for entry in listing] == names
        os.rename(shutil.copy(ZENITH_BINARY, tmp_path / "staged"), mount.binary)
        run_zenith("reload", mount.path)
        inode_numbers = {(mount.path / "directory" / name).stat().st_ino for name in names}
        assert len(inode_numbers) == len(names)
        assert (mount.path / "directory" / names[0]).stat().st_ino == inode_number


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root for a bind mount and a job")
@pytest.mark.parametrize("old_binary", ["0.2.0", "0.3.0"], indirect=True)
@pytest.mark.parametrize("obstacle", ["format version 2", "a store", "a writable cache"])
def test_downgrade_that_would_end_the_mount_is_refused(cluster, old_binary, tmp_path, obstacle):
    cluster.start_origin()
    cluster.publish({"file": "first"}, "app")
    run_export(cluster, "store", tmp_path / "store", "app")
    sources = [f"file://{tmp_path}/store"] if obstacle == "a store" else None
    mount = cluster.start_mount(sources=sources)
    mount.stop()
    mount.binary = shutil.copy(ZENITH_BINARY, tmp_path / "zenith")
    directory = mount.start().cache_directory / "data-0"
    os.replace(shutil.copy(old_binary, tmp_path / "staged"), mount.binary)
    with contextlib.ExitStack() as stack:
        if obstacle == "format version 2":
            cluster.run_publisher_command("upgrade-format", "--yes")
            mount.wait_for_revision(cluster.origin.get_revision())
        if obstacle == "a writable cache":
            subprocess.run(["mount", "--bind", "-o", "ro", directory, directory], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", directory])
        assert "stays" in run_zenith("reload", mount.path, expected_exit_code=1).stderr
        wait_until(lambda: obstacle in mount.read_log().partition("0.3.0 or older")[2])
        assert read_in_job(mount) == "first"


def test_takeover_needs_neither_the_configuration_nor_the_trust_file(
        cluster, mount, config_path, options):
    config_path.unlink()
    os.unlink(options["trust"])
    for role in ("supervisor", "worker", "supervisor"):
        kill_process(mount, role)
    assert_mount_follows(cluster, mount)


def test_daemon_is_replaced_although_its_peer_address_is_unavailable(cluster, options):
    port = find_free_port()
    cluster.start_proxy()
    mount = cluster.start_mount("--peer-listen", f"127.0.0.1:{port}")
    status = mount.get_status()
    os.kill(status["supervisor_pid"], signal.SIGSTOP)
    os.kill(status["worker_pid"], signal.SIGKILL)
    with socket.socket() as listener:
        def try_bind():
            try:
                return listener.bind(("127.0.0.1", port)) is None
            except OSError:
                return False

        wait_until(try_bind)
        listener.listen()
        os.kill(status["supervisor_pid"], signal.SIGCONT)
        assert_mount_follows(cluster, mount)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root for bind mounts")
def test_daemon_is_replaced_although_its_cache_has_become_read_only(cluster, mount, options):
    subprocess.run(["mount", "--bind", "-o", "ro", options["cache"], options["cache"]], check=True)
    try:
        kill_process(mount, "worker")
        run_zenith("reload", mount.path)
        assert (mount.path / "app/file").read_text() == "first"
    finally:
        subprocess.run(["umount", "--lazy", options["cache"]], check=True)


@pytest.mark.parametrize("mount_options", [[], ["--tag", "production"]])
def test_daemon_is_replaced_in_an_outage_although_its_cache_is_unreadable(
        cluster, tmp_path, mount_options):
    cluster.start_origin()
    revision = cluster.publish({"file": "first"}, "app", "--tag", "production")["revision"]
    mount = cluster.start_mount(*mount_options)
    daemon_pid = mount.get_status()["worker_pid"]
    wait_until(lambda: "serving revision" in mount.read_log())
    cluster.origin.stop()

    def try_replace_cache_with_file():
        """Fails if the daemon creates the directory again in between."""
        mount.cache_directory.rename(tempfile.mkdtemp(dir=tmp_path))
        mount.cache_directory.touch()
        return mount.cache_directory.is_file()

    wait_until(try_replace_cache_with_file)
    os.kill(daemon_pid, signal.SIGKILL)
    wait_until(lambda: mount.read_log().count(f"serving revision {revision}") == 2)
    cluster.origin.start()
    assert run_zenith("run", mount.path, "--", "cat", mount.path / "app/file").stdout == "first"


@pytest.fixture
def mount_with_retired_url(cluster, options):
    """Only a published replica still answers this mount."""
    retired, successor = cluster.start_replica(), cluster.start_replica()
    run_zenith("replicas", "change", cluster.origin.url, "--add", successor.url,
               "--key", cluster.keys / "root.key")
    revision = cluster.publish({"file": "tagged"}, "app", "--tag", "production")["revision"]
    mount = cluster.start_mount(sources=[retired])
    mount.wait_for_revision(revision)
    retired.stop()
    return mount


def test_reload_checks_a_tag_through_the_published_replicas(mount_with_retired_url):
    run_zenith("reload", mount_with_retired_url.path, "--set=tag=production")


@pytest.mark.parametrize("setting", ["pin-replicas", "url={}/other"])
def test_published_replicas_do_not_vouch_for_a_dead_url(cluster, mount_with_retired_url, setting):
    path = mount_with_retired_url.path
    run_zenith("reload", path, "--set", setting.format(cluster.replicas[0].url),
               expected_exit_code=1)
    assert "does not work" in mount_with_retired_url.read_log()
    assert (path / "app/file").read_text() == "tagged"


def test_reload_accepts_a_working_url_while_the_tag_is_moved_back(cluster, options):
    revision = cluster.publish({"file": "tagged"}, "app", "--tag", "production")["revision"]
    mount = cluster.start_mount("--tag", "production")
    cluster.run_publisher_command("tag", "production", revision - 1, "--move-back")
    replica = cluster.start_replica()
    replica.wait_for_revision(revision + 1)
    run_zenith("reload", mount.path, f"--set=url={replica.url}")
    assert mount.get_revision() == revision


def test_reload_with_an_emptied_cache_needs_a_replica(cluster, mount_with_retired_url, tmp_path):
    mount, replica = mount_with_retired_url, cluster.replicas[1]
    assert (mount.path / "app/file").read_text() == "tagged"
    replica.stop()
    mount.cache_directory.rename(tmp_path / "removed-cache")
    assert "stays" in run_zenith("reload", mount.path, expected_exit_code=1).stderr
    assert (mount.path / "app/file").read_text() == "tagged"
    replica.start().wait_for_revision(mount.get_revision())
    run_zenith("reload", mount.path)
    assert_mount_follows(cluster, mount)


@contextlib.contextmanager
def hold_failing_reload(mount, tmp_path):
    mount.stop()
    mount.binary = program = tmp_path / "zenith"
    shutil.copy(ZENITH_BINARY, program)
    mount.start()
    # The trial of this program fails once the test closes the FIFO.
    os.mkfifo(tmp_path / "fifo")
    original = program.rename(tmp_path / "original")
    program.write_text(f"#!/bin/sh\ncd {tmp_path}; exec <fifo; touch started; read line\n")
    program.chmod(0o755)
    with open(tmp_path / "fifo", "r+b", buffering=0):
        os.kill(mount.get_status()["supervisor_pid"], signal.SIGHUP)
        wait_until((tmp_path / "started").exists)
        original.rename(program)
        yield


def test_reload_does_not_take_the_outcome_of_an_overlapping_one(mount, tmp_path):
    with ThreadPoolExecutor() as pool, hold_failing_reload(mount, tmp_path):
        plain_reload = pool.submit(run_zenith, "reload", mount.path)
        result = run_zenith("reload", mount.path, "--set=switch=manual", expected_exit_code=1)
        assert "another reload is in progress" in result.stderr
    plain_reload.result()
    status = mount.get_status()
    assert (status["switch_mode"], status["restart_count"]) == ("auto", 1)
    run_zenith("reload", mount.path, "--set=switch=manual")


# Later releases wait instead.
@pytest.mark.parametrize("old_binary", ["0.1.0", "0.2.0", "0.3.0"], indirect=True)
def test_old_reload_command_reports_an_overlapping_reload(mount, tmp_path, old_binary):
    with hold_failing_reload(mount, tmp_path):
        result = subprocess.run([old_binary, "reload", mount.path], capture_output=True, text=True)
    assert result.returncode == 1 and "another reload is in progress" in result.stderr


@pytest.fixture
def offline_mount_with_root_in_memory(cluster):
    """The cache has the record of the live revision, but not its root catalog."""
    cluster.start_origin()
    mount = cluster.start_mount("--timeout=5s")
    mount.wait_for_revision(cluster.publish({"file": "second"}, "app")["revision"])
    assert read_in_job(mount) == "second"
    cluster.origin.stop()
    wait_until(lambda: mount.get_status()["cache"]["queued_bytes"] == 0)
    (mount.cache_directory / "data-0").rename(cluster.directory / "removed-data")
    return mount


def read_in_job(mount):
    return run_zenith("run", mount.path, "--", "cat", mount.path / "app/file", timeout=60).stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root for a mount namespace")
def test_reload_without_the_root_catalog_on_disk_needs_a_replica(offline_mount_with_root_in_memory):
    mount = offline_mount_with_root_in_memory
    assert "stays" in run_zenith("reload", mount.path, expected_exit_code=1).stderr
    assert read_in_job(mount) == "second"
