"""`zenith init` and `zenith origin` as real processes."""

import functools
import json
import random
import shutil
import stat
import subprocess
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import find_free_port, run_zenith, wait_until, write_tree
from harness.browsing import run_reader_command
from harness.repositories import measure_stored_bytes, mount_small_disk


def read_file(cluster, path):
    return run_reader_command(cluster, "cat", path, text=False).stdout


def read_log(cluster):
    return json.loads(run_reader_command(cluster, "log", "--json").stdout)


def test_init_creates_private_keys_for_their_owner_only(cluster):
    for name in ("root", "signing", "publisher"):
        assert stat.S_IMODE((cluster.keys / f"{name}.key").stat().st_mode) == 0o600
    assert cluster.start_origin().get_revision() == 0


def test_init_overwrites_neither_a_repository_nor_keys(cluster, tmp_path):
    keys = {path.name: path.read_bytes() for path in cluster.keys.iterdir()}
    for directory, key_directory in (
        (cluster.directory / "origin", tmp_path / "other-keys"),
        (tmp_path / "other-origin", cluster.keys),
    ):
        arguments = ["init", directory, "--name", "x", "--keys", key_directory]
        assert "already exists" in run_zenith(*arguments, expected_exit_code=1).stderr
    assert keys == {path.name: path.read_bytes() for path in cluster.keys.iterdir()}
    assert list(tmp_path.iterdir()) == [cluster.directory]


@pytest.mark.parametrize("key_directory", ["origin", "origin/keys/", "link/keys", "x/../origin/k"])
def test_init_refuses_keys_inside_the_repository(tmp_path, key_directory):
    (tmp_path / "origin").mkdir()
    (tmp_path / "link").symlink_to("origin")
    arguments = ["init", "origin/", "--name", "x", "--keys", key_directory]
    result = run_zenith(*arguments, cwd=tmp_path, expected_exit_code=1)
    assert "inside the repository" in result.stderr
    assert not list((tmp_path / "origin").iterdir())


def test_origin_names_the_cause_of_a_wrong_start(cluster, tmp_path):
    directory = cluster.directory / "origin"
    shutil.copy(cluster.keys / "signing.key", directory)
    run_zenith("key", "generate", tmp_path / "foreign.key")
    for origin_directory, key, message in (
        (directory, directory / "signing.key", "inside the repository"),
        (directory, cluster.publisher_key, "publisher key"),
        (directory, tmp_path / "foreign.key", "signing key"),
        (tmp_path / "absent", cluster.keys / "signing.key", "zenith init"),
    ):
        arguments = ["origin", origin_directory, "--listen", "127.0.0.1:0", "--key", key]
        assert message in run_zenith(*arguments, expected_exit_code=1).stderr
    assert not (tmp_path / "absent").exists()


@pytest.mark.sanitizers
def test_origin_refuses_unsigned_requests_and_serves_no_state(cluster):
    origin = cluster.start_origin()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    requests = (("publish", b""), ("publish", random.randbytes(4096)), ("state/index/a/log", None))
    for path, body in requests:
        with pytest.raises(urllib.error.HTTPError) as error:
            opener.open(f"{origin.url}/{path}", data=body, timeout=60)
        assert error.value.code == (404 if body is None else 401)
    refusals = 'zenith_origin_publish_requests_total{result="UNAUTHENTICATED"}'
    assert origin.get_metric(refusals) == 2


def test_a_lost_index_is_rebuilt(cluster):
    origin = cluster.start_origin()
    generator = random.Random(1)
    files = {f"small{i}": generator.randbytes(20_000) for i in range(200)}
    files["large"] = generator.randbytes(6_000_000)
    cluster.publish(files, "/first")
    stored_bytes = measure_stored_bytes(cluster.origin)
    assert origin.stop() == 0
    shutil.rmtree(origin.directory / "state/index")
    origin.start()
    cluster.publish(files, "/second")
    assert measure_stored_bytes(cluster.origin) - stored_bytes < 100_000


def test_gc_shrinks_the_index_and_collected_content_is_uploaded_again(cluster):
    origin = cluster.start_origin()
    files = {f"file{i}": f"content {i}" for i in range(2000)}
    cluster.publish({"file": "kept"}, "/kept")
    cluster.publish(files, "/a")
    assert origin.get_metric("zenith_origin_index_keys") > 2000
    cluster.run_publisher_command("rm", "/a")
    for _ in range(2):  # A run keeps the revision that was current when it started.
        cluster.run_publisher_command("gc", "--keep", "0s", "--grace", "0s")
    assert origin.get_metric("zenith_origin_index_keys") < 20
    assert cluster.publish({"file": "kept"}, "/kept-again")["new_bytes"] == 0
    cluster.publish(files, "/b")
    assert read_file(cluster, "/b/file1999") == b"content 1999"


def test_an_index_newer_than_the_objects_causes_no_dangling_reference(cluster, tmp_path):
    origin = cluster.start_origin()
    origin.stop()
    shutil.copytree(origin.directory, tmp_path / "backup", ignore=shutil.ignore_patterns("index"))
    origin.start()
    content = random.Random(2).randbytes(3_000_000)
    cluster.publish({"file": content}, "/a")
    origin.stop()
    shutil.move(origin.directory / "state/index", tmp_path / "backup/state/index")
    shutil.rmtree(origin.directory)
    shutil.move(tmp_path / "backup", origin.directory)
    run_zenith(*origin.arguments, "--next-revision", 2)
    origin.start()
    cluster.publish({"file": content}, "/b")
    assert read_file(cluster, "/b/file") == content


def test_an_unreplicated_commit_has_its_own_exit_code_until_it_is_confirmed(cluster, tmp_path):
    cluster.start_origin(replica_count=1)
    cluster.publish({"file": "1"}, "/a")
    cluster.replicas[0].stop()
    arguments = ["cp", "/a", "/b", "--publish-id", "copy", "--json"]
    result = cluster.run_publisher_command(*arguments, "--confirm-timeout=1s", expected_exit_code=3)
    first = json.loads(result.stdout)
    assert not first["confirmed"] and "--publish-id copy" in result.stderr
    cluster.replicas[0].start()
    second = json.loads(cluster.run_publisher_command(*arguments).stdout)
    assert second["confirmed"] and second["already_applied"]
    assert second["revision"] == first["revision"]


@pytest.mark.sanitizers
def test_publishes_are_applied_once_while_the_origin_is_killed(cluster, tmp_path):
    origin = cluster.start_origin()
    publish_count = 24

    def publish_until_confirmed(index):
        source = write_tree(tmp_path / f"source{index}", {"file": str(index) * 100_000})
        arguments = ["publish", source, "--path", f"/{index}", "--publish-id", f"id{index}"]
        run_publish = functools.partial(cluster.run_publisher_command, expected_exit_code=None)
        wait_until(lambda: run_publish(*arguments).returncode == 0)

    with ThreadPoolExecutor(3) as executor:
        results = executor.map(publish_until_confirmed, range(publish_count))
        for revision in range(2, publish_count, 4):
            origin.wait_for_revision(revision)
            origin.kill()
            origin.start()
        list(results)
    publish_ids = [record["publish_id"] for record in read_log(cluster) if record["revision"]]
    assert sorted(publish_ids) == sorted(f"id{index}" for index in range(publish_count))
    for index in range(publish_count):
        assert read_file(cluster, f"/{index}/file").decode() == str(index) * 100_000


@pytest.fixture
def small_disk(tmp_path):
    with mount_small_disk(tmp_path / "disk", "16m") as path:
        yield path


def test_a_full_disk_fails_the_publish_and_damages_nothing(small_disk, cluster, tmp_path):
    shutil.move(cluster.directory / "origin", small_disk / "origin")
    (cluster.directory / "origin").symlink_to(small_disk / "origin")
    cluster.start_origin()
    cluster.publish({"file": "kept"}, "/a")
    content = random.Random(3).randbytes(24 << 20)
    source = write_tree(tmp_path / "large", {"file": content})
    result = cluster.run_publisher_command("publish", source, "--path", "/b", expected_exit_code=1)
    assert "no space left" in result.stderr.lower()
    assert cluster.origin.get_revision() == 1 and read_file(cluster, "/a/file") == b"kept"

    subprocess.run(["mount", "-o", "remount,size=64m", small_disk], check=True)
    cluster.publish(source, "/b")
    assert read_file(cluster, "/b/file") == content


def test_a_url_that_is_no_origin_is_named(cluster):
    cluster.start_origin()
    replica = cluster.start_replica()
    for url in (replica.url, f"http://127.0.0.1:{find_free_port()}"):
        arguments = ["rm", url, "/a", "--key", cluster.publisher_key, "--retry-timeout", "0s"]
        assert url in run_zenith(*arguments, expected_exit_code=1).stderr
