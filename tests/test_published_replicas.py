"""`zenith replicas`: workers, proxies and mirrors follow the signed list of replicas."""

import concurrent.futures
import contextlib
import http.client
import itertools
import json
import random
import shutil
import subprocess
import threading
import time

import pytest

from harness import Cluster, find_free_port, run_zenith, wait_until
from harness.cluster import repeat_option
from harness.counting_server import CountingServer
from harness.replication import publish_unconfirmed
from harness.repositories import copy_live_directory, save_disk, wait_for_voters
from harness.third_party import run_squid


def change_replicas(cluster, add=(), remove=(), key="root.key", **options):
    return run_zenith("replicas", "change", cluster.origin.url, *repeat_option("--add", add),
                      *repeat_option("--remove", remove), "--key", cluster.keys / key, **options)


def list_replicas(cluster):
    result = run_zenith("replicas", "list", cluster.origin.url, "--trust", cluster.trust_key)
    return result.stdout.splitlines()


def list_mount_replicas(mount):
    return [replica["url"] for replica in mount.get_status()["replicas"]
            if not replica.get("removed")]


def list_upstreams(server):
    return [upstream["url"] for upstream in json.loads(server.fetch("status"))["upstreams"]]


def get_proxy_status_code(proxy, url):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", proxy.port)) as connection:
        connection.request("GET", url)
        return connection.getresponse().status


def assert_new_release_arrives(cluster, mounts, mirrors=()):
    name = f"{random.getrandbits(64):x}"
    revision = cluster.publish({"file": name.encode()}, f"/{name}", wait=False)["revision"]
    for node in (*mounts, *mirrors):
        node.wait_for_revision(revision)
    for mount in mounts:
        assert (mount.path / name / "file").read_text() == name


def start_replica(cluster, upstream=None, *options):
    replica = cluster.start_replica(*options, upstreams=[upstream or cluster.origin])
    replica.wait_for_revision(cluster.origin.get_revision())
    return replica


@pytest.fixture
def replicas(cluster):
    """Two copies of the origin, of which the first is published."""
    cluster.start_origin("--lifetime", "4s")
    old, new = start_replica(cluster), start_replica(cluster)
    change_replicas(cluster, add=[old])
    return old, new


@pytest.fixture
def replicas_with_voter(cluster):
    """Like `replicas`, but the second one confirms publishes."""
    cluster.start_origin("--lifetime", "4s", replica_count=1)
    old = start_replica(cluster)
    change_replicas(cluster, add=[old])
    return old, cluster.replicas[0]


@contextlib.contextmanager
def run_jobs(cluster, mounts):
    """Publishes and runs jobs on new data. Yields a function that waits for some of those."""
    stop = threading.Event()
    job_counts = [0] * len(mounts)

    def publish_releases():
        for index in itertools.takewhile(lambda _: not stop.wait(0.05), itertools.count()):
            data = random.Random(index).randbytes(200_000)
            cluster.publish({"a": data, "b": data[::-1], "index": b"%d" % index}, "/load",
                            "--force", wait=False)

    def run_job_loop(index):
        path = mounts[index].path
        wait_until((path / "load").exists)
        while not stop.is_set():
            output = run_zenith("run", path, "--", "cat", path / "load/a", path / "load/b",
                                path / "load/index", text=False).stdout
            data = random.Random(int(output[400_000:])).randbytes(200_000)
            assert output[:400_000] == data + data[::-1]
            job_counts[index] += 1

    def wait_for_jobs():
        revision = cluster.origin.get_revision() + 3
        for index, mount in enumerate(mounts):
            mount.wait_for_revision(revision)
            count = job_counts[index] + 3
            wait_until(lambda: job_counts[index] >= count or any(job.done() for job in futures))

    with concurrent.futures.ThreadPoolExecutor(len(mounts) + 1) as executor:
        futures = [executor.submit(publish_releases),
                   *(executor.submit(run_job_loop, index) for index in range(len(mounts)))]
        try:
            yield wait_for_jobs
        finally:
            stop.set()
        for future in futures:
            future.result()
    print(f"jobs: {job_counts}")


def test_only_configured_replica_is_replaced_under_load(cluster, replicas_with_voter, tmp_path):
    old, new = replicas_with_voter
    proxy = cluster.start_proxy("--trust", cluster.trust_key, allowed=[old])
    mirror = start_replica(cluster, old)
    squid_port = find_free_port()
    with run_squid([old.port, new.port], tmp_path / "squid", squid_port):
        mounts = [cluster.start_mount(sources=[old], proxies=proxies)
                  for proxies in ([], [proxy], [f"http://127.0.0.1:{squid_port}"])]
        pinned = cluster.start_mount("--pin-replicas", sources=[old], proxies=[proxy])
        with run_jobs(cluster, [*mounts, pinned]) as wait_for_jobs:
            wait_for_jobs()
            change_replicas(cluster, add=[new])
            wait_for_jobs()
            assert [list_mount_replicas(mount) for mount in mounts] == [[old.url, new.url]] * 3
            change_replicas(cluster, remove=[old])
            wait_for_jobs()
            old.kill()
            wait_for_jobs()
        assert list_replicas(cluster) == [new.url, f"{old.url} removed"]
        assert [list_mount_replicas(mount) for mount in mounts] == [[new.url]] * 3
        assert [mount.get_status()["io_errors"] for mount in (*mounts, pinned)] == [0] * 4
        assert list_mount_replicas(pinned) == [old.url]

        for node in (proxy, mirror, *mounts):
            node.kill()
            node.start()
        without_cache = cluster.start_mount(sources=[old], proxies=[proxy])
        assert_new_release_arrives(cluster, [*mounts, without_cache], [mirror])
        assert list_upstreams(mirror) == [new.url]
        assert run_zenith("status", mounts[0].path).stdout.startswith("OK")


def test_removed_replica_is_left_and_an_unpublished_one_stays(cluster, replicas_with_voter):
    old, new = replicas_with_voter
    site_mirror = start_replica(cluster)
    mount = cluster.start_mount(sources=[old])
    mirror = start_replica(cluster, old)
    site_mount = cluster.start_mount(sources=[site_mirror])
    change_replicas(cluster, add=[new], remove=[old])
    wait_until(lambda: mount.get_status()["preferred_replica"] == new.url)
    wait_until(lambda: list_upstreams(mirror) == list_upstreams(site_mirror)[1:] == [new.url])
    wait_until(lambda: list_mount_replicas(site_mount) == [site_mirror.url, new.url])
    assert list_upstreams(new) == [cluster.origin.url]
    assert_new_release_arrives(cluster, [mount], [mirror])


def test_mirrors_keep_a_removed_upstream_while_they_reach_only_mirrors(cluster, replicas):
    change_replicas(cluster, add=[*replicas, cluster.origin])
    # A published mirror does not follow itself.
    for mirror, other in itertools.permutations(replicas):
        wait_until(lambda: list_upstreams(mirror) == [cluster.origin.url, other.url])
    change_replicas(cluster, remove=[cluster.origin])
    for _ in range(5):
        time.sleep(0.3)  # Lets the mirrors apply the list.
        assert_new_release_arrives(cluster, [], replicas)


def test_proxy_leaves_a_removed_replica_that_is_frozen(cluster, replicas, tmp_path):
    old, new = replicas
    copy_live_directory(cluster.origin.directory, tmp_path / "copy")
    with CountingServer(tmp_path / "copy") as frozen:
        proxy = cluster.start_proxy("--trust", cluster.trust_key, allowed=[frozen])
        pinned = cluster.start_mount("--pin-replicas", sources=[frozen], proxies=[proxy])
        change_replicas(cluster, add=[frozen])
        change_replicas(cluster, remove=[frozen])
        assert_new_release_arrives(cluster, [pinned])


def test_mount_without_a_cache_asks_the_published_replicas(cluster, replicas, tmp_path):
    copy_live_directory(cluster.origin.directory, tmp_path / "copy")
    revision = cluster.publish({"file": b"a"}, "/new")["revision"]
    with CountingServer(tmp_path / "copy") as frozen:
        mount = cluster.start_mount("--switch", "manual", sources=[frozen])
        assert mount.get_revision() == revision


def test_published_list_does_not_affect_confirmation(cluster):
    cluster.start_origin(replica_count=3)
    voters = list(cluster.replicas)
    mirror = start_replica(cluster, voters[0])
    change_replicas(cluster, add=[cluster.origin, *voters])
    change_replicas(cluster, add=[mirror], remove=[cluster.origin, *voters])
    # A voter with an empty disk follows the list until it has an epoch again.
    voters[0].stop()
    shutil.rmtree(voters[0].directory)
    voters[0].start()
    wait_for_voters(voters)
    voters[1].kill()
    assert_new_release_arrives(cluster, [], [voters[0], voters[2], mirror])
    assert list_upstreams(voters[2]) == [cluster.origin.url, voters[0].url, voters[1].url]
    for voter in voters:
        voter.kill()
    publish_unconfirmed(cluster, "unconfirmed")


def test_sites_can_pin_their_replicas(cluster, replicas):
    old, new = replicas
    proxy = cluster.start_proxy(allowed=[old])
    mirror = start_replica(cluster, old, "--pin-replicas")
    pinned = cluster.start_mount("--pin-replicas", sources=[old], proxies=[])
    behind_proxy = cluster.start_mount(sources=[old], proxies=[proxy])
    change_replicas(cluster, add=[new], remove=[old])
    for _ in range(3):
        assert_new_release_arrives(cluster, [pinned, behind_proxy], [mirror])
    assert list_mount_replicas(pinned) == list_upstreams(mirror) == [old.url]
    assert get_proxy_status_code(proxy, f"{new.url}/manifest") == 403


def test_proxy_relays_only_to_exact_urls_under_a_trusted_root_key(cluster, replicas, tmp_path):
    old, new = replicas
    with contextlib.closing(Cluster(tmp_path / "other")) as other, \
            CountingServer(cluster.origin.directory) as outsider:
        other.start_origin()
        for _ in range(8):  # Its revision, key list number and serial become the highest.
            change_replicas(other, add=[outsider])
        proxy = cluster.start_proxy("--trust", cluster.trust_key, allowed=[old, other.origin])
        for key in ("publisher.key", "signing.key"):
            change_replicas(cluster, add=[outsider], key=key, expected_exit_code=1)
        assert get_proxy_status_code(proxy, f"{other.origin.url}/manifest") == 200
        change_replicas(cluster, add=[new])
        wait_until(lambda: get_proxy_status_code(proxy, f"{new.url}/manifest") == 200)
        for url in (f"{outsider.url}/manifest", f"{new.url}/sub/manifest", f"{new.url}0/status",
                    f"{new.url}/../manifest", f"{new.url}@127.0.0.1:{outsider.port}/manifest"):
            assert get_proxy_status_code(proxy, url) == 403
        assert get_proxy_status_code(proxy, f"{new.url}/metrics") == 404
        assert not outsider.request_counts

        change_replicas(cluster, add=[outsider])
        wait_until(lambda: outsider.url in list_upstreams(proxy))
        change_replicas(cluster, remove=[outsider])
        wait_until(lambda: outsider.url not in list_upstreams(proxy))
        # `outsider` itself answers 404, so the proxy has not relayed this request to it.
        assert not (cluster.origin.directory / "status").exists()
        assert get_proxy_status_code(proxy, f"{outsider.url}/status") == 200
        # The mirrors ask for its status too, but always with a nonce.
        assert "/status" not in outsider.request_targets


def test_restarted_proxy_accepts_the_url_of_a_lost_change(cluster, replicas):
    old, new = replicas
    origin = cluster.origin
    proxy = cluster.start_proxy("--trust", cluster.trust_key, allowed=[old])
    origin.stop()
    restore_disk = save_disk(origin)
    origin.start()
    change_replicas(cluster, add=[new])
    lost_change_time = time.time()
    wait_until(lambda: new.url in list_upstreams(proxy))
    restore_disk()
    run_zenith(*origin.arguments, "--next-revision", 100_000)
    origin.start()
    # The serial of a list is at least the Unix time.
    wait_until(lambda: time.time() > lost_change_time + 2)
    change_replicas(cluster, add=[origin])
    wait_until(lambda: origin.url in list_upstreams(proxy))
    proxy.restart()
    wait_until(lambda: get_proxy_status_code(proxy, f"{old.url}/manifest") == 200)
    assert get_proxy_status_code(proxy, f"{new.url}/manifest") != 403


def test_list_survives_key_rotations_and_a_restored_origin(cluster, replicas, tmp_path):
    old, new = replicas
    origin = cluster.origin
    proxy = cluster.start_proxy("--trust", cluster.trust_key, allowed=[old])
    mirror = start_replica(cluster, old)
    mount = cluster.start_mount(sources=[old], proxies=[proxy])
    for name in ("root2.key", "alice.key"):
        run_zenith("key", "generate", cluster.keys / name)
    run_zenith("key", "rotate", origin.url, cluster.trust_key, cluster.keys / "root2.key",
               "--key", cluster.keys / "root.key")
    assert list_replicas(cluster) == [old.url]
    change_replicas(cluster, add=[new], key="root.key", expected_exit_code=1)
    origin.stop()
    copy_live_directory(origin.directory, tmp_path / "backup")
    origin.start()
    change_replicas(cluster, add=[new], remove=[old], key="root2.key")
    lost_change_time = time.time()
    wait_until(lambda: new.url in list_upstreams(mirror) and new.url in list_upstreams(proxy))
    assert_new_release_arrives(cluster, [mount])
    old.kill()

    origin.stop()
    shutil.rmtree(origin.directory)
    shutil.copytree(tmp_path / "backup", origin.directory)
    run_zenith(*origin.arguments, "--next-revision", 100_000)
    origin.start()
    # This key list has the number of the lost one, and the older replicas.
    run_zenith("key", "add", origin.url, cluster.keys / "alice.pub", "--publisher", "alice",
               "--prefix", "/alice", "--key", cluster.keys / "root2.key")
    assert list_replicas(cluster) == [old.url]
    for _ in range(2):
        assert_new_release_arrives(cluster, [mount], [mirror])
        assert list_mount_replicas(mount) == [new.url]
        assert list_upstreams(mirror) == [old.url, new.url]
        for node in (proxy, mirror, mount):
            node.restart()

    # This list omits `new`, through which alone the mount can learn of it.
    wait_until(lambda: time.time() > lost_change_time + 2)
    change_replicas(cluster, add=[origin], remove=[old], key="root2.key")
    wait_until(lambda: list_mount_replicas(mount) == [origin.url])


@pytest.mark.parametrize("old_binary", ["0.1.0", "0.2.0"], indirect=True)
def test_earlier_releases_work_with_a_list(cluster, replicas, old_binary):
    old, new = replicas
    mirror = start_replica(cluster, old)
    old_proxy = cluster.start_proxy(allowed=[mirror, old])
    new_proxy = cluster.start_proxy("--trust", cluster.trust_key, allowed=[old])
    old_mounts = [cluster.start_mount(sources=[mirror], proxies=[old_proxy]),
                  cluster.start_mount(sources=[old], proxies=[new_proxy])]
    new_mount = cluster.start_mount(sources=[old], proxies=[old_proxy])
    for node in (mirror, old_proxy, *old_mounts):
        node.binary = str(old_binary)
        node.restart()
    change_replicas(cluster, add=[new], remove=[old])
    for _ in range(3):
        assert_new_release_arrives(cluster, [*old_mounts, new_mount], [mirror])
    old.kill()
    assert_new_release_arrives(cluster, old_mounts[1:])

    run_zenith("key", "generate", cluster.keys / "alice.key")
    result = subprocess.run(
        [old_binary, "key", "add", cluster.origin.url, cluster.keys / "alice.pub", "--publisher",
         "alice", "--prefix", "/alice", "--key", cluster.keys / "root.key"],
        capture_output=True, text=True)
    assert result.returncode == 1 and "would drop the published replicas" in result.stderr


def test_mistaken_changes_are_refused(cluster, replicas):
    old, new = replicas
    for change, message in (({"remove": [old]}, "would have 0 replicas"),
                            ({"remove": [new]}, "is not in `zenith replicas list`"),
                            ({"add": ["ftp://host"]}, "the scheme must be"),
                            ({"add": [old.url.replace("//", "//user@")]}, "credentials"),
                            ({"add": [f"{old.url}/a b"]}, "invalid URL"),
                            ({"add": [f"{old.url}?a"]}, "a query"),
                            ({"add": [f"host{index}" for index in range(32)]}, "1 to 32"),
                            ({}, "give --add")):
        result = change_replicas(cluster, **change, expected_exit_code=None)
        assert result.returncode != 0 and message in result.stderr
    change_replicas(cluster, add=[f" {old.url.upper()}/", f"{old.url}/a/../.", f"{old.url}/%2e"])
    assert list_replicas(cluster) == [old.url]
