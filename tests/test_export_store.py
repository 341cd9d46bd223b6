"""`zenith export --format store`, and its mounts."""

import errno
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness import Cluster, run_zenith, wait_until, write_tree
from harness.exports import (
    MIB,
    count_stored_bytes,
    generate_content,
    run_export,
    run_failing_export,
    start_stalled_export,
)
from harness.processes import ZENITH_BINARY
from harness.shell import Shell
from harness.traces import list_reads, post_report, wait_for_release
from harness.trees import describe_tree
from history.scenario import read_or_fail_with_eio

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root for namespaces")


@pytest.fixture
def store(cluster, tmp_path, monkeypatch):
    """The path of an absent store. Revision 1, "stable", has "one" in app/file."""
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    cluster.start_origin()
    cluster.publish({"file": "one", "data": generate_content("app")}, "app", "--tag", "stable")
    return tmp_path / "a store, 100%"


def make_url(store):
    return "file://" + str(store).replace("%", "%25")


def make_exec(cluster, store, *options):
    return ["exec", make_url(store), "--trust", cluster.trust_key, "--at", "/mnt", *options, "--"]


def read_in_job(cluster, store, path, *options):
    return run_zenith(*make_exec(cluster, store, *options), "cat", f"/mnt/{path}").stdout


def publish_app(cluster, text, *options):
    tree = {"file": text, "data": generate_content("app")}
    return cluster.publish(tree, "app", *options)["revision"]


def test_diskless_node_reads_a_read_only_store_without_a_network(cluster, store, tmp_path):
    files = {f"lib{index % 50}/file{index}": generate_content(index, 2000) for index in range(5000)}
    cluster.publish(files | {"large": generate_content("large", 20 * MIB)}, "release")
    run_export(cluster, "store", store, "release")
    list_files = "find . -printf '%p %m %T@\\n' -type f -exec sha256sum {} + | sort"
    expected = subprocess.check_output(
        list_files, shell=True, text=True, cwd=cluster.start_mount().path / "release")
    before = describe_tree(store)
    trace = ["strace", "-f", "-y", "--seccomp-bpf", "-e", "trace=%file", "-o", tmp_path / "calls"]
    job = [*trace, ZENITH_BINARY, *make_exec(cluster, store), "env", "-C", "/mnt/release", "sh"]
    output = subprocess.check_output(
        ["unshare", "--net", "--mount", "sh", "-ec", 'mount -o bind,ro "$0" "$0"; exec "$@"', store,
         *job], input=list_files, text=True)
    assert output == expected
    assert describe_tree(store) == before
    opened_paths = re.findall(r"= \d+<(.*)>$", (tmp_path / "calls").read_text(), flags=re.M)
    assert opened_paths.count(f"{store}/segments/1") == 1
    assert not list(tmp_path.glob("zenith-0/*/data-*"))


def test_path_outside_the_export_gives_eio_with_its_cause_and_the_mount_stays_healthy(
        cluster, store):
    cluster.publish({f"file{index}": str(index) for index in range(3000)}, "nested")
    cluster.publish({"data": generate_content("inline")}, "inline")
    run_export(cluster, "store", store, "./app/")
    mount = cluster.start_mount(sources=[make_url(store)])
    assert sorted(os.listdir(mount.path)) == ["app", "inline", "nested"]
    assert not (mount.path / "absent").exists()
    for path in ("nested/file1500", "nested/file1500x", "inline/data"):
        with pytest.raises(OSError) as error:
            (mount.path / path).read_bytes()
        assert error.value.errno == errno.EIO
        job = run_zenith("run", mount.path, "--", "cat", mount.path / path, expected_exit_code=1)
        assert "Input/output error" in job.stderr
    assert "is outside the export" in run_zenith("status", mount.path).stdout
    assert mount.get_status()["problem"] == ""
    run_export(cluster, "store", store, "inline")
    run_zenith("switch", mount.path)
    assert (mount.path / "inline/data").read_bytes() == generate_content("inline")


def test_file_that_shares_a_pack_with_an_exported_one_gives_eio(cluster, store):
    files = {f"{name}/file{index}": f"{name} {index}" for name in "abc" for index in range(20)}
    cluster.publish(files | {"b/other": "other"}, "mixed")
    run_export(cluster, "store", store, "mixed/a", "mixed/b/file1")
    run_export(cluster, "store", store, "mixed/c")
    mount = cluster.start_mount(sources=[make_url(store)])
    for name, content in sorted(files.items(), key=lambda item: item[0][0] == "b"):
        if name[0] != "b" or name == "b/file1":
            assert (mount.path / "mixed" / name).read_text() == content
        else:
            with pytest.raises(OSError, match="Input/output error"):
                (mount.path / "mixed" / name).read_text()
    assert mount.get_status()["problem"] == ""


@pytest.mark.parametrize("selection", [["--tag", "stable"], ["--revision", "1"]])
def test_mount_shows_the_highest_exported_revision(cluster, store, selection):
    publish_app(cluster, "two")
    assert run_export(cluster, "store", store, "app", *selection)["revision"] == 1
    mount = cluster.start_mount(sources=[make_url(store)])
    assert (mount.path / "app/file").read_text() == "one"
    run_export(cluster, "store", store, "app")  # The manifest stays the same.
    mount.wait_for_revision(2)
    assert "also has revision 2" in run_export(cluster, "store", store, "app", *selection)["errors"]
    assert read_in_job(cluster, store, "app/file") == "two"
    assert read_in_job(cluster, store, "app/file", *selection) == "one"


def test_later_export_keeps_earlier_paths_and_tags_and_fetches_only_the_change(cluster, store):
    cluster.publish({"v1/file": "v1", "latest": Path("v1")}, "nightly")
    assert run_export(cluster, "store", store, "app", "--tag", "stable")["fetched_bytes"] > MIB
    run_export(cluster, "store", store, "nightly/latest")
    publish_app(cluster, "two", "--tag", "stable", "--move-tag")
    cluster.publish({"v1/file": "v1", "v2/file": "v2", "latest": Path("v2")}, "nightly")
    cluster.publish({"file": "other"}, "other")
    assert run_export(cluster, "store", store, "other")["fetched_bytes"] < MIB / 20
    cluster.origin.stop()
    assert read_in_job(cluster, store, "app/file", "--tag", "stable") == "two"
    assert read_in_job(cluster, store, "nightly/latest/file") == "v2"


def test_running_job_is_unaffected_by_exports_after_a_purge_and_gc(cluster, store):
    cluster.publish({"secret": "a secret token", "kept": "in the same pack"}, "mixed")
    run_export(cluster, "store", store, "app", "mixed")
    with Shell(ZENITH_BINARY, *make_exec(cluster, store)) as job:
        publish_app(cluster, "two")
        cluster.run_publisher_command("purge", "mixed/secret")
        run_export(cluster, "store", store, "app")
        assert read_in_job(cluster, store, "mixed/kept", "--revision", "2") == "in the same pack"
        cluster.run_publisher_command("gc", "--keep", "0s")
        run_export(cluster, "store", store, "app")
        wait_until(lambda: job.run(f"{ZENITH_BINARY} run /mnt -- cat /mnt/app/file") == "two")
        assert job.run(f"{ZENITH_BINARY} reload /mnt").startswith("reloaded")
        assert job.run("cat /mnt/app/file /mnt/mixed/kept") == "onein the same pack"


def test_prune_deletes_all_else_and_a_mount_follows_the_moved_objects(cluster, store):
    cluster.publish({"data": generate_content("old", 3 * MIB)}, "old")
    run_export(cluster, "store", store, "/")
    with Shell(ZENITH_BINARY, *make_exec(cluster, store, "--no-prefetch")) as job:
        assert run_export(cluster, "store", store, "app", "--prune")["fetched_bytes"] < MIB / 20
        assert MIB < count_stored_bytes(store) < 1.1 * MIB
        assert job.run("wc -c </mnt/app/data; cat /mnt/app/file") == f"{MIB} one"


@pytest.mark.parametrize("has_attributes", [False, True])
def test_mount_keeps_reading_its_revision_after_purges_and_prunes(
        cluster, store, tmp_path, has_attributes):
    secrets = [generate_content(f"secret {index}", 100) for index in range(2)]
    tokens = [generate_content(f"token {index}", 100) for index in range(2)]
    files = {f"file{index}": generate_content(index, 100) for index in range(3000)}
    source = write_tree(tmp_path / "source", {
        f"{directory}/{name}": content for directory in ("first", "second")
        for name, content in (files | {"secret0": secrets[0], "secret1": secrets[1]}).items()})
    for index in range(2 * has_attributes):
        os.setxattr(source / f"first/secret{index}", "user.token", tokens[index])
    cluster.publish(source, "mixed", "--tag=production")
    run_export(cluster, "store", store, "mixed/first", "--tag=production")
    mount = cluster.start_mount("--no-prefetch", sources=[make_url(store)])

    def check_file(path):
        command = ["cmp", mount.path / "mixed" / path, source / path]
        run_zenith("run", mount.path, "--", *command)

    for index in range(2):
        cluster.run_publisher_command("purge", f"mixed/first/secret{index}")
        run_export(cluster, "store", store, "mixed/first", "--tag=production", "--prune")
        stored = b"".join(path.read_bytes() for path in store.glob("segments/*"))
        assert secrets[index] not in stored and tokens[index] not in stored
        check_file(f"first/file{999 - index}")
        run_zenith("reload", mount.path)
        check_file(f"first/file{index}")
    run_export(cluster, "store", store, "mixed/second", "--tag=production")
    check_file("second/file1999")
    run_zenith("probe", mount.path)


def test_mount_reads_a_file_whose_replacement_pack_was_purged_since_its_last_poll(cluster, store):
    files = {f"file{index}": generate_content(index, 100) for index in range(3)}
    revision = cluster.publish(files, "mixed", "--tag=production")["revision"]
    export_arguments = [cluster, "store", store, "mixed", "--tag=production"]
    run_export(*export_arguments)
    mount = cluster.start_mount("--no-prefetch", sources=[make_url(store)])
    cluster.run_publisher_command("purge", "mixed/file0")
    run_export(*export_arguments, "--prune")
    run_zenith("switch", mount.path)
    with pytest.raises(OSError, match="Input/output error"):  # This loads the purge list.
        (mount.path / "mixed/file0").read_bytes()
    # After a further export, the mount closes the segment of the replacement pack.
    publish_app(cluster, "two")
    run_export(*export_arguments)
    run_zenith("switch", mount.path)
    cluster.run_publisher_command("purge", "mixed/file1")
    run_export(*export_arguments, "--prune")
    assert mount.get_revision() == revision
    assert (mount.path / "mixed/file2").read_bytes() == files["file2"]


@pytest.mark.parametrize("is_pruned_once", [False, True], ids=["new", "pruned"])
def test_mount_reads_a_revision_that_was_purged_while_it_was_not_exported(
        cluster, store, is_pruned_once):
    secret = generate_content("secret", 100)
    files = {f"file{index}": f"text {index}" for index in range(3000)}
    revision = cluster.publish(files | {"secret": secret}, "nested")["revision"]
    selection = [f"--revision={revision}"] if is_pruned_once else ["--tag=stable"]
    run_export(cluster, "store", store, "app", *selection)
    mount = cluster.start_mount("--no-prefetch", sources=[make_url(store)])
    # While it is open, the mount keeps the root that the revision has before the purge.
    root = os.open(mount.path / f".zenith/revisions/{revision}", os.O_PATH)
    try:
        cluster.run_publisher_command("purge", "nested/secret")
        if is_pruned_once:
            run_export(cluster, "store", store, "app", "--prune")
        run_export(cluster, "store", store, "nested", f"--revision={revision}")
        assert Path(f"/proc/self/fd/{root}/nested/file1500").read_text() == "text 1500"
    finally:
        os.close(root)
    assert not any(secret in path.read_bytes() for path in store.glob("segments/*"))


@pytest.mark.parametrize("path", ["app/file", "nested/file1500"])
def test_mount_reads_a_revision_that_was_exported_since_its_last_poll(cluster, store, path):
    cluster.publish({f"file{index}": "two" for index in range(3000)}, "nested")
    revision = publish_app(cluster, "two")
    run_export(cluster, "store", store, "app", "--tag=stable")
    mount = cluster.start_mount(sources=[make_url(store)])
    run_export(cluster, "store", store, "app", "nested")
    assert (mount.path / f".zenith/revisions/{revision}/{path}").read_text() == "two"


def test_revision_of_new_mounts_has_a_path_that_is_added_after_an_expiry(cluster, store):
    for version, options in enumerate([["--tag=production"], ["--tag=candidate"], []]):
        cluster.publish({"file": f"tools {version}"}, "tools", *options)
        run_export(cluster, "store", store, "app")
    publish_app(cluster, "two")
    cluster.run_publisher_command("gc", "--keep", "0s")
    run_export(cluster, "store", store, "tools", "--tag=production")
    assert read_in_job(cluster, store, "tools/file") == "tools 2"


def test_live_tree_switches_when_a_directory_in_use_leaves_the_export(cluster, store):
    def publish_build(name, text, *options):
        files = {f"lib/module{index}.py": f"{text} {index}" for index in range(3000)}
        return cluster.publish(files, f"nightly/{name}", *options)["revision"]

    publish_build("Mon", "old", "--symlink", "nightly/latest=Mon")
    run_export(cluster, "store", store, "nightly/latest")
    mount = cluster.start_mount(sources=[make_url(store)])
    library = mount.path / "nightly/Mon/lib"
    assert (library / "module1.py").read_text() == "old 1" and not (library / "module1x").exists()
    publish_build("Mon", "changed")
    revision = publish_build("Tue", "new", "--symlink", "nightly/latest=Tue")
    run_export(cluster, "store", store, "nightly/latest")
    run_zenith("switch", mount.path)
    assert (mount.path / ".zenith/revision").read_text() == f"{revision}\n"
    assert (mount.path / "nightly/latest/lib/module1.py").read_text() == "new 1"
    for name in ("module1.py", "module1x"):
        with pytest.raises(OSError) as error:
            (library / name).stat()
        assert error.value.errno == errno.EIO
    run_zenith("probe", mount.path)


def test_export_never_takes_the_mounts_back(cluster, store, tmp_path):
    publish_app(cluster, "two")
    run_export(cluster, "store", store, "app", "--tag=stable")
    run_export(cluster, "store", store, "app")
    before = describe_tree(store)
    arguments = ["store", store, "app", "--tag=stable"]
    assert "2 would be pruned" in run_failing_export(cluster, *arguments, "--prune")
    publish_app(cluster, "three")
    cluster.run_publisher_command("gc", "--keep", "0s")
    upstream = tmp_path / "upstream"
    run_export(cluster, "store", upstream, "app", "--tag=stable")
    assert "2 has expired" in run_failing_export(cluster, *arguments, url=make_url(upstream))
    assert describe_tree(store) == before and read_in_job(cluster, store, "app/file") == "two"
    older = tmp_path / "older"
    run_export(cluster, "store", older, "app", "--tag=stable", url=make_url(store))
    assert read_in_job(cluster, older, ".zenith/revision") == "1\n"
    assert "the store also has revision" in run_export(cluster, *arguments)["errors"]
    assert read_in_job(cluster, store, "app/file") == "three"
    publish_app(cluster, "not in the upstream store", "--tag=other")
    publish_app(cluster, "newest")
    cluster.run_publisher_command("gc", "--keep", "0s")
    run_export(cluster, "store", upstream, "app")
    run_export(cluster, *arguments, url=make_url(upstream))
    assert read_in_job(cluster, store, "app/file") == "newest"


def test_interrupted_export_is_invisible_and_resumes(cluster, store):
    for index in range(4):
        cluster.publish({"data": generate_content(index)}, f"data/{index}")
    kill_export = start_stalled_export(cluster, "store", store, "data")
    wait_until(lambda: count_stored_bytes(store) > 3 * MIB)
    assert "another export is writing" in run_failing_export(cluster, "store", store, "app")
    kill_export()
    job = run_zenith(*make_exec(cluster, store), "true", expected_exit_code=1)
    assert "holds no finished" in job.stderr
    assert MIB <= run_export(cluster, "store", store, "data")["fetched_bytes"] < 1.1 * MIB
    for index in range(4):
        command = [*make_exec(cluster, store), "cat", f"/mnt/data/{index}/data"]
        assert run_zenith(*command, text=False).stdout == generate_content(index)


@pytest.mark.parametrize("fault", ["changed", "truncated"])
def test_damaged_store_gives_eio_until_an_export_repairs_it(cluster, store, fault):
    run_export(cluster, "store", store, "app")
    segment = store / "segments/1"
    offset = segment.read_bytes().index(generate_content("app")[-64:])
    with open(segment, "r+b") as file:
        os.pwrite(file.fileno(), b"x" * 8, offset)
        if fault == "truncated":
            file.truncate(offset)
    mount = cluster.start_mount(sources=[make_url(store)])
    with pytest.raises(OSError, match="Input/output error"):
        (mount.path / "app/data").read_bytes()
    assert "export again to repair" in mount.get_status()["problem"]
    run_export(cluster, "store", store, "app")
    assert (mount.path / "app/data").read_bytes() == generate_content("app")
    wait_until(lambda: mount.get_status()["problem"] == "")


def test_hung_file_system_fails_the_reads_and_then_recovers(cluster, store):
    run_export(cluster, "store", store, "app")
    cluster.publish(store, "store", "--world-readable")
    outer = cluster.start_mount("--no-prefetch")
    mount = cluster.start_mount("--timeout=3s", "--no-prefetch",
                                sources=[f"file://{outer.path}/store"])
    outer.send_signal(signal.SIGSTOP)
    try:
        with pytest.raises(OSError, match="Input/output error"):
            (mount.path / "app/data").read_bytes()
    finally:
        outer.send_signal(signal.SIGCONT)
    # A slow outer mount can exceed the timeout again.
    assert wait_until(lambda: read_or_fail_with_eio(mount.path / "app/data")) == generate_content(
        "app")
    mount.stop()


def test_store_has_the_traces_of_its_releases(cluster, store):
    files = {f"lib/file{index}": generate_content(index, 30_000) for index in range(200)}
    cluster.publish(files, "release/v1")
    post_report(cluster.origin, list_reads("release/v1", files))
    wait_for_release(cluster, "/release/v1")
    run_export(cluster, "store", store, "release/v1")
    cluster.origin.stop()
    mount = cluster.start_mount(sources=[make_url(store)])
    for name, content in files.items():
        assert (mount.path / "release/v1" / name).read_bytes() == content
    wait_until(lambda: "learned traces" in mount.read_log())


def test_store_is_no_replica(cluster, store, tmp_path):
    run_export(cluster, "store", store, "app")
    assert sorted(os.listdir(store)) == ["export", "export.lock", "segments"]  # No manifest.
    trust = ["--trust", cluster.trust_key]
    result = run_zenith("replica", tmp_path / "replica", "--upstream", make_url(store), *trust,
                        "--listen", "127.0.0.1:0", expected_exit_code=None)
    assert result.returncode != 0 and "http" in result.stderr
    assert run_zenith("cat", make_url(store), "app/file", *trust).stdout == "one"


def test_bad_input_names_its_cause_and_changes_nothing(cluster, store, tmp_path):
    for arguments, message in [(["absent"], "no such file"), (["app", "--tag=absent"], "absent"),
                               (["app", "--revision=9"], "revision 9"), ([".."], "leads out")]:
        assert message in run_failing_export(cluster, "store", store, *arguments)
    assert not store.exists()
    assert "neither empty nor a store" in run_failing_export(cluster, "store", cluster.keys, "app")
    run_export(cluster, "store", store, "app")
    old_store = shutil.copytree(store, tmp_path / "old")
    publish_app(cluster, "two")
    run_export(cluster, "store", store, "app")
    before = describe_tree(store)
    errors = run_failing_export(cluster, "store", store, "app", url=make_url(old_store))
    assert "but the source only that of 1" in errors
    other = Cluster(tmp_path / "other")
    try:
        other.start_origin()
        for text in "123":
            other.publish({"file": text}, "app")
        assert "another repository" in run_failing_export(other, "store", store, "app")
        run_zenith(*make_exec(other, store), "true", expected_exit_code=1)
    finally:
        other.close()
    assert describe_tree(store) == before
    job = ["exec", "file://relative", "--trust", cluster.trust_key, "--at=/mnt", "--", "true"]
    assert "is not file:///DIRECTORY" in run_zenith(*job, expected_exit_code=1).stderr


def test_job_does_not_go_back_on_a_restored_store_with_another_cache(
        cluster, store, tmp_path, monkeypatch):
    run_export(cluster, "store", store, "app")
    shutil.copytree(store, tmp_path / "backup")
    publish_app(cluster, "two")
    run_export(cluster, "store", store, "app")
    assert read_in_job(cluster, store, "app/file") == "two"
    shutil.rmtree(store)
    shutil.copytree(tmp_path / "backup", store)
    (tmp_path / "other").mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "other"))
    result = run_zenith(*make_exec(cluster, store), "true", expected_exit_code=None)
    assert result.returncode != 0 and "would go back to 1" in result.stderr


def test_job_starts_on_a_tag_of_revision_0(cluster, store):
    cluster.run_publisher_command("tag", "empty", "0")
    result = run_zenith("exec", cluster.origin.url, "--trust", cluster.trust_key, "--at=/mnt",
                        "--tag=empty", "--", "cat", "/mnt/.zenith/revision")
    assert result.stdout == "0\n"
