"""A command does not commit what it has decided on a state that has changed since."""

import contextlib
import json
import random
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path

import pytest

from harness import run_zenith, wait_until, write_tree
from harness.browsing import run_reader_command
from harness.cvmfs_repository import CvmfsRepository
from harness.fault_relay import (
    ABORT_REQUEST_TYPE, COMMIT_REQUEST_TYPE, CONFIRM_REQUEST_TYPE, PURGE_REQUEST_TYPE,
    UPLOAD_REQUEST_TYPE, FaultRelay,
)
from harness.replication import EXIT_UNCONFIRMED, publish_unconfirmed
from harness.repositories import destroy_disk, list_root, wait_until_ready
from harness.transactions import EXIT_CONFLICT
from test_import_cvmfs import run_import
from test_purge_overlap import run_around
from test_tag_moves import list_tags

LARGE_CONTENT = random.Random(1).randbytes(12 << 20)  # Its upload precedes the review.


@pytest.fixture
def app_cluster(cluster):
    cluster.start_origin()
    cluster.publish({"settings": "public", "tool": "1"}, "app", "--tag=first")
    return cluster


def run_before(action):
    """Returns a request handler for run_around."""
    def handle_request(forward):
        action()
        return forward()

    return handle_request


def replace_origin(cluster, content, path):
    """To a command with one URL, a successor with a later revision looks like this restart."""
    def publish_and_restart():
        cluster.publish(content, path)
        wait_until_ready(cluster.origin.restart())

    return run_before(publish_and_restart)


def read_file(cluster, *arguments):
    return run_reader_command(cluster, "cat", *arguments).stdout


def test_tag_names_the_revision_of_the_successor(app_cluster):
    handler = replace_origin(app_cluster, {"tool": "2"}, "app")
    run_around(app_cluster, COMMIT_REQUEST_TYPE, handler, "tag", "production")
    assert list_tags(app_cluster)["production"] == 2


def test_absent_path_that_the_successor_has_is_not_reported_as_removed(app_cluster):
    handler = replace_origin(app_cluster, {"tool": "2"}, "faulty")
    run_around(app_cluster, CONFIRM_REQUEST_TYPE, handler, "rm", "faulty", "--allow=missing-path",
               expected_exit_code=EXIT_CONFLICT)


@pytest.mark.parametrize("path, expected_exit_code", [("app", EXIT_CONFLICT), ("other", 0)])
def test_purge_continues_only_with_the_same_content(app_cluster, path, expected_exit_code):
    handler = replace_origin(app_cluster, {"settings": "secret", "tool": "2"}, path)
    run_around(app_cluster, PURGE_REQUEST_TYPE, handler, "purge", "app/settings", "--timeout=10m",
               expected_exit_code=expected_exit_code)
    listing = run_reader_command(app_cluster, "ls", "app", "--revision=first").stdout
    assert ("settings" in listing) == (path == "app")


@pytest.mark.parametrize("old_binary", ["0.5.0"], indirect=True)
def test_released_successor_does_not_confirm_an_outdated_result(app_cluster, old_binary):
    app_cluster.origin.binary = old_binary
    handler = replace_origin(app_cluster, {"tool": "2"}, "faulty")
    run_around(app_cluster, CONFIRM_REQUEST_TYPE, handler, "rm", "faulty", "--allow=missing-path",
               expected_exit_code=EXIT_CONFLICT)


def lose_unconfirmed_revisions(cluster):
    destroy_disk(cluster.origin)
    cluster.replicas[0].start()
    wait_until_ready(cluster.origin.start())


@pytest.mark.parametrize("command, expected_names", [
    (["publish", "--symlink=link=app"], ["app", "link", "other"]),
    (["cp", "app", "copy"], ["app", "copy", "other"]),
    (["rm", "app"], ["other"]),
])
def test_command_with_one_url_starts_over_without_its_lost_base(cluster, command, expected_names):
    cluster.start_origin(replica_count=1)
    cluster.publish({"app/tool": "1", "other/tool": "1"}, "/")
    cluster.replicas[0].stop()
    publish_unconfirmed(cluster, "lost")
    handler = run_before(lambda: lose_unconfirmed_revisions(cluster))
    run_around(cluster, COMMIT_REQUEST_TYPE, handler, *command, "--retry-timeout=10m",
               "--confirm-timeout=10m")
    assert list_root(cluster, cluster.origin) == expected_names


def test_lost_purge_is_not_confirmed_by_a_later_one(cluster):
    cluster.start_origin(replica_count=1)
    cluster.publish({"first": "one", "second": "two", "tool": "1"}, "app")
    cluster.replicas[0].stop()
    with FaultRelay(cluster.origin.port) as relay, ThreadPoolExecutor() as executor:
        future = executor.submit(run_zenith, "purge", relay.url, "app/first", "--json", "--key",
                                 cluster.publisher_key, "--timeout=10s", "--retry-timeout=10m",
                                 expected_exit_code=EXIT_UNCONFIRMED)
        wait_until(lambda: future.done() or sum("/status" in path for path in relay.paths) > 1,
                   "the wait for the servers")
        lose_unconfirmed_revisions(cluster)
        cluster.run_publisher_command("purge", "app/second", "--timeout=10m")
        servers = json.loads(future.result().stdout).get("servers", [])
    assert not any(server["purged"] for server in servers)
    assert read_file(cluster, "app/first") == "one"


@pytest.mark.parametrize("path, content", [
    ("nightly/Mon", None),
    ("nightly/Thu", {"tool": "4", "data": Path("../Mon/tool")}),
    ("analysis", {"tool": "4", "data": Path("/sw/nightly/Mon/tool")}),
    ("analysis", {"tool": "4", "data": Path("../nightly/$(BUILD:-Mon)/tool")}),
    ("analysis", {"tool": "4", "data": Path("../nightly/$(BUILD)/tool")}),
])
def test_expire_conflicts_with_a_publish_that_needs_its_entry(cluster, tmp_path, path, content):
    """The first publish repeats the entry, and the others link to it."""
    cluster.start_origin()
    source = write_tree(tmp_path / "source", {"tool": "1"})
    for day in ("Mon", "Tue", "Wed"):
        cluster.publish(source, f"nightly/{day}")
    handler = run_before(lambda: cluster.publish(content or source, path))
    run_around(cluster, COMMIT_REQUEST_TYPE, handler, "expire", "nightly", "--keep-last=2",
               expected_exit_code=EXIT_CONFLICT)
    assert read_file(cluster, "nightly/Mon/tool") == "1"


@pytest.mark.parametrize("content, expected_exit_code", [
    ({"settings": "new"}, EXIT_CONFLICT), ({"settings": "new", "tool": "2"}, 0),
])
def test_replacement_conflicts_only_if_it_breaks_a_concurrent_link(app_cluster, tmp_path, content,
                                                                   expected_exit_code):
    links = {"bin/own": "1", "bin/tool": Path("../../../app/tool")}
    handler = run_before(lambda: app_cluster.publish(links, "views/first"))
    run_around(app_cluster, COMMIT_REQUEST_TYPE, handler, "publish",
               write_tree(tmp_path / "source", content), "--path=app",
               expected_exit_code=expected_exit_code)


def test_publish_with_a_base_revision_outlasts_a_collection(app_cluster, tmp_path):
    def publish_and_collect():
        app_cluster.publish({"tool": "1"}, "third")
        app_cluster.run_publisher_command("gc", "--grace=0")

    app_cluster.publish({"tool": "1"}, "second")
    source = write_tree(tmp_path / "source", {"tool": LARGE_CONTENT})
    run_around(app_cluster, UPLOAD_REQUEST_TYPE, run_before(publish_and_collect), "publish", source,
               "--path=app", "--base-revision=first")


@pytest.mark.parametrize("option, expected_exit_code", [
    ("--base-revision=first", EXIT_CONFLICT), ("--tag=first", 1), ("--remove=absent", 1),
])
def test_known_refusal_precedes_the_upload(app_cluster, option, expected_exit_code):
    app_cluster.publish({"tool": "hotfix"}, "app", "--overlay")
    source = write_tree(app_cluster.directory / "edited", {"tool": LARGE_CONTENT})
    uploaded_bytes = app_cluster.origin.get_metric("zenith_origin_uploaded_bytes_total")
    app_cluster.run_publisher_command("publish", source, "--path=app", option,
                                      expected_exit_code=expected_exit_code)
    assert app_cluster.origin.get_metric("zenith_origin_uploaded_bytes_total") == uploaded_bytes


@pytest.mark.parametrize("next_tags", [["production"], []])
def test_import_does_not_undo_a_concurrent_tag_move(app_cluster, tmp_path, next_tags):
    """The import would move the tag, or remove it."""
    class FilesWithTagMove(dict):
        def get(self, path):
            if path.endswith("C") and list_tags(app_cluster)["production"] != 3:
                app_cluster.run_publisher_command("tag", "production", 3, "--move-tag")
            return super().get(path)

    with contextlib.closing(CvmfsRepository(tmp_path / "master.pub")) as old:
        old.publish(write_tree(tmp_path / "tree", {"version": "1"}), "production")
        run_import(app_cluster, old, "--path=old", "--tags")
        assert app_cluster.publish({"tool": "2"}, "app")["revision"] == 3
        del old.tags["production"]
        old.publish(write_tree(tmp_path / "tree", {"version": "2"}), *next_tags)
        old.files = FilesWithTagMove(old.files)
        run_import(app_cluster, old, "--path=old", "--tags", expected_exit_code=EXIT_CONFLICT)
    assert list_tags(app_cluster)["production"] == 3


def test_upload_that_arrives_after_the_confirmation_is_refused(app_cluster, tmp_path):
    delayed_bodies = []

    def delay_first_upload(request_body, forward):
        if len(request_body) < 1 << 20 or delayed_bodies:
            return forward()
        delayed_bodies.append(request_body)
        raise ConnectionResetError()

    source = write_tree(tmp_path / "source", {"tool": LARGE_CONTENT})
    with FaultRelay(app_cluster.origin.port) as relay:
        relay.intercept = delay_first_upload
        run_zenith("publish", relay.url, source, "--path=next", "--key", app_cluster.publisher_key)
    with contextlib.closing(HTTPConnection("127.0.0.1", app_cluster.origin.port)) as connection:
        connection.request("POST", "/publish", delayed_bodies[0])
        assert b"session has ended" in connection.getresponse().read()


def test_finished_and_abandoned_sessions_keep_no_threads(app_cluster, tmp_path):
    def drop_abort(_):
        raise ConnectionResetError()

    source = write_tree(tmp_path / "source", {"tool": LARGE_CONTENT})
    run_around(app_cluster, ABORT_REQUEST_TYPE, drop_abort, "publish", source, "--path=next",
               "--symlink=link=absent", expected_exit_code=1)
    assert app_cluster.origin.get_metric("zenith_origin_sessions") == 1
    task_directory = Path(f"/proc/{app_cluster.origin.process.pid}/task")

    def has_verifier_thread():
        with contextlib.suppress(OSError):
            names = [(task / "comm").read_text() for task in task_directory.iterdir()]
            return "verify-catalog\n" in names
        return True

    wait_until(lambda: not has_verifier_thread(), "the end of the sessions' threads")
