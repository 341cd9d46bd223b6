"""`zenith purge` deletes the given content everywhere, and nothing else."""

import contextlib
import errno
import json
import os
import random
import shutil
import subprocess
import sys

import pytest

from harness import ZENITH_BINARY, run_zenith, wait_until, write_tree
from harness.cluster import sum_metric
from harness.replication import EXIT_UNCONFIRMED, start_group
from harness.repositories import (
    check_directory, destroy_disk, get_status, list_objects, save_disk, wait_for_voters,
    wait_until_ready,
)
from harness.static_server import serve_directory
from harness.stored_copies import list_copies
from harness.traces import list_reads, post_report, wait_for_release
from harness.transactions import (
    EXIT_CONFLICT, get_resume_option, run_transaction, start_transaction,
)

PAGE_BYTES = 4096
SECRET = b"LICENCE-" + random.Random(1).randbytes(24).hex().encode()
# The licence shares a block with its two neighbours, and a pack with `tool`.
KEPT_FILES = {"etc/a.conf": b"first " * 50, "etc/z.conf": b"last " * 50,
              "bin/tool": random.Random(2).randbytes(100_000)}
OTHER_CONTENT = random.Random(5).randbytes(64)
RELEASE = {**KEPT_FILES, "etc/licence": SECRET}


def purge(cluster, *arguments, **options):
    servers = [word for server in cluster.proxies for word in ("--server", server.url)]
    result = cluster.run_publisher_command("purge", *arguments, *servers, "--json", **options)
    return json.loads(result.stdout)


def list_pending_urls(report):
    return [server["url"] for server in report["servers"] if not server["purged"]]


def list_servers(cluster):
    return [cluster.origin, *cluster.replicas, *cluster.proxies]


def assert_no_copies(servers, *markers):
    assert [copy for server in servers for copy in list_copies(server.directory, *markers)] == []


def read_files(directory):
    return {str(path.relative_to(directory)): path.read_bytes()
            for path in directory.rglob("*") if path.is_file()}


def get_revision_path(mount, revision):
    return mount.path / ".zenith/revisions" / str(revision)


def collect_garbage(cluster, *options):
    for _ in range(2):
        cluster.run_publisher_command("gc", "--grace=0", *options)
    for replica in cluster.replicas:
        replica.wait_for_revision(cluster.origin.get_revision())
        run_zenith("gc", replica.url, "--grace=0", "--key", cluster.publisher_key)


@contextlib.contextmanager
def start_job(mount, revision):
    """Yields a function that reads a file in a job, whose tree is pinned before the yield."""
    script = ("import sys\nprint(flush=True)\nfor path in sys.stdin:\n"
              "  try: print(open(path.strip(), 'rb').read().hex(), flush=True)\n"
              "  except OSError as error: print('errno', error.errno, flush=True)")
    command = [ZENITH_BINARY, "run", "--revision", str(revision), mount.path, "--",
               sys.executable, "-c", script]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
        def read_file(path):
            print(mount.path / path, file=job.stdin, flush=True)
            line = job.stdout.readline()
            return int(line.split()[1]) if line.startswith("errno") else bytes.fromhex(line)

        assert job.stdout.readline() == "\n"
        yield read_file


@contextlib.contextmanager
def fail_directory_sync(server):
    """Makes each fsync of `server.directory` fail, which follows the rename of a manifest."""
    command = ["strace", "-f", "-o", os.devnull, "-p", str(server.process.pid),
               "-P", server.directory, "-e", "trace=fsync", "-e", "inject=fsync:error=EIO"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            if "attached" not in (message := tracer.stderr.readline()):
                pytest.skip(message)
            yield
        finally:
            tracer.terminate()
            tracer.communicate()


def test_content_leaves_every_name_revision_and_server(running_cluster):
    cluster = running_cluster
    cluster.publish({"file": "before"}, "other")
    cluster.publish(RELEASE, "app/v1", "--tag", "v1")
    cluster.publish({**KEPT_FILES, "renamed": SECRET}, "app/v2")
    cluster.run_publisher_command("rm", "app/v1/etc/licence")
    assert read_files(cluster.start_mount().path / "app/v2")["renamed"] == SECRET
    assert all(list_copies(server.directory, SECRET) for server in list_servers(cluster))

    objects = list_objects(cluster.origin.directory)
    arguments = ["app/v1/etc/licence", "--revision", "v1"]
    plan = purge(cluster, *arguments, "--dry-run")
    assert (plan["revisions"], plan["tags"]) == ([2, 3, 4], ["v1"])
    assert plan["paths"] == ["/app/v1/etc/licence", "/app/v2/renamed"]
    assert (list_objects(cluster.origin.directory), cluster.origin.get_revision()) == (objects, 4)

    output = cluster.run_publisher_command(
        "purge", *arguments, "--server", cluster.proxies[0].url).stdout
    assert output.index("revisions: 2, 3, 4\ntags: v1\n") < output.index("purged 1 packs")
    assert all(f"{server.url}: purged" in output for server in list_servers(cluster))
    assert_no_copies(list_servers(cluster), SECRET)
    wait_until(lambda: not (cluster.mounts[0].path / "app/v2/renamed").exists())
    mount = cluster.start_mount()
    for revision in (2, 3, 4, 5):
        assert read_files(get_revision_path(mount, revision) / "app/v1") == KEPT_FILES
    assert read_files(mount.path / "app/v2") == KEPT_FILES
    assert read_files(get_revision_path(mount, 1) / "other") == {"file": b"before"}


@pytest.mark.parametrize("uses_proxy", [True, False])
def test_running_job_with_cold_cache_loses_only_purged_files(running_cluster, uses_proxy):
    cluster = running_cluster
    many_files = {f"many/{index}": b"%d " % index * 20 for index in range(3000)}
    cluster.publish({**RELEASE, **many_files}, "app", "--tag", "v1")
    mount = cluster.start_mount("--no-prefetch", proxies=None if uses_proxy else [])
    with start_job(mount, 1) as read_file:
        assert read_file("absent") == errno.ENOENT
        # The second purge rewrites the pack that the first one wrote.
        for path in ("app/etc/licence", "app/etc/z.conf"):
            purge(cluster, path)
        cluster.publish({"file": "later"}, "other")
        collect_garbage(cluster, "--keep=0")
        with start_job(mount, 1) as read_in_later_job:
            assert read_in_later_job("app/many/1500") == many_files["many/1500"]
        for name in ("etc/a.conf", "bin/tool", "many/0", "many/2999"):
            assert read_file(f"app/{name}") == {**KEPT_FILES, **many_files}[name]
        assert read_file("app/etc/licence") == read_file("app/etc/z.conf") == errno.EIO
    assert_no_copies(list_servers(cluster), SECRET, KEPT_FILES["etc/z.conf"])


def test_replay_continues_in_a_tree_that_was_mounted_before(cluster):
    files = {f"lib/{index:03}": random.Random(index).randbytes(30_000) for index in range(600)}
    files["bin/job"] = b"job"
    cluster.start_origin()
    cluster.publish({**files, "lib/000-licence": SECRET}, "app/v1")
    cluster.publish({"file": "other"}, "other", "--tag", "v1")
    # The job starts with files outside the purged pack, so only its replay reaches that pack.
    first_names = [f"lib/{index}" for index in range(300, 600, 30)]
    names = first_names + random.Random(6).sample(sorted(set(files) - set(first_names)), 590)
    post_report(cluster.origin, list_reads("app/v1", files, names))
    wait_for_release(cluster, "/app/v1")
    cluster.start_proxy()
    mount = cluster.start_mount("--tag", "v1", "--no-trace-reports")
    assert read_files(mount.path / "other") == {"file": b"other"}
    revision = purge(cluster, "app/v1/lib/000-licence")["origin_revision"]
    wait_until(get_revision_path(mount, revision).exists, "the adoption of the purge")

    def get_metric(name):
        return sum_metric(run_zenith("status", mount.path, "--metrics").stdout, name)

    for name in first_names:
        assert (mount.path / "app/v1" / name).read_bytes() == files[name]
    wait_until(lambda: get_metric("zenith_fetch_bytes_total") > 0.97 * 30_000 * len(files),
               "the replay of the trace")
    assert all((mount.path / "app/v1" / name).read_bytes() == files[name] for name in names)


@pytest.mark.parametrize("scenario", ["unread_list", "read_list", "reload"])
def test_relocated_blocks_in_the_cache_serve_an_outage(cluster, scenario):
    cluster.start_origin()
    cluster.publish(RELEASE, "app", "--tag", "v1")
    mount = cluster.start_mount("--tag", "v1", "--no-prefetch")
    # No adopted revision names the relocated blocks.
    cluster.run_publisher_command("rm", "app", "--force")

    def purge_and_adopt(path):
        purge(cluster, path, "--revision", "v1")
        revision = cluster.origin.get_revision()
        wait_until(lambda: mount.get_status()["adopted_revision"] == revision)

    def assert_file_is_read(name):
        with open(mount.path / "app" / name, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            assert file.read() == KEPT_FILES[name]

    # The cache gets the block that the first purge writes, and that the second one replaces.
    purge_and_adopt("app/etc/licence")
    assert_file_is_read("etc/a.conf")
    purge_and_adopt("app/etc/z.conf")
    if scenario == "read_list":
        assert_file_is_read("bin/tool")
    cluster.origin.stop()
    if scenario == "reload":
        run_zenith("reload", mount.path)
    assert_file_is_read("etc/a.conf")


def test_worker_that_has_not_polled_since_the_purge_reads_other_files(cluster):
    cluster.start_origin("--lifetime=1h")
    cluster.publish(RELEASE, "app")
    with serve_directory(cluster.origin.directory) as url:
        mount = cluster.start_mount("--no-prefetch", sources=[url])
        with start_job(mount, 1) as read_file:
            assert read_file("absent") == errno.ENOENT
            purge(cluster, "app/etc/licence")
            assert read_file("app/etc/a.conf") == KEPT_FILES["etc/a.conf"]


def test_mount_that_follows_an_affected_tag_keeps_working(running_cluster):
    running_cluster.publish(RELEASE, "app", "--tag", "v1")
    mount = running_cluster.start_mount("--tag", "v1", "--no-prefetch")
    purge(running_cluster, "app/etc/licence")
    assert (mount.path / "app/etc/a.conf").read_bytes() == KEPT_FILES["etc/a.conf"]
    # The running mount keeps its tree, so it still lists the purged file.
    run_zenith("reload", mount.path)
    assert (mount.path / "app/bin/tool").read_bytes() == KEPT_FILES["bin/tool"]
    with pytest.raises(OSError, match="Input/output error"):
        (mount.path / "app/etc/licence").read_bytes()
    assert read_files(running_cluster.start_mount("--tag", "v1").path / "app") == KEPT_FILES
    assert read_files(mount.restart().path / "app") == KEPT_FILES


def test_job_keeps_its_mounts_when_the_tag_moves_to_its_purged_revision(cluster):
    cluster.start_origin()
    cluster.publish({"file": "before"}, "other", "--tag", "production")
    cluster.publish(RELEASE, "app")
    cluster.publish({"file": "later"}, "other")
    mount = cluster.start_mount("--tag", "production")
    script = "mount -t tmpfs none $0/bin && echo own >$0/bin/file; echo; read _; cat $0/bin/file"
    command = [ZENITH_BINARY, "run", "--revision=2", mount.path, "--",
               "sh", "-c", script, mount.path / "app"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
        assert job.stdout.readline() == "\n"
        purge(cluster, "app/etc/licence")
        cluster.run_publisher_command("tag", "production", 2, "--force")
        mount.wait_for_revision(2)
        run_zenith("run", mount.path, "--", "true")
        assert job.communicate("\n")[0] == "own\n"


def test_new_tag_mount_leaves_the_tree_of_a_purge_that_the_origin_has_lost(cluster):
    replicas = start_group(cluster)
    cluster.publish(RELEASE, "app", "--tag", "v1")
    restore_disk = save_disk(cluster.origin)
    for replica in replicas:
        replica.kill()
    purge(cluster, "app/etc/licence", "--timeout=0", expected_exit_code=EXIT_UNCONFIRMED)
    mount = cluster.start_mount("--tag", "v1", "--no-prefetch", sources=[cluster.origin])
    restore_disk()
    for server in (*replicas, cluster.origin):
        server.start()
    wait_until_ready(cluster.origin)
    cluster.publish({"file": "later"}, "other")
    assert read_files(mount.restart().path / "app") == RELEASE


def test_servers_that_were_down_purge_when_they_return(cluster):
    replica = start_group(cluster)[0]
    cluster.publish(RELEASE, "app")
    proxy = cluster.start_proxy()
    assert read_files(cluster.start_mount().path / "app") == RELEASE
    replica.kill()
    proxy.kill()
    report = purge(cluster, "app/etc/licence", "--timeout=0", expected_exit_code=EXIT_UNCONFIRMED)
    assert {replica.url, proxy.url} <= set(list_pending_urls(report))
    cluster.publish({"file": "later"}, "other")
    assert list_copies(replica.directory, SECRET) and list_copies(proxy.directory, SECRET)
    replica.start()
    proxy.start()
    assert list_pending_urls(purge(cluster, "--timeout=2m")) == []
    assert_no_copies(list_servers(cluster), SECRET)


def test_proxy_with_trusted_keys_obeys_only_those(cluster):
    cluster.start_origin()
    cluster.publish(RELEASE, "app")
    other_option = ["--trust", cluster.keys / "publisher.pub"]
    refusing_proxy = cluster.start_proxy(*other_option)
    trusting_proxy = cluster.start_proxy(*other_option, "--trust", cluster.trust_key)
    for proxy in cluster.proxies:
        assert read_files(cluster.start_mount(proxies=[proxy]).path / "app") == RELEASE
    cluster.run_publisher_command("purge", "app/etc/licence", "--server", trusting_proxy.url)
    assert_no_copies([trusting_proxy], SECRET)
    wait_until(lambda: "cannot apply the purge list" in refusing_proxy.read_log())
    report = purge(cluster, "--timeout=0", expected_exit_code=EXIT_UNCONFIRMED)
    assert list_pending_urls(report) == [refusing_proxy.url]
    assert list_copies(refusing_proxy.directory, SECRET)


@pytest.mark.parametrize("step", ["before_commit", "before_sync", "before_deletion"])
def test_purge_completes_after_all_servers_crash(running_cluster, step):
    """src/origin/purge/purge_test.cc cuts the origin's power at each of its writes."""
    cluster = running_cluster
    origin, replica, proxy = list_servers(cluster)
    cluster.publish(RELEASE, "app")
    assert read_files(cluster.start_mount().path / "app") == RELEASE
    old_manifest = (origin.directory / "manifest").read_bytes()
    old_packs = {path: path.read_bytes() for server in (origin, replica)
                 for path, _ in list_copies(server.directory, SECRET)}
    proxy.kill()
    if step != "before_deletion":
        replica.kill()
    purge(cluster, "app/etc/licence", "--timeout=0", expected_exit_code=EXIT_UNCONFIRMED)
    if step == "before_deletion":
        wait_until(lambda: get_status(replica)["purge_revision"])
    for server in (origin, replica):
        server.kill()
    for path, content in old_packs.items():
        path.write_bytes(content)
    if step == "before_commit":
        (origin.directory / "manifest").write_bytes(old_manifest)
    for server in list_servers(cluster):
        server.start()
    wait_until_ready(origin)
    purge(cluster, *(["app/etc/licence"] if step == "before_commit" else []), "--timeout=2m")
    assert_no_copies(list_servers(cluster), SECRET)
    assert read_files(get_revision_path(cluster.start_mount(), 1) / "app") == KEPT_FILES
    assert check_directory(cluster, origin)["damaged"] == 0


@pytest.mark.parametrize("is_expired", [False, True])
def test_start_packs_and_dead_copies_are_purged(running_cluster, tmp_path, is_expired):
    cluster = running_cluster
    # A large file has extent pages, and compressible pages are stored in zstd frames.
    pages = [(b"%d-" % index + SECRET + random.Random(index).randbytes(1500).hex().encode())
             .ljust(PAGE_BYTES) for index in range(3000)]
    library = random.Random(3).randbytes(12 << 20)
    files = {**RELEASE, "lib/secret.so": b"".join(pages), "lib/kept.so": library}
    profile = "zenith-profile 1\n" + "".join(
        f"{offset} {min(PAGE_BYTES, len(content))} {len(content)} {name}\n"
        for name, content in files.items() for offset in range(0, len(content), 16 * PAGE_BYTES))
    files[".zenith-profiles/job"] = profile.encode()
    source = write_tree(tmp_path / "release", files)
    cluster.publish(source, "app", "--no-start-packs")
    result = cluster.run_publisher_command("repack", "app", "--json")
    assert json.loads(result.stdout)["start_block_bytes"] > 0
    assert read_files(cluster.start_mount().path / "app") == files
    secret_names = ["etc/licence", "lib/secret.so"]
    if is_expired:
        # No catalog and no index names the content any more.
        cluster.run_publisher_command("rm", *(f"app/{name}" for name in secret_names))
        cluster.run_publisher_command("gc", "--keep=0")
        cluster.origin.stop()
        shutil.rmtree(cluster.origin.directory / "state/index")
        wait_until_ready(cluster.origin.start())
        purge(cluster, *(word for name in secret_names for word in ("--content", source / name)))
    else:
        purge(cluster, *(f"app/{name}" for name in secret_names))
    assert_no_copies(list_servers(cluster), SECRET)
    kept_files = {name: content for name, content in files.items() if name not in secret_names}
    assert read_files(cluster.start_mount().path / "app") == kept_files
    cluster.run_publisher_command("repack", "app")
    assert read_files(cluster.start_mount().path / "app") == kept_files


@pytest.mark.parametrize("is_down", [False, True])
def test_pack_that_the_origin_has_collected_leaves_the_other_servers(
        running_cluster, tmp_path, is_down):
    cluster = running_cluster
    origin, replica, proxy = list_servers(cluster)
    source = write_tree(tmp_path / "release", RELEASE)
    cluster.publish(source, "app")
    cluster.publish({"file": OTHER_CONTENT}, "other")
    assert read_files(cluster.start_mount().path)["app/etc/licence"] == SECRET
    restore_origin_disk = save_disk(origin)
    wait_until_ready(origin)
    cluster.run_publisher_command("rm", "app")
    for _ in range(2):
        cluster.run_publisher_command("gc", "--keep=0", "--grace=0")
    assert_no_copies([origin], SECRET)
    assert list_copies(replica.directory, SECRET) and list_copies(proxy.directory, SECRET)

    arguments = ["--content", source / "etc/licence"]
    if is_down:
        replica.kill()
        proxy.kill()
        report = purge(cluster, *arguments, "--timeout=0", expected_exit_code=EXIT_UNCONFIRMED)
        replica.start()
        proxy.start()
        arguments = ["--revision", report["origin_revision"]]
    purge(cluster, *arguments, "--timeout=2m")
    assert_no_copies(list_servers(cluster), SECRET)
    assert all(list_copies(server.directory, OTHER_CONTENT) for server in list_servers(cluster))
    run_zenith("gc", replica.url, "--key", cluster.publisher_key)  # Marks from retired manifests.

    restore_origin_disk()
    wait_until_ready(origin.start())
    purge(cluster, "--timeout=2m")
    assert_no_copies([origin], SECRET)


def test_job_on_an_expired_revision_keeps_its_grace_period(running_cluster):
    cluster = running_cluster
    cluster.publish({"file": OTHER_CONTENT}, "other")
    with start_job(cluster.start_mount("--no-prefetch"), 1) as read_file:
        assert read_file("absent") == errno.ENOENT
        cluster.run_publisher_command("rm", "other")
        cluster.publish(RELEASE, "app")
        cluster.run_publisher_command("gc", "--keep=0")
        purge(cluster, "app/etc/licence")
        assert read_file("other/file") == OTHER_CONTENT


def test_restart_deletes_nothing_that_is_newer_than_the_purge(running_cluster):
    cluster = running_cluster
    cluster.publish(RELEASE, "app")
    purge(cluster, "app/etc/licence")
    cluster.publish({"file": OTHER_CONTENT}, "other")
    assert read_files(cluster.start_mount().path / "other") == {"file": OTHER_CONTENT}
    cluster.run_publisher_command("rm", "other")
    for _ in range(2):
        cluster.run_publisher_command("gc", "--keep=0")  # The grace period keeps the pack.
    for server in (cluster.origin, *cluster.replicas):
        server.restart()
    wait_until_ready(cluster.origin)
    # A starting proxy takes an upstream that does not report the purge yet for a restored one.
    purge(cluster, "--timeout=2m")
    cluster.proxies[0].restart()
    purge(cluster, "--timeout=2m")
    assert all(list_copies(server.directory, OTHER_CONTENT) for server in list_servers(cluster))


def test_late_deletion_keeps_the_manifest_of_a_commit_that_failed_after_its_rename(cluster):
    origin = cluster.start_origin()
    cluster.publish(RELEASE, "app")
    [(pack_path, _)] = list_copies(origin.directory, SECRET)
    purge(cluster, "app/etc/licence")
    origin.kill()
    # The deletion starts again, and fails while `pack_path` is a directory.
    (origin.directory / "state/purge-inventory").unlink()
    pack_path.mkdir()
    origin.start()
    source = write_tree(cluster.directory / "other", {"file": OTHER_CONTENT})
    with fail_directory_sync(origin):
        cluster.run_publisher_command("publish", source, "--path=other", "--retry-timeout=0",
                                      expected_exit_code=1)
    pack_path.rmdir()
    wait_until(lambda: get_status(origin)["purge_revision"])
    assert origin.restart().get_revision() == 3
    assert check_directory(cluster, origin)["damaged"] == 0


def test_gc_keeps_the_manifest_of_a_commit_that_failed_after_its_rename(cluster):
    origin = cluster.start_origin()
    cluster.publish(RELEASE, "app")
    source = write_tree(cluster.directory / "other", {"file": OTHER_CONTENT})
    with fail_directory_sync(origin):
        cluster.run_publisher_command("publish", source, "--path=other", "--retry-timeout=0",
                                      expected_exit_code=1)
    cluster.run_publisher_command("gc", "--grace=0")
    assert origin.restart().get_revision() == 2
    assert check_directory(cluster, origin)["damaged"] == 0


def test_pack_that_the_inventory_omitted_is_synced_again(cluster, tmp_path):
    origin = cluster.start_origin()
    replica = cluster.start_replica()
    mirror = cluster.start_replica(upstreams=[replica])
    # Both publishes of `source` have the same nested catalogs, at which a sync may stop.
    files = {f"many/{index}": b"%d " % index * 20 for index in range(3000)}
    source = write_tree(tmp_path / "release", {**files, "many/file": OTHER_CONTENT})
    cluster.publish(source, "other")
    cluster.run_publisher_command("rm", "other")
    cluster.publish(RELEASE, "app")
    for _ in range(2):
        cluster.run_publisher_command("gc", "--keep=0", "--grace=0")
    purge(cluster, "app/etc/licence", "--server", replica.url, "--server", mirror.url)
    assert_no_copies([origin, replica, mirror], OTHER_CONTENT)
    cluster.publish(source, "other")
    for server in (origin, replica, mirror):
        assert check_directory(cluster, server)["damaged"] == 0


def test_purge_that_the_origin_has_lost_is_not_reported_as_complete(running_cluster):
    cluster = running_cluster
    origin, replica, _ = list_servers(cluster)
    cluster.publish(RELEASE, "app")
    purge(cluster, "app/etc/z.conf")
    replica.kill()
    result = cluster.run_publisher_command("purge", "app/etc/licence", "--timeout=0",
                                           expected_exit_code=EXIT_UNCONFIRMED)
    assert "--revision 3" in result.stderr
    destroy_disk(origin)
    replica.start()
    wait_until_ready(origin.start())
    result = cluster.run_publisher_command("purge", "--revision=3", expected_exit_code=1)
    assert "may have lost the purge" in result.stderr
    purge(cluster, "app/etc/licence", "--timeout=2m")
    assert_no_copies(list_servers(cluster), SECRET)


def test_transaction_in_progress_resumes_without_the_content(running_cluster, monkeypatch,
                                                             tmp_path):
    cluster = running_cluster
    monkeypatch.setenv("TMPDIR", str(write_tree(tmp_path / "work", {})))
    cluster.publish(RELEASE, "app")
    directory = cluster.start_mount().path / "app"
    with start_transaction(cluster, directory, "mv etc moved; echo new >bin/new") as process:
        purge(cluster, "app/etc/licence")
        errors = process.communicate("")[1]
    assert process.returncode == EXIT_CONFLICT and "a purge has changed" in errors
    run_transaction(cluster, directory, "true", *get_resume_option(errors), "--rebase")
    assert_no_copies(list_servers(cluster), SECRET)
    moved_files = {name.replace("etc/", "moved/"): content for name, content in KEPT_FILES.items()}
    assert read_files(cluster.start_mount().path / "app") == {**moved_files, "bin/new": b"new\n"}


def test_other_file_keeps_the_chunks_that_it_shares(running_cluster):
    shared = random.Random(4).randbytes(2 << 20)
    running_cluster.publish({"secret": shared + SECRET}, "v1")
    running_cluster.publish({"public": shared + b"public"}, "v2")
    assert purge(running_cluster, "v1/secret")["sharing_files"] == ["/v2/public"]
    assert_no_copies(list_servers(running_cluster), SECRET)
    assert read_files(running_cluster.start_mount().path / "v2") == {"public": shared + b"public"}


@pytest.mark.parametrize("files", [RELEASE, {"etc/licence": SECRET}], ids=["shared", "own_pack"])
def test_content_can_be_published_and_purged_again(running_cluster, files):
    cluster = running_cluster
    for _ in range(2):
        cluster.publish(files, "app")
        for server in list_servers(cluster):
            server.restart()
        wait_until_ready(cluster.origin)
        assert read_files(cluster.start_mount().path / "app") == files
        assert list_copies(cluster.proxies[0].directory, SECRET)
        purge(cluster, "app/etc/licence", "--timeout=2m")
        assert_no_copies(list_servers(cluster), SECRET)


def test_maintenance_and_restores_do_not_bring_the_content_back(cluster, tmp_path):
    replicas = start_group(cluster)
    source = write_tree(tmp_path / "release", RELEASE)
    revision = cluster.publish(source, "app", "--tag", "v1")["revision"]
    restore_functions = [save_disk(server) for server in (cluster.origin, replicas[0])]
    purge(cluster, "app/etc/licence")
    assert purge(cluster, "--content", source / "etc/licence")["packs"] == 0
    for restore_disk, server in zip(restore_functions, (cluster.origin, replicas[0])):
        restore_disk()
        wait_until_ready(server.start())
    wait_for_voters(replicas)
    destroy_disk(replicas[1])
    replicas[1].start()
    cluster.run_publisher_command("rollback", revision, "--path", "app", "--force")
    cluster.run_publisher_command("cp", "app", "copy", "--revision", "v1")
    assert cluster.publish(KEPT_FILES, "again")["new_bytes"] == 0
    mirror = cluster.start_replica(upstreams=[replicas[2]])
    purge(cluster, "--server", mirror.url, "--timeout=2m")
    assert_no_copies(list_servers(cluster), SECRET)
    collect_garbage(cluster, "--keep=0")
    for server in list_servers(cluster):
        assert check_directory(cluster, server)["damaged"] == 0
        assert get_status(server)["damaged_objects"] == 0
    mount = cluster.start_mount(sources=[mirror])
    for path in (mount.path / "copy", get_revision_path(mount, revision) / "app"):
        assert read_files(path) == KEPT_FILES


def test_wrong_arguments_change_nothing(cluster, tmp_path):
    cluster.start_origin()
    cluster.publish({**RELEASE, "empty": ""}, "app")
    for arguments, message in [(["app/etc"], "directory"), (["app/empty"], "empty"),
                               ([""], "directory"), (["app/etc/licence", "absent"], "no such file"),
                               (["app/etc/licence", "--revision", "9"], "does not exist"),
                               (["--content", tmp_path / "absent"], "absent")]:
        result = cluster.run_publisher_command("purge", *arguments, expected_exit_code=1)
        assert message in result.stderr
    key = cluster.keys / "alice.key"
    run_zenith("key", "generate", key)
    run_zenith("key", "add", cluster.origin.url, key.with_suffix(".pub"), "--publisher", "alice",
               "--prefix", "/app", "--key", cluster.keys / "root.key")
    result = run_zenith("purge", cluster.origin.url, "app/etc/licence", "--key", key,
                        expected_exit_code=1)
    assert "prefix /" in result.stderr
    assert purge(cluster)["purge_revision"] == 0


@pytest.mark.parametrize("old_binary", ["0.1.0", "0.2.0"], indirect=True)
def test_released_nodes_keep_working_and_are_reported(cluster, old_binary):
    replicas = start_group(cluster)
    cluster.origin.arguments.append("--allow-unverified-replicas")
    cluster.origin.restart()
    old_replica = replicas[0]
    cluster.publish(RELEASE, "app")
    old_proxy = cluster.start_proxy()
    old_mount = cluster.start_mount(sources=[old_replica])
    for node in (old_replica, old_proxy, old_mount):
        node.stop()
        node.binary = old_binary
    old_replica.start()
    old_proxy.start()
    report = purge(cluster, "app/etc/licence", expected_exit_code=EXIT_UNCONFIRMED)
    assert list_pending_urls(report) == [old_replica.url, old_proxy.url]
    cluster.publish({"file": "later"}, "other")
    collect_garbage(cluster)
    destroy_disk(old_replica)
    old_replica.start().wait_for_revision(cluster.origin.get_revision())
    mirror = cluster.start_replica(upstreams=[old_replica])
    mirror.wait_for_revision(cluster.origin.get_revision())
    assert read_files(get_revision_path(old_mount.start(), 1) / "app") == KEPT_FILES
    assert_no_copies([cluster.origin, *cluster.replicas], SECRET)
