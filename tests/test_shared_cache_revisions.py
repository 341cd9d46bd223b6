"""Mounts of one repository that share a cache share its blocks, and not their revisions."""

import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness import ZENITH_BINARY, run_zenith, wait_until
from harness.cluster import Mount, Server
from harness.exports import run_export
from harness.fault_relay import FaultRelay
from harness.repositories import wait_until_ready
from test_origin_signatures import rotate_signing_key
from test_published_replicas import change_replicas

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root for namespaces")


@pytest.fixture(autouse=True)
def publish_first_revision(cluster):
    cluster.start_origin()
    publish_release(cluster, "1")


@pytest.fixture
def mirror(cluster):
    """Stays at revision 1, while the origin has revision 2."""
    with FaultRelay(cluster.origin.port) as relay:
        replica = cluster.start_replica(upstreams=[relay])
        replica.wait_for_revision(1)
        relay.is_cut = True
        publish_release(cluster, "2")
        yield replica


def publish_release(cluster, text):
    return cluster.publish({"file": text}, "app", "--tag=stable", "--move-tag", wait=False)


def start_mount(cluster, url, *options, binary=ZENITH_BINARY):
    mount = Mount(cluster.directory / f"mount{len(cluster.mounts)}", [url],
                  ["--trust", cluster.trust_key, *options], cluster.directory / "cache")
    cluster.mounts.append(mount)
    mount.binary = binary
    return mount.start()


def run_pilot(cluster, url, *options, path="/mnt", file="app/file", **run_options):
    return run_zenith("exec", url, "--trust", cluster.trust_key, "--at", path, *options,
                      "--cache", cluster.directory / "cache", "--", "cat", f"{path}/{file}",
                      **run_options)


def export_store(cluster, name):
    run_export(cluster, "store", cluster.directory / name, "app")
    return f"file://{cluster.directory / name}"


def kill_process(mount, role):
    status = mount.get_status()
    os.kill(status[role], signal.SIGKILL)
    wait_until(lambda: mount.get_status()["restart_count"] > status["restart_count"])


def assert_keeps_revision(mount, number):
    for restart in (lambda: None, lambda: run_zenith("reload", mount.path),
                    lambda: kill_process(mount, "worker_pid"), mount.restart):
        restart()
        job = run_zenith("run", mount.path, "--", "cat", mount.path / "app/file")
        assert (job.stdout, job.stderr) == (str(number), "")
        assert mount.get_revision() == number


@pytest.mark.parametrize("options", [[], ["--tag=stable"]], ids=["newest", "tag"])
@pytest.mark.parametrize("step", [1, -1], ids=["lagging_first", "lagging_last"])
def test_mount_stays_on_the_revision_of_its_own_source(cluster, mirror, options, step):
    sources = [mirror, cluster.origin][::step]
    lagging, current = [start_mount(cluster, source.url, *options) for source in sources][::step]
    assert_keeps_revision(lagging, 1)
    assert_keeps_revision(current, 2)


@needs_root
def test_pilot_stays_on_the_revision_of_its_own_source_and_never_goes_back(cluster, mirror):
    assert run_pilot(cluster, cluster.origin.url).stdout == "2"
    assert run_pilot(cluster, mirror.url, path="/media").stdout == "1"
    assert run_pilot(cluster, mirror.url).stdout == "2"


def test_manual_mount_never_gets_the_revision_that_another_has_followed(cluster):
    manual = start_mount(cluster, cluster.origin.url, "--tag=stable", "--switch=manual")
    automatic = start_mount(cluster, cluster.origin.url, "--tag=stable")
    automatic.wait_for_revision(publish_release(cluster, "2")["revision"])
    run_zenith("reload", manual.path)
    cluster.run_publisher_command("tag", "stable", 1, "--move-back")
    assert run_zenith("switch", manual.path).stdout == "already at revision 1\n"
    assert_keeps_revision(manual, 1)


@needs_root
def test_each_store_shows_its_own_revision(cluster):
    urls = [export_store(cluster, "first")]
    publish_release(cluster, "2")
    urls.append(export_store(cluster, "second"))
    publish_release(cluster, "3")
    urls.append(cluster.origin.url)
    assert [run_pilot(cluster, url).stdout for url in urls[::-1] + urls] == list("321123")
    for number, url in reversed(list(enumerate(urls, 1))):
        assert_keeps_revision(start_mount(cluster, url), number)


def test_mount_of_a_store_that_went_back_is_refused(cluster):
    export_store(cluster, "backup")
    publish_release(cluster, "2")
    mount = start_mount(cluster, export_store(cluster, "store"))
    mount.stop()
    shutil.rmtree(cluster.directory / "store")
    (cluster.directory / "backup").rename(cluster.directory / "store")
    error = run_zenith(*mount.arguments, expected_exit_code=1, timeout=60).stderr
    assert "the store's highest revision is 1, and a mount never goes back from 2" in error


def test_running_mount_keeps_its_store(cluster):
    export_store(cluster, "first")
    link = cluster.directory / "current"
    link.symlink_to("first")
    mount = start_mount(cluster, f"file://{link}")
    publish_release(cluster, "2")
    second_url = export_store(cluster, "second")
    link.unlink()
    link.symlink_to("second")
    run_zenith("reload", mount.path)
    run_zenith("reload", mount.path, f"--set=url={second_url}", expected_exit_code=1)
    assert "the store of a running mount cannot change" in mount.read_log()
    assert mount.get_status()["adopted_revision"] == 1
    copy = shutil.copytree(cluster.directory / "first", cluster.directory / "copy")
    run_zenith("reload", mount.path, f"--set=url=file://{copy}")
    assert (mount.path / "app/file").read_text() == "1"


@needs_root
def test_tagged_pilot_leaves_the_files_of_another_readable_in_an_outage(cluster):
    url = cluster.origin.url
    # With these, the directory has a catalog of its own.
    cluster.publish({f"file{index}": "cached" for index in range(3000)}, "large")
    assert run_pilot(cluster, url, file="large/file0").stdout == "cached"
    cluster.publish({"added": ""}, "large", "--overlay")
    assert run_pilot(cluster, url, "--tag=stable").stdout == "1"
    cluster.origin.stop()
    assert run_pilot(cluster, url, "--timeout=5s", file="large/file0").stdout == "cached"


@pytest.mark.parametrize("options", [[], ["--tag=stable"]], ids=["newest", "tag"])
def test_first_start_in_an_outage_takes_the_revision_of_another_mount(cluster, options):
    run_zenith("prefetch", start_mount(cluster, cluster.origin.url, *options).path / "app")
    cluster.origin.stop()
    mount = start_mount(cluster, cluster.origin.url, "--timeout=2s", *options)
    assert (mount.path / "app/file").read_text() == "1"


@needs_root
@pytest.mark.parametrize("has_record", [False, True])
def test_pilot_in_an_outage_is_refused_on_a_revision_whose_withdrawal_the_cache_has(
        cluster, has_record):
    publish_release(cluster, "2")
    mount = start_mount(cluster, cluster.origin.url, "--tag=stable")
    if has_record:
        run_pilot(cluster, cluster.origin.url, "--tag=stable")
    cluster.run_publisher_command("tag", "stable", 1, "--move-back")
    wait_until(lambda: "never goes back" in mount.get_status()["problem"])
    run_zenith("prefetch", mount.path / "app")
    cluster.origin.stop()
    job = run_pilot(cluster, cluster.origin.url, "--tag=stable", "--timeout=2s",
                    expected_exit_code=1)
    assert job.stdout == "" and ("never goes back from 2" in job.stderr) == has_record
    if not has_record:
        wait_until_ready(cluster.origin.start())
        assert run_pilot(cluster, cluster.origin.url, "--tag=stable").stdout == "1"


@needs_root
def test_pilot_starts_in_and_after_an_outage_if_only_a_mount_has_a_withdrawn_revision(cluster):
    def run_tagged_pilot():
        return run_pilot(cluster, cluster.origin.url, "--tag=stable", "--timeout=2s").stdout

    mount = start_mount(cluster, cluster.origin.url, "--tag=stable")
    assert run_tagged_pilot() == "1"
    publish_release(cluster, "2")
    mount.wait_for_revision(2)
    cluster.run_publisher_command("tag", "stable", 1, "--move-back")
    assert run_tagged_pilot() == "1"
    revision = cluster.publish({"file": ""}, "other")["revision"]
    wait_until(lambda: (status := mount.get_status())["adopted_revision"] == revision
               and "never goes back" in status["problem"])
    cluster.origin.stop()
    assert run_tagged_pilot() == "1"
    wait_until_ready(cluster.origin.start())
    assert run_tagged_pilot() == "1"


@needs_root
@pytest.mark.parametrize("options", [[], ["--tag=stable"]], ids=["newest", "tag"])
@pytest.mark.parametrize("source", ["genuine", "stopped_copy", "running_copy"])
def test_pilot_in_an_outage_never_gets_a_revision_that_the_cache_knows_to_be_void(
        cluster, source, options):
    cluster.origin.stop()
    directory = shutil.copytree(cluster.origin.directory, cluster.directory / "copy")
    key_path = shutil.copy(cluster.keys / "signing.key", cluster.directory / "copy.key")
    copy = Server("origin", directory, ["--key", key_path])
    run_zenith(*copy.arguments, "--next-revision", 100000)
    genuine, cluster.origin = cluster.origin, copy.start()
    publish_release(cluster, "voided")
    assert run_pilot(cluster, copy.url, *options).stdout == "voided"
    copy.stop()
    cluster.origin = genuine.start()
    rotate_signing_key(cluster)
    run_zenith("prefetch", start_mount(cluster, genuine.url, *options).path / "app")
    genuine.stop()
    if source == "running_copy":
        cluster.origin = copy.start()
    url = genuine.url if source == "genuine" else copy.url
    assert run_pilot(cluster, url, "--timeout=2s", *options).stdout == "1"


@needs_root
@pytest.mark.parametrize("options", [[], ["--tag=stable"]], ids=["newest", "tag"])
def test_pilot_in_an_outage_gets_what_a_mount_of_its_sources_has_prefetched(cluster, options):
    assert run_pilot(cluster, cluster.origin.url, *options).stdout == "1"
    mount = start_mount(cluster, cluster.origin.url, *options)
    mount.wait_for_revision(publish_release(cluster, "2")["revision"])
    run_zenith("prefetch", mount.path / "app")
    cluster.origin.stop()
    assert run_pilot(cluster, cluster.origin.url, *options).stdout == "2"


@needs_root
def test_pilot_of_a_lagging_mirror_is_refused_on_a_revision_whose_withdrawal_the_cache_has(cluster):
    publish_release(cluster, "2")
    with FaultRelay(cluster.origin.port) as relay:
        lagging = cluster.start_replica(upstreams=[relay])
        lagging.wait_for_revision(2)
        relay.is_cut = True
        assert run_pilot(cluster, lagging.url, "--tag=stable").stdout == "2"
        cluster.run_publisher_command("tag", "stable", 1, "--move-back")
        run_zenith("prefetch", start_mount(cluster, cluster.origin.url, "--tag=stable").path)
        job = run_pilot(cluster, lagging.url, "--tag=stable", expected_exit_code=1)
        assert "never goes back from 2" in job.stderr


@needs_root
@pytest.mark.parametrize("has_state_directory", [False, True])
def test_new_kind_of_pilot_starts_although_the_cache_disk_is_full(
        cluster, has_state_directory, monkeypatch):
    cache = cluster.directory / "cache"
    if has_state_directory:
        monkeypatch.setenv("XDG_STATE_HOME", str(cache / "state"))
    cache.mkdir()
    with contextlib.ExitStack() as stack:
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=16m,mode=755", "tmpfs", cache])
        stack.callback(subprocess.run, ["umount", "--lazy", cache], check=True)
        run_pilot(cluster, cluster.origin.url)
        with pytest.raises(OSError):
            (cache / "filler").write_bytes(bytes(16 << 20))
        option = "--pin-replicas" if has_state_directory else "--tag=stable"
        assert run_pilot(cluster, cluster.origin.url, option).stdout == "1"


def test_new_mount_removes_the_oldest_of_too_many_records(cluster):
    parent = cluster.directory / "cache/mounts"
    for index in range(300):
        (parent / str(index) / "trust").mkdir(parents=True)
        for path in (parent / str(index), parent / str(index) / "trust"):
            os.utime(path, (index, index))
    start_mount(cluster, cluster.origin.url)
    assert sorted(map(int, os.listdir(parent))) == list(range(108, 300))


@needs_root
def test_first_pilot_of_a_tag_uses_the_published_replicas_that_the_cache_has(cluster):
    retired = cluster.start_replica()
    change_replicas(cluster, add=[cluster.origin])
    retired.wait_for_revision(cluster.origin.get_revision())
    assert run_pilot(cluster, retired.url).stdout == "1"
    retired.stop()
    publish_release(cluster, "2")
    assert run_pilot(cluster, retired.url, "--tag=stable").stdout == "2"


@pytest.mark.parametrize("options", [[], ["--tag=stable"]], ids=["newest", "tag"])
def test_locks_of_a_stopped_mount_block_no_other(cluster, options):
    mount = start_mount(cluster, cluster.origin.url, *options)
    paths = [*mount.cache_directory.glob("t*/**/lock"),
             *Path(os.environ["XDG_STATE_HOME"]).glob("zenith-mount/*")]
    with contextlib.ExitStack() as stack:
        for path in paths:
            file = stack.enter_context(path.open("r+"))
            fcntl.flock(file, fcntl.LOCK_EX)
            fcntl.lockf(file, fcntl.LOCK_EX, 512)
        mount.wait_for_revision(publish_release(cluster, "2")["revision"])
        run_zenith("probe", mount.path)
        run_zenith("prefetch", mount.path / "app")
        cluster.origin.stop()
        assert (mount.restart().path / "app/file").read_text() == "2"
    mount.stop()
    shutil.rmtree(mount.cache_directory)
    assert any(b"00000002 " in path.read_bytes()[512:] for path in paths if path.exists())


@pytest.mark.parametrize("options", [[], ["--tag=stable"]], ids=["newest", "tag"])
@pytest.mark.parametrize("old_binary", ["0.5.0"], indirect=True)
def test_mounts_that_shared_one_record_do_not_go_back_after_an_upgrade(
        cluster, mirror, old_binary, options):
    mounts = [start_mount(cluster, cluster.origin.url, *options, binary=old_binary)
              for _ in range(3)]
    run_zenith("prefetch", mounts[0].path / "app")
    cluster.origin.stop()
    for mount in mounts[1:]:
        mount.binary = ZENITH_BINARY
        mount.arguments[1] = mirror.url
        assert (mount.restart().path / "app/file").read_text() == "2"
    mounts[0].restart()
    mounts[2].binary = old_binary
    for mount in (mounts[0], mounts[1].restart(), mounts[2].restart()):
        assert (mount.path / "app/file").read_text() == "2"
