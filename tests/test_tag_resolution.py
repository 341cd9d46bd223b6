"""`zenith run --tag` gets the current revision, works offline, and costs few requests."""

import threading
import time

import pytest

from harness import find_free_port, run_zenith, wait_until
from harness.fault_relay import FaultRelay
from harness.processes import TIMEOUT_SECONDS
from harness.third_party import run_squid


def publish_tagged(cluster, content):
    revision = cluster.publish({"file": content}, "app")["revision"]
    cluster.run_publisher_command("tag", "stable", revision, "--force")


def run_tagged_job(mount, tag="stable", **options):
    return run_zenith("run", mount.path, "--tag", tag, "--", "cat", mount.path / "app/file",
                      **options)


def test_moved_tag_resolves_at_once_behind_squid(cluster, tmp_path):
    origin, port = cluster.start_origin(), find_free_port()
    with run_squid([origin.port], tmp_path, port):
        mount = cluster.start_mount(proxies=[f"http://127.0.0.1:{port}"])
        for content in map(str, range(5)):
            publish_tagged(cluster, content)
            for _ in range(2):
                result = run_tagged_job(mount)
                assert (result.stdout, result.stderr) == (content, "")


def test_cached_tag_resolves_offline_with_a_warning_after_a_later_publish(cluster):
    cluster.start_origin()
    publish_tagged(cluster, "tagged")
    mount = cluster.start_mount()
    assert run_tagged_job(mount).stdout == "tagged"
    mount.wait_for_revision(cluster.publish({"file": "later"}, "app")["revision"])
    cluster.origin.stop()
    for _ in range(2):
        result = run_tagged_job(mount)
        assert result.stdout == "tagged"
        assert "may have moved" in result.stderr
        mount.restart()
    assert "cannot resolve tag" in run_tagged_job(mount, "other", expected_exit_code=1).stderr


@pytest.mark.parametrize("has_later_publish", [False, True])
def test_every_tag_resolves_offline_after_a_prefetch(cluster, has_later_publish):
    cluster.start_origin()
    publish_tagged(cluster, "old")
    mount = cluster.start_mount()
    assert run_tagged_job(mount).stdout == "old"
    result = cluster.publish({"file": "new"}, "app", "--tag=unused", "--tag=stable", "--move-tag")
    mount.wait_for_revision(result["revision"])
    run_zenith("prefetch", mount.path)
    if has_later_publish:
        mount.wait_for_revision(cluster.publish({"file": "later"}, "other")["revision"])
    cluster.origin.stop()
    for _ in range(2):
        for tag in ("unused", "stable"):
            job = run_tagged_job(mount, tag)
            assert job.stdout == "new" and "may have moved" in job.stderr
        mount.restart()


def test_records_of_the_least_recently_used_tags_are_removed(cluster):
    cluster.start_origin()
    publish_tagged(cluster, "content")
    mount = cluster.start_mount("--cache-size=8M", "--tag=stable")
    followed_files = list(mount.cache_directory.glob("**/tags/*/1"))
    assert len(followed_files) == 1
    for index in range(100):
        cluster.run_publisher_command("tag", f"nightly{index}", 1)
        assert run_tagged_job(mount, f"nightly{index}").stdout == "content"
    assert len(list(followed_files[0].parents[1].iterdir())) <= 64
    assert followed_files[0].exists()
    cluster.origin.stop()
    assert run_tagged_job(mount.restart(), "nightly70").stdout == "content"


def test_record_of_a_tag_in_use_outlasts_those_of_tags_that_are_used_once(cluster):
    cluster.start_origin()
    publish_tagged(cluster, "content")
    names = [f"nightly{index}" for index in range(70)]
    for name in names:
        cluster.run_publisher_command("tag", name, 1)
    mount = cluster.start_mount("--cache-size=8M")
    for name in names:
        assert run_tagged_job(mount).stdout == run_tagged_job(mount, name).stdout == "content"
    mount.wait_for_revision(cluster.publish({"file": "later"}, "other")["revision"])
    cluster.origin.stop()
    assert run_tagged_job(mount).stdout == "content"


def test_revision_that_a_purge_has_not_changed_resolves_offline(cluster):
    cluster.start_origin()
    cluster.publish({"file": "cached"}, "app")
    cluster.publish({"secret": "password" * 10, "file": ""}, "other")
    mount = cluster.start_mount()
    command = ["run", mount.path, "--revision", 1, "--", "cat", mount.path / "app/file"]
    assert run_zenith(*command).stdout == "cached"
    cluster.run_publisher_command("purge", "other/secret")
    mount.wait_for_revision(3)
    assert run_zenith(*command).stdout == "cached"
    mount.wait_for_revision(cluster.publish({"file": "later"}, "later")["revision"])
    cluster.origin.stop()
    assert run_zenith(*command).stdout == "cached"


def test_adopted_revision_resolves_offline_after_a_later_publish(cluster):
    cluster.start_origin()
    revision = cluster.publish({"file": "cached"}, "app")["revision"]
    mount = cluster.start_mount()
    assert (mount.path / "app/file").read_text() == "cached"
    mount.wait_for_revision(cluster.publish({"file": "later"}, "other")["revision"])
    cluster.origin.stop()
    job = run_zenith("run", mount.path, "--revision", revision, "--",
                     "cat", mount.path / "app/file")
    assert job.stdout == "cached"


def test_mistyped_names_share_their_requests(cluster):
    with FaultRelay(cluster.start_origin().port) as relay:
        publish_tagged(cluster, "tagged")
        mount = cluster.start_mount(sources=[relay])
        start_time = time.monotonic()
        for number in range(900, 1200):
            assert not (mount.path / f".zenith/revisions/{number}").exists()
        for index in range(30):
            assert "no tag" in run_tagged_job(mount, f"typo{index}", expected_exit_code=1).stderr
        assert relay.paths.count("/manifest") <= 6 + (time.monotonic() - start_time)


def test_new_revision_and_tag_resolve_behind_squid_after_mistyped_numbers(cluster, tmp_path):
    origin, port = cluster.start_origin(), find_free_port()
    publish_tagged(cluster, "old")
    with run_squid([origin.port], tmp_path, port):
        mount = cluster.start_mount(proxies=[f"http://127.0.0.1:{port}"])
        run_tagged_job(mount)
        for tag, template in (("second", "--tag=second"), ("third", "--revision={revision}")):
            for number in range(900, 910):
                assert not (mount.path / f".zenith/revisions/{number}").exists()
            selector = template.format(**cluster.publish({"file": tag}, "app", "--tag", tag))
            job = run_zenith("run", mount.path, selector, "--", "cat", mount.path / "app/file")
            assert job.stdout == tag


def test_moved_tag_resolves_or_warns_behind_a_zenith_proxy_whose_long_poll_is_late(cluster):
    with FaultRelay(cluster.start_origin().port) as relay:
        publish_tagged(cluster, "old")
        cluster.start_proxy(allowed=[relay])
        mount = cluster.start_mount(sources=[relay])
        assert run_tagged_job(mount).stdout == "old"
        is_released = threading.Event()

        def hold_long_polls(path, status, body):
            if "?" in path:
                is_released.wait(TIMEOUT_SECONDS)
            return status, body

        relay.rewrite = hold_long_polls
        try:
            publish_tagged(cluster, "new")
            result = run_tagged_job(mount)
            assert (result.stdout, result.stderr) == ("new", "")
            relay.is_cut = True
            publish_tagged(cluster, "unreachable")
            result = run_tagged_job(mount)
            assert result.stdout == "new" and "may have moved" in result.stderr
        finally:
            is_released.set()


def test_tag_from_a_mirror_has_a_warning_while_the_current_source_is_silent(cluster):
    with FaultRelay(cluster.start_origin().port) as relay:
        publish_tagged(cluster, "old")
        mirror = cluster.start_replica(upstreams=[relay])
        mirror.wait_for_revision(cluster.origin.get_revision())
        mount = cluster.start_mount(sources=[relay, mirror])
        assert run_tagged_job(mount).stderr == ""
        relay.is_cut = True
        cluster.publish({"file": "new"}, "app", "--tag", "stable", "--move-tag", wait=False)
        result = run_tagged_job(mount)
        assert result.stdout == "old" and "may have moved" in result.stderr


def test_tag_has_a_warning_only_while_a_replica_does_not_answer(cluster):
    cluster.start_origin(replica_count=3)
    cluster.publish({"file": "tagged"}, "app", "--tag", "stable")
    mount = cluster.start_mount()
    cluster.replicas[0].kill()
    assert f"arrived from {cluster.replicas[0].url}" in run_tagged_job(mount).stderr
    cluster.replicas[0].start()
    wait_until(lambda: run_tagged_job(mount).stderr == "")
