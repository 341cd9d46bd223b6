"""A publish or repack that overlaps a purge does not bring the purged file back."""

import random
import signal
import subprocess
import threading

import pytest

from harness import ZENITH_BINARY, run_zenith, wait_until, write_tree
from harness.browsing import run_reader_command
from harness.fault_relay import COMMIT_REQUEST_TYPE, QUERY_REQUEST_TYPE, FaultRelay
from harness.repositories import find_largest_object, get_status, wait_until_ready
from harness.stored_copies import list_copies
from harness.transactions import EXIT_CONFLICT

SECRET = random.Random(1).randbytes(2000).hex()
LIBRARY = random.Random(2).randbytes(1 << 20)


def run_around(cluster, request_type, handle_request, command, *arguments, **options):
    """Runs `command`, whose first request of `request_type` goes to handle_request(forward)."""
    with FaultRelay(cluster.origin.port) as relay:
        was_intercepted = relay.intercept_once(request_type, handle_request)
        key_option = ["--key", cluster.publisher_key]
        result = run_zenith(command, relay.url, *arguments, *key_option, **options)
    assert was_intercepted()
    return result


def purge_secret(cluster, restarts_origin):
    cluster.run_publisher_command("purge", "app/etc/licence")
    if restarts_origin:
        wait_until_ready(cluster.origin.restart())


def list_secret_paths(cluster):
    names = run_reader_command(cluster, "ls", "--recursive").stdout.split()
    return [name for name in names if name.endswith("licence")]


def test_publish_does_not_start_over_after_a_purge(cluster, tmp_path):
    cluster.start_origin()
    # A library of this size shares a pack with the licence, and its chunks with the next build.
    library = LIBRARY[:400_000]
    cluster.publish({"etc/licence": SECRET, "tool.so": library}, "app")
    source = write_tree(tmp_path / "source", {"etc/licence": SECRET, "tool.so": library + b"fix"})

    def purge_after_reply(forward):
        response = forward()
        purge_secret(cluster, restarts_origin=False)
        return response

    result = run_around(cluster, QUERY_REQUEST_TYPE, purge_after_reply, "publish", source,
                        "--path=next", expected_exit_code=EXIT_CONFLICT)
    assert "starting over" in result.stderr
    assert list_secret_paths(cluster) == []


@pytest.mark.parametrize("restarts_origin", [False, True])
def test_repack_does_not_restore_a_purged_file(cluster, restarts_origin):
    cluster.start_origin()
    profile = f"zenith-profile 1\n0 {len(SECRET)} {len(SECRET)} etc/licence\n" + "".join(
        f"{offset} 4096 {len(LIBRARY)} tool.so\n" for offset in range(0, len(LIBRARY), 1 << 16))
    cluster.publish({"tool.so": LIBRARY, ".zenith-profiles/job": profile}, "app",
                    "--no-start-packs")
    cluster.publish({"etc/licence": SECRET}, "app", "--overlay", "--no-start-packs")

    def purge_before_request(forward):
        purge_secret(cluster, restarts_origin)
        return forward()

    result = run_around(cluster, COMMIT_REQUEST_TYPE, purge_before_request, "repack", "app",
                        expected_exit_code=None)
    assert list_secret_paths(cluster) == []
    mirror = cluster.start_replica()
    mirror.wait_for_revision(cluster.origin.get_revision())
    assert list_copies(mirror.directory, SECRET.encode()) == []
    assert "conflict" in result.stderr


def test_committed_publish_is_confirmed_after_a_purge_and_a_restart(cluster, tmp_path):
    cluster.start_origin()
    cluster.publish({"etc/licence": SECRET}, "app")

    def lose_reply(forward):
        forward().read()
        purge_secret(cluster, restarts_origin=True)
        raise ConnectionResetError()

    source = write_tree(tmp_path / "source", {"tool.so": LIBRARY})
    result = run_around(cluster, COMMIT_REQUEST_TYPE, lose_reply, "publish", source, "--path=next")
    assert "revision 2 confirmed" in result.stdout


@pytest.mark.parametrize("restarts_origin", [False, True])
def test_copy_from_before_a_purge_needs_force(cluster, tmp_path, restarts_origin):
    cluster.start_origin()
    source = write_tree(tmp_path / "source", {"etc/licence": SECRET, "tool.so": LIBRARY})
    cluster.publish(source, "app")
    purge_secret(cluster, restarts_origin)
    write_tree(source, {"hotfix": random.Random(3).randbytes(2 << 20)})
    arguments = ["publish", source, "--path=app", "--base-revision=1"]
    cluster.run_publisher_command(*arguments, expected_exit_code=EXIT_CONFLICT)
    assert list_copies(cluster.origin.directory, SECRET.encode()) == []
    (source / "etc/licence").unlink()
    cluster.run_publisher_command(*arguments, "--force")
    assert list_secret_paths(cluster) == []


def test_delayed_upload_does_not_restore_a_purged_pack(cluster, tmp_path):
    origin = cluster.start_origin()
    source = write_tree(tmp_path / "source", {"etc/licence": SECRET, "tool": "kept"})
    copies = []

    def purge_before_upload(forward):
        cluster.publish(source, "app")
        purge_secret(cluster, restarts_origin=False)
        response = forward()
        for name in ("state/staging", "objects"):  # An upload is renamed in this order.
            copies.extend(list_copies(origin.directory / name, SECRET.encode()))
        return response

    run_around(cluster, COMMIT_REQUEST_TYPE, purge_before_upload, "publish", source,
               "--path=next", expected_exit_code=EXIT_CONFLICT)
    assert copies == []


def test_refused_publish_after_a_purge_leaves_no_purged_pack(cluster, tmp_path):
    origin = cluster.start_origin()
    source = write_tree(tmp_path / "source", {"etc/licence": SECRET})
    cluster.publish(source, "app")
    purge_secret(cluster, restarts_origin=False)

    def publish_before_commit(forward):
        cluster.publish({"tool": "other"}, "next")
        return forward()

    run_around(cluster, COMMIT_REQUEST_TYPE, publish_before_commit, "publish", source,
               "--path=next", expected_exit_code=EXIT_CONFLICT)
    wait_until(lambda: not list_copies(origin.directory, SECRET.encode()), "the second sweep")
    cluster.run_publisher_command("purge", "--timeout=2m")
    assert list_copies(origin.directory, SECRET.encode()) == []


@pytest.mark.parametrize("remedy", ["purge", "publish"])
def test_origin_reports_no_purge_while_a_session_holds_its_pack(cluster, tmp_path, remedy):
    origin = cluster.start_origin()
    source = write_tree(tmp_path / "source", {"etc/licence": SECRET})
    cluster.publish(source, "app")
    purge_secret(cluster, restarts_origin=False)
    with FaultRelay(origin.port) as relay:
        def kill_before_refusal(forward):
            # The commit carries the pack. The conflict refuses it, and nobody ends the session.
            cluster.publish({"tool": "other"}, "next")
            response = forward()
            wait_until(lambda: publisher, "the publisher's process").kill()
            return response

        publisher = None
        relay.intercept_once(COMMIT_REQUEST_TYPE, kill_before_refusal)
        command = ["publish", relay.url, source, "--path=next", "--key", cluster.publisher_key]
        with subprocess.Popen([ZENITH_BINARY, *command]) as publisher:
            assert publisher.wait() == -signal.SIGKILL
    assert get_status(origin)["purge_revision"] == 0
    wait_until(lambda: "an unfinished publish" in origin.read_log(), "the second sweep")
    assert get_status(origin)["purge_revision"] == 0
    if remedy == "purge":
        cluster.run_publisher_command("purge", "--content", source / "etc/licence")
        assert list_copies(origin.directory, SECRET.encode()) == []
    else:
        cluster.publish(source, "again")
    wait_until(lambda: get_status(origin)["purge_revision"] > 0, "the report of the purge")


def test_repeated_publish_uploads_nothing_after_a_purge(cluster, tmp_path):
    origin = cluster.start_origin()
    source = write_tree(tmp_path / "source", {"etc/licence": SECRET, "tool.so": LIBRARY * 2})
    cluster.publish(source, "app", "--publish-id=release")
    purge_secret(cluster, restarts_origin=False)
    write_tree(source, {"hotfix": random.Random(3).randbytes(2 << 20)})
    cluster.run_publisher_command("publish", source, "--path=app", "--publish-id=release",
                                  expected_exit_code=1)
    assert list_copies(origin.directory, SECRET.encode()) == []


def test_publish_that_overlaps_a_quick_purge_is_a_conflict(cluster, tmp_path):
    cluster.start_origin()
    cluster.publish({"etc/licence": SECRET, "tool": "1"}, "app")

    def purge_before_commit(forward):
        cluster.run_publisher_command("purge", "app/etc/licence", "--quick")
        return forward()

    source = write_tree(tmp_path / "source", {"settings": f"licence={SECRET}"})
    run_around(cluster, COMMIT_REQUEST_TYPE, purge_before_commit, "publish", source, "--path=next",
               expected_exit_code=EXIT_CONFLICT)


def test_repack_that_misses_a_purged_pack_is_a_conflict(cluster):
    cluster.start_origin()
    files = {f"lib/{index:02}": random.Random(index).randbytes(20_000) for index in range(40)}
    cluster.publish({**files, "etc/licence": SECRET}, "app")
    cluster.run_publisher_command("rm", *(f"app/{path}" for path in list(files)[::2]))
    pack_path = "/" + str(find_largest_object(cluster.origin).relative_to(cluster.origin.directory))
    purge_lock = threading.Lock()

    with FaultRelay(cluster.origin.port) as relay:
        def purge_before_download(_, forward):
            with purge_lock:
                if pack_path in relay.paths and list_secret_paths(cluster):
                    purge_secret(cluster, restarts_origin=False)
            return forward()

        relay.intercept = purge_before_download
        run_zenith("repack", relay.url, "app", "--key", cluster.publisher_key,
                   expected_exit_code=EXIT_CONFLICT)


def test_purge_with_a_report_of_many_megabytes_succeeds(cluster):
    cluster.start_origin()
    path = "/".join(["d" * 249] * 36)
    cluster.publish({f"copy{index}": SECRET for index in range(1000)}, path)
    cluster.run_publisher_command("purge", f"{path}/copy0", "--json", "--timeout=10m")
