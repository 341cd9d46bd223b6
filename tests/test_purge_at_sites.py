"""What the peers and proxies of a site serve and cache after a purge."""

import hashlib
import os
import re
import types
import urllib.request

import pytest

from harness import find_free_port, run_zenith, wait_until
from harness.counting_server import CountingServer
from harness.keys import change_keys, generate_key
from harness.repositories import find_largest_object, get_status, list_objects
from harness.stored_copies import list_copies
from test_purge import KEPT_FILES, purge

CONTENT = KEPT_FILES["bin/tool"]  # Incompressible, so it is stored as one raw block.


def fetch_block(address, content):
    body = f"{hashlib.sha256(content).hexdigest()} {len(content)}\n".encode()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/blocks", body, timeout=60) as response:
        return response.read()


def test_peers_cannot_read_a_purged_block(running_cluster):
    cluster, address = running_cluster, f"127.0.0.1:{find_free_port()}"
    later_content = CONTENT[::-1]

    def share_file(path, content):
        mount.wait_for_revision(cluster.publish({"file": content}, path)["revision"])
        assert (mount.path / path / "file").read_bytes() == content
        wait_until(lambda: fetch_block(address, content) == content, "the block's upload")

    mount = cluster.start_mount("--peer-listen", address)
    share_file("secret", CONTENT)
    purge(cluster, "secret/file")
    share_file("later", later_content)
    assert fetch_block(address, CONTENT) == b""
    mount.restart()
    share_file("restarted", later_content[1:])
    assert fetch_block(address, CONTENT) == b""


def test_peers_can_read_the_root_catalog_of_a_repository_with_a_purge(running_cluster):
    """A new mount downloads it before it knows of the purge."""
    cluster, address = running_cluster, f"127.0.0.1:{find_free_port()}"
    cluster.publish({"file": CONTENT}, "secret")
    purge(cluster, "secret/file")
    mount = cluster.start_mount("--peer-listen", address)
    mount.wait_for_revision(get_status(cluster.origin)["revision"])
    manifest = (cluster.origin.directory / "manifest").read_text()
    root_hash = re.search(r"^root (\w+)", manifest, re.MULTILINE)[1]
    root = (cluster.origin.directory / "objects" / root_hash[:2] / root_hash[2:]).read_bytes()
    assert fetch_block(address, root) == root


@pytest.fixture
def lagging_site(cluster):
    """A mount with peer exchange, one of whose sources will never apply a purge."""
    origin, address = cluster.start_origin(), f"127.0.0.1:{find_free_port()}"
    replica = cluster.start_replica()
    replica.wait_for_revision(cluster.publish({"file": CONTENT}, "app")["revision"])
    replica.stop()
    pack = find_largest_object(replica)
    with CountingServer(replica.directory) as lagging_replica:
        cluster.start_proxy(allowed=[origin, lagging_replica])
        mount = cluster.start_mount("--peer-listen", address, sources=[origin, lagging_replica])

        def purge_file():
            purge(cluster, "app/file")
            mount.wait_for_revision(origin.get_revision())

        def fetch_purged_block():
            # A worker without downloads answers every request with 503.
            content = CONTENT[::-1]
            mount.wait_for_revision(cluster.publish({"file": content}, "later")["revision"])
            assert (mount.path / "later/file").read_bytes() == content
            wait_until(lambda: fetch_block(address, content) == content, "the block's upload")
            return fetch_block(address, CONTENT)

        def count_pack_requests():
            return lagging_replica.request_counts[f"/{pack.relative_to(replica.directory)}"]

        with open(mount.path / "app/file", "rb", buffering=0) as file:
            yield types.SimpleNamespace(
                mount=mount, file=file, purge_file=purge_file,
                fetch_purged_block=fetch_purged_block, count_pack_requests=count_pack_requests)


def test_purged_pack_is_not_fetched_from_a_lagging_replica(lagging_site):
    lagging_site.purge_file()
    with pytest.raises(OSError, match="Input/output error"):
        lagging_site.file.read()
    assert "its content was purged" in run_zenith("status", lagging_site.mount.path).stdout
    assert lagging_site.fetch_purged_block() == b""
    assert lagging_site.count_pack_requests() == 0


def test_peers_cannot_read_a_purged_block_that_replaces_a_corrupt_cache_entry(lagging_site):
    file, mount = lagging_site.file, lagging_site.mount
    assert file.read() == CONTENT
    wait_until(lambda: list_copies(mount.cache_directory, CONTENT[-64:]), "the cache's copy")
    lagging_site.purge_file()
    run_zenith("reload", mount.path)  # Drops the block from the daemon's memory.
    for path, _ in list_copies(mount.cache_directory, CONTENT[-64:]):
        with open(path, "r+b") as cache_file:
            os.pwrite(cache_file.fileno(), bytes(64), cache_file.read().index(CONTENT[-64:]))
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    assert os.pread(file.fileno(), len(CONTENT), 0) == CONTENT
    assert lagging_site.fetch_purged_block() == b""


@pytest.fixture
def purge_list_path(cluster):
    """The purge list of a stopped origin, whose current revision has app/file."""
    origin = cluster.start_origin()
    cluster.publish({"file": CONTENT[::-1]}, "secret")
    cluster.publish({"file": CONTENT}, "app")
    purge(cluster, "secret/file")
    origin.stop()
    manifest = (origin.directory / "manifest").read_text()
    list_hash = re.search(r"purge.*([0-9a-f]{64})", manifest)[1]
    return next(path for path in list_objects(origin.directory) if list_hash.endswith(path.name))


def test_new_mount_fetches_the_purge_list_before_its_first_read(cluster, purge_list_path):
    url_path = f"/{purge_list_path.relative_to(cluster.origin.directory)}"
    with CountingServer(cluster.origin.directory) as source:
        cluster.start_mount("--no-prefetch", sources=[source])
        wait_until(lambda: source.request_counts[url_path], "a request for the purge list")


def test_unavailable_purge_list_fails_no_read_of_the_current_revision(cluster, purge_list_path):
    purge_list_path.unlink()
    with CountingServer(cluster.origin.directory) as source:
        mount = cluster.start_mount("--no-prefetch", sources=[source])
        assert (mount.path / "app/file").read_bytes() == CONTENT


@pytest.mark.parametrize("has_key_change", [False, True])
def test_proxy_caches_a_republished_pack_while_a_replica_is_down(cluster, has_key_change):
    origin = cluster.start_origin()
    replica = cluster.start_replica()
    proxy = cluster.start_proxy()

    def wait_for_purge_list(server, revision):
        wait_until(lambda: any((item["url"], item.get("purge_revision")) == (server.url, revision)
                               for item in get_status(proxy)["upstreams"]))

    cluster.publish({"file": CONTENT}, "app")
    purge(cluster, "app/file")
    wait_for_purge_list(replica, origin.get_revision())
    replica.stop()
    if has_key_change:
        change_keys(cluster, "add", generate_key(cluster, "new")[1], "--publisher", "new",
                    "--prefix", "/other")
    wait_for_purge_list(origin, cluster.publish({"file": CONTENT}, "app")["revision"])
    assert (cluster.start_mount(sources=[origin]).path / "app/file").read_bytes() == CONTENT
    wait_until(lambda: list_copies(proxy.directory, CONTENT[:64]), "the proxy's copy")
