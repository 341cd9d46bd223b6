"""`zenith export --format tree` and `--format squashfs`."""

import os
import re
import shutil
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from harness import find_free_port, run_zenith, wait_until, write_tree
from harness.exports import (
    MIB,
    count_stored_bytes,
    generate_content,
    make_export_arguments,
    run_export,
    run_failing_export,
    start_stalled_export,
)
from harness.fault_relay import FaultRelay
from harness.trees import describe_tree

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root to keep owners")
for_each_format = pytest.mark.parametrize("export_format", ["tree", "squashfs"])


@pytest.fixture
def output(cluster, tmp_path):
    cluster.start_origin()
    return tmp_path / "output"


def unpack_export(export_format, output):
    if export_format == "tree":
        return output
    directory = output.with_name(output.name + ".unpacked")
    subprocess.run(["unsquashfs", "-quiet", "-no-progress", "-d", directory, output], check=True)
    return directory


def read_exported_files(cluster, export_format, output):
    if export_format == "store":
        store, export_format, output = output, "tree", output.with_name("tree")
        run_export(cluster, export_format, output, "app", url=f"file://{store}")
    directory = unpack_export(export_format, output) / "app"
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def truncate_times(description):
    """An image has whole seconds."""
    return {path: (*value[:3], value[3] // 10**9, *value[4:])
            for path, value in description.items()}


@for_each_format
@pytest.mark.parametrize("source_kind", ["replica", "store"])
def test_export_equals_the_mount(cluster, output, tmp_path, export_format, source_kind):
    files = {f"lib{index % 7}/file{index}": str(index) for index in range(5000)}
    source = write_tree(tmp_path / "source", files | {
        "large": generate_content("large", 20 * MIB), "empty": "", "empty directory": None,
        os.fsdecode(b"\xff \n\xc3\xa9"): "odd name", "n" * 255 + "/" + "m" * 255: "long name",
        "link": Path("lib1/file1"), "dangling": Path("/" + "t" * 200), "read-only/file": "x",
        "sparse": generate_content("sparse", 1000)})
    os.truncate(source / "sparse", 64 * MIB)
    (source / "large").chmod(0o755)
    (source / "read-only").chmod(0o555)
    cluster.publish(source, "app/v1", "--keep-modes")
    url = None
    if source_kind == "store":
        run_export(cluster, "store", tmp_path / "store", "/")
        url = f"file://{tmp_path}/store"
    result = run_export(cluster, export_format, f"{output}/", "/", url=url)
    phases = {line.partition(":")[0] for line in result["errors"].splitlines()}
    assert phases - {"catalogs"} == {"comparing files", "writing files"}
    assert not list(tmp_path.glob("*.partial"))
    directory = unpack_export(export_format, output)
    assert (directory / ".zenith/revision").read_text() == "1\n"
    actual = {path: value for path, value in describe_tree(directory).items()
              if not path.startswith(b"./.zenith")}
    expected = describe_tree(cluster.start_mount().path)
    if export_format == "squashfs":
        actual, expected = truncate_times(actual), truncate_times(expected)
    assert actual == expected
    assert (directory / "app/v1/sparse").stat().st_blocks * 512 < 2 * MIB


@for_each_format
def test_export_has_the_selected_paths_and_revision_and_the_links_that_lead_there(
        cluster, output, export_format):
    tree = {"v1/file": "one", "v1/native": Path("$(ARCH:-x86_64)"), "v2/file": "two",
            "latest": Path("v1"), "notes": "notes", "other": "other"}
    cluster.publish(tree, "sw", "--tag", "stable")
    cluster.publish(tree | {"v1/file": "changed"}, "sw")
    run_export(cluster, export_format, output, "sw/latest", "/sw/notes", "sw/v1/file",
               "--tag=stable", "--variant", "ARCH=aarch64")
    directory = unpack_export(export_format, output) / "sw"
    assert sorted(os.listdir(directory)) == ["latest", "notes", "v1"]
    assert (directory / "latest/file").read_text() == "one"
    assert os.readlink(directory / "v1/native") == "aarch64"


@for_each_format
def test_export_has_no_set_user_id_program(cluster, output, tmp_path, export_format):
    source = write_tree(tmp_path / "source", {"program": "#!/bin/sh"})
    (source / "program").chmod(0o6755)
    cluster.publish(source, "app", "--keep-modes")
    run_export(cluster, export_format, output, "app")
    assert (unpack_export(export_format, output) / "app/program").stat().st_mode == 0o100755


def describe_links_and_attributes(directory):
    """Returns the sorted names of each inode, and the user attributes of each path."""
    names_by_inode, attributes = {}, {}
    for path in sorted(directory.rglob("*")):
        name = str(path.relative_to(directory))
        names_by_inode.setdefault(path.lstat().st_ino, []).append(name)
        attributes[name] = {key: os.getxattr(path, key)
                            for key in os.listxattr(path, follow_symlinks=False)}
    return sorted(names_by_inode.values()), attributes


def write_linked_tree(directory):
    write_tree(directory, {"a/file": "content", "a/copy": "content", "b": None, "link": Path("a")})
    for name in ("a/second", "b/" + "n" * 200):
        os.link(directory / "a/file", directory / name)
    os.link(directory / "link", directory / "b/link", follow_symlinks=False)
    for name in ("a/file", "b"):
        for key, value in {"user.empty": b"", "user.binary": bytes(range(256))}.items():
            os.setxattr(directory / name, key, value)
    (directory / "a/file").chmod(0o444)
    return directory


@for_each_format
def test_export_keeps_hard_links_and_attributes(cluster, output, tmp_path, export_format):
    cluster.publish(write_linked_tree(tmp_path / "source"), "sw/v1")
    cluster.run_publisher_command("cp", "sw/v1", "sw/v2")
    cluster.publish(tmp_path / "source", "sw/v3")
    run_export(cluster, export_format, output, "sw")
    directory = unpack_export(export_format, output) / "sw"
    actual = describe_links_and_attributes(directory)
    assert actual == describe_links_and_attributes(cluster.start_mount().path / "sw")
    assert ["v2/a/file", "v2/a/second", "v2/b/" + "n" * 200] in actual[0]
    assert actual[1]["v1/b"]["user.empty"] == b""
    partial = tmp_path / "partial"
    run_export(cluster, export_format, partial, "sw/v1/b", "--no-xattrs")
    path = unpack_export(export_format, partial) / "sw/v1/b" / ("n" * 200)
    assert (path.read_text(), os.listxattr(path), os.listxattr(path.parent)) == ("content", [], [])


@pytest.mark.parametrize("options, name", [([], "gzip"), (["--compression=zstd"], "zstd")])
def test_image_has_the_selected_compression(cluster, output, options, name):
    cluster.publish({"file": "text" * 1000}, "app")
    run_export(cluster, "squashfs", output, "app", *options)
    assert f"Compression {name}" in subprocess.check_output(["unsquashfs", "-s", output], text=True)
    assert (unpack_export("squashfs", output) / "app/file").read_text() == "text" * 1000


@for_each_format
def test_export_keeps_any_attribute_name(cluster, output, tmp_path, export_format):
    source = write_tree(tmp_path / "source", {"file": ""})
    os.setxattr(source / "file", b"user.a b%=\xff", b"value")
    cluster.publish(source, "sw")
    run_export(cluster, export_format, output, "sw")
    path = unpack_export(export_format, output) / "sw/file"
    assert os.getxattr(path, b"user.a b%=\xff") == b"value"


@for_each_format
@pytest.mark.parametrize("target",
                         ["v1/bin/../lib", "v1/lib/a/../../bin/../lib", "v1/$(DIRECTORY)"])
def test_exported_symlink_resolves_as_on_a_mount(cluster, output, export_format, target):
    cluster.publish({"v1/bin/program": "", "v1/lib/a/file": "1", "current": Path(target)}, "app")
    options = ["app/current", "--variant=DIRECTORY=lib"]
    run_export(cluster, export_format, output, *options)
    tree = unpack_export(export_format, output)
    assert (tree / "app/current/a/file").read_text() == "1"
    assert not (tree / "app/v1/bin/program").exists()
    run_export(cluster, "tree", tree, *options, "--verify")


def test_verification_finds_separate_files_that_were_linked(cluster, output, tmp_path):
    source = write_tree(tmp_path / "source", {"a": "same", "b": "same"})
    for name in "ab":
        os.utime(source / name, (1, 1))
    cluster.publish(source, "app")
    run_export(cluster, "tree", output, "app")
    (output / "app/b").unlink()
    os.link(output / "app/a", output / "app/b")
    assert '"/app/b"' in run_failing_export(cluster, "tree", output, "app", "--verify")


def test_image_is_reproducible_and_holds_equal_content_once(cluster, output, tmp_path):
    cluster.publish({name: generate_content("equal", MIB + 1) for name in "abc"}, "app")
    assert run_export(cluster, "squashfs", output, "app")["linked_files"] == 0
    assert MIB < output.stat().st_size < 1.1 * MIB and output.stat().st_mode & 0o222 == 0
    arguments = make_export_arguments(cluster, "squashfs", tmp_path / "second", "app")
    run_zenith(*arguments, env={"PATH": "/absent"})
    assert (tmp_path / "second").read_bytes() == output.read_bytes()
    assert (unpack_export("squashfs", output) / "app/c").read_bytes() == generate_content(
        "equal", MIB + 1)


def test_mounted_image_finds_each_name_of_a_large_directory(apptainer, cluster, output, tmp_path):
    """Unlike unsquashfs, a mount uses the index of a directory."""
    files = {f"{index:x}".ljust(index % 200, "_"): str(index) for index in range(3000)}
    files |= {f"blocks{size}": generate_content(size, size).hex() for size in (65535, 65536, 65537)}
    cluster.publish(files, "app")
    run_export(cluster, "squashfs", output, "app")
    mount_point = tmp_path / "image"
    mount_point.mkdir()
    subprocess.run([apptainer / "bin/squashfuse", output, mount_point], check=True)
    try:
        assert {name: (mount_point / "app" / name).read_text() for name in files} == files
        assert sorted(os.listdir(mount_point / "app")) == sorted(files)
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


def test_files_are_written_during_the_download(cluster, output):
    for name in ("first", "last"):
        cluster.publish({"data": generate_content(name)}, f"app/{name}")
    first_path = output.with_suffix(".partial") / "output/app/first/data"
    relay, is_released = FaultRelay(cluster.origin.port), threading.Event()

    def withhold_last_pack(path, status, body):
        if generate_content("last")[:64] in body:
            is_released.wait()
        return status, body

    relay.rewrite = withhold_last_pack
    with ThreadPoolExecutor() as executor:
        export = executor.submit(run_export, cluster, "tree", output, "app", "--timeout=10m",
                                 url=relay.url)
        try:
            wait_until(lambda: first_path.exists() and first_path.stat().st_size == MIB)
            assert not output.exists()
        finally:
            is_released.set()
        export.result()
    assert (output / "app/last/data").read_bytes() == generate_content("last")


def test_tree_takes_no_outdated_link_or_attribute_from_the_earlier_one(cluster, output, tmp_path):
    source, earlier = write_linked_tree(tmp_path / "source"), tmp_path / "earlier"
    cluster.publish(source, "sw")
    run_export(cluster, "tree", earlier, "sw")
    (source / "a/second").unlink()
    shutil.copy2(source / "a/file", source / "a/second")
    os.setxattr(source / "a/copy", "user.new", b"1")
    cluster.publish(source, "sw")
    assert run_export(cluster, "tree", output, "sw", "--link-dest", earlier)["linked_files"] == 1
    assert describe_links_and_attributes(output / "sw") == describe_links_and_attributes(source)


def test_tree_links_only_the_files_that_are_still_the_same(cluster, output, tmp_path):
    for name in ("same", "tampered", "changed"):
        cluster.publish({"data": generate_content(name)}, f"app/{name}")
    earlier = tmp_path / "earlier"
    run_export(cluster, "tree", earlier, "app")
    tampered = earlier / "app/tampered/data"
    times = (0, tampered.stat().st_mtime_ns)
    tampered.write_bytes(generate_content("other"))
    os.utime(tampered, ns=times)
    before = describe_tree(earlier)
    cluster.publish({"data": generate_content("new")}, "app/changed")
    result = run_export(cluster, "tree", output, "app", "--link-dest", earlier)
    assert result["linked_files"] == 1 and 2 * MIB < result["fetched_bytes"] < 2.1 * MIB
    assert (output / "app/same/data").samefile(earlier / "app/same/data")
    assert describe_tree(output / "app") == describe_tree(cluster.start_mount().path / "app")
    assert describe_tree(earlier) == before


def test_tree_links_no_file_behind_a_symlink_of_the_earlier_one(cluster, output, tmp_path):
    build_directory = write_tree(tmp_path / "build", {"file": "1", "lib/file": "2"})
    cluster.publish({"dev": build_directory, "kept": "3"}, "app")
    run_export(cluster, "tree", tmp_path / "earlier", "app")
    (tmp_path / "current").symlink_to("earlier")
    cluster.publish(build_directory, "app/dev", "--allow=change-type")
    result = run_export(cluster, "tree", output, "app", "--link-dest", tmp_path / "current")
    assert result["linked_files"] == 1 and (output / "app/kept").stat().st_nlink == 2


def encode_acl(denied_user_id, permissions):
    """The owner may also write. The group and the others have `permissions`."""
    entries = [(1, permissions | 2, -1), (2, 0, denied_user_id),
               *((tag, permissions, -1) for tag in (4, 0x10, 0x20))]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


@pytest.mark.parametrize("has_inherited_acl", [False, True])
def test_added_acl_or_capability_is_a_difference(cluster, output, tmp_path, has_inherited_acl):
    cluster.publish({"acl": "1", "capability": "2", "directory/same": "3"}, "app")
    if has_inherited_acl:
        os.setxattr(tmp_path, "system.posix_acl_default", encode_acl(1000, 5))
    earlier = tmp_path / "earlier"
    run_export(cluster, "tree", earlier, "app")
    run_export(cluster, "tree", earlier, "app", "--verify")
    os.setxattr(earlier / "app/acl", "system.posix_acl_access", encode_acl(1234, 4))
    os.setxattr(earlier / "app/directory", "system.posix_acl_default", encode_acl(1234, 5))
    os.setxattr(earlier / "app/capability", "security.capability",
                struct.pack("<5I", 0x2000001, 1, 0, 0, 0))
    errors = run_failing_export(cluster, "tree", earlier, "app", "--verify")
    assert re.findall(r'"/app/(.*?)"', errors) == ["acl", "capability", "directory"]
    assert run_export(cluster, "tree", output, "app", "--link-dest", earlier)["linked_files"] == 1
    run_export(cluster, "tree", output, "app", "--verify")


@for_each_format
def test_verification_accepts_a_time_before_1970(cluster, output, tmp_path, export_format):
    source = write_tree(tmp_path / "source", {"file": "content"})
    os.utime(source / "file", (0, -3600))
    cluster.publish(source, "app")
    run_export(cluster, export_format, output, "app")
    tree = unpack_export(export_format, output)
    run_export(cluster, "tree", tree, "app", "--verify")
    os.utime(tree / "app/file", (0, 1))
    assert '"/app/file"' in run_failing_export(cluster, "tree", tree, "app", "--verify")


@for_each_format
def test_verification_names_each_entry_that_differs(cluster, output, tmp_path, export_format):
    source = write_tree(write_linked_tree(tmp_path / "source"), {
        "content": generate_content("content"), "mode": "", "absent": "",
        "secret": "a secret token", "directory": None, "target": Path("a")})
    cluster.publish(source, "sw")
    run_export(cluster, export_format, output, "sw")
    tree = unpack_export(export_format, output)
    cluster.publish({"file": "later"}, "other")
    result = run_export(cluster, "tree", tree, "sw", "--verify")
    assert result["revision"] == 1 and result["fetched_bytes"] < MIB / 20
    assert "has revision 1, not 2" in run_failing_export(
        cluster, "tree", tree, "sw", "--verify", "--revision=2")
    release = tree / "sw"
    times = (0, (release / "content").stat().st_mtime_ns)
    (release / "content").write_bytes(generate_content("other"))
    os.utime(release / "content", ns=times)
    (release / "mode").chmod(0o755)
    (release / "directory").chmod(0o777)
    for name in ("absent", "target", "a/second"):
        (release / name).unlink()
    write_tree(release, {"target": Path("b"), "a/second": "other", "b/added": ""})
    cluster.run_publisher_command("purge", "sw/secret")
    before = describe_tree(tree)
    errors = run_failing_export(cluster, "tree", tree, "sw", "--verify")
    assert re.findall(r'"/sw/(.*?)"', errors) == [
        "a/second", "absent", "b/added", "content", "directory", "mode", "secret", "target"]
    assert describe_tree(tree) == before


@for_each_format
def test_path_outside_the_source_store_creates_nothing(cluster, output, tmp_path, export_format):
    for name in ("app", "other"):
        cluster.publish({"data": generate_content(name)}, name)
    run_export(cluster, "store", tmp_path / "store", "app")
    assert "outside the export" in run_failing_export(
        cluster, export_format, output, "other", url=f"file://{tmp_path}/store")
    assert not list(tmp_path.glob("output*"))


@for_each_format
def test_interrupted_export_creates_no_target_and_resumes(cluster, output, export_format):
    for index in range(4):
        cluster.publish({"data": generate_content(index)}, f"data/{index}")
    kill_export = start_stalled_export(cluster, export_format, output, "data")
    wait_until(lambda: count_stored_bytes(output.with_suffix(".partial")) > 3 * MIB)
    assert "another export" in run_failing_export(cluster, export_format, output, "data")
    kill_export()
    assert not output.exists()
    assert MIB <= run_export(cluster, export_format, output, "data")["fetched_bytes"] < 1.1 * MIB
    directory = unpack_export(export_format, output)
    for index in range(4):
        assert (directory / f"data/{index}/data").read_bytes() == generate_content(index)
    assert "give a new --output" in run_failing_export(cluster, export_format, output, "data")


@pytest.mark.parametrize("export_format", ["store", "tree", "squashfs"])
def test_forged_pack_or_full_disk_fails_the_export(cluster, output, tmp_path, export_format):
    cluster.publish({"data": generate_content("data", 2 * MIB)}, "app")
    relay = FaultRelay(cluster.origin.port)
    relay.rewrite = lambda path, status, body: (status, body[::-1] if len(body) >= MIB else body)
    run_failing_export(cluster, export_format, output, "app", url=relay.url)
    assert not (output / "export" if export_format == "store" else output).exists()
    disk = tmp_path / "disk"
    disk.mkdir()
    size = "1m" if export_format == "store" else "3m"  # The others have room for the packs.
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", disk], check=True)
    try:
        assert "No space" in run_failing_export(cluster, export_format, disk / "output", "app")
        assert not (disk / ("output/export" if export_format == "store" else "output")).exists()
    finally:
        subprocess.run(["umount", disk], check=True)


def test_ordinary_user_exports_read_only_directories(start_worker_node, tmp_path):
    node = start_worker_node()
    source = write_tree(tmp_path / "source", {"directory/file": "content"})
    (source / "directory/file").chmod(0o444)
    for path in (source / "directory", source):
        path.chmod(0o555)
    node.cluster.publish(source, "release", "--keep-modes")
    shutil.copy(node.cluster.trust_key, node.shared_directory)
    export = f"$AS_USER zenith export {node.cluster.origin.url} release --trust root.pub"
    output = node.run(f"""
        {export} --format tree --output first >/dev/null 2>&1
        {export} --format tree --output second --link-dest first 2>/dev/null
        stat -c '%U %a' second/release/directory second/release/directory/file; ls
    """)
    assert output.endswith("1 files linked batch 555 batch 444 first root.pub second")


def test_bad_input_names_its_cause_and_creates_nothing(cluster, output, tmp_path):
    cluster.publish({"file": "one", "outside": Path("/etc")}, "app")
    for export_format, arguments, message, exit_code in [
        ("tree", ["absent"], "no such file", 1), ("tree", ["app/outside"], "leads out", 1),
        ("tree", [""], "PATH", 2), ("tree", ["app", "--prune"], "needs --format store", 2),
        ("tree", ["app", "--link-dest", tmp_path / "absent"], "--link-dest", 1),
        ("tree", ["app", "--link-dest", "/proc"], "on the file system of --output", 1),
        ("squashfs", ["app", "--link-dest", tmp_path], "needs --format tree", 2),
        ("tree", ["app", "--compression=zstd"], "needs --format squashfs", 2),
        ("tree", ["app", "--verify"], "needs a tree or a mounted image", 1),
        ("squashfs", ["app", "--verify"], "needs --format tree", 2),
        ("zip", ["app"], "squashfs", 2),
    ]:
        assert message in run_failing_export(cluster, export_format, output, *arguments,
                                             exit_code=exit_code)
    assert not output.exists()


@pytest.mark.parametrize("export_format", ["tree", "squashfs", "store"])
def test_export_continues_after_a_purge_has_deleted_its_pack(cluster, output, export_format):
    def purge_before_reply(path, status, body):
        if secret in body:
            with purge_lock:
                if cluster.origin.get_revision() == revision:
                    cluster.run_publisher_command("purge", "app/secret")
            return 404, b" " * len(body)
        return status, body

    kept, secret = generate_content("kept", 100_000), generate_content("secret", 100_000)
    revision = cluster.publish({"kept": kept, "secret": secret}, "app")["revision"]
    purge_lock = threading.Lock()
    with FaultRelay(cluster.origin.port) as relay:
        relay.rewrite = purge_before_reply
        result = run_export(cluster, export_format, output, "app", "--timeout=2m", url=relay.url)
    assert result["revision"] == revision + 1
    assert read_exported_files(cluster, export_format, output) == {"kept": kept}


@pytest.mark.parametrize("export_format", ["store", "tree", "squashfs"])
def test_export_continues_after_a_purge_beside_a_stopped_replica(cluster, output, export_format):
    class ReplicaHandler(SimpleHTTPRequestHandler):
        """Serves the manifest from before the purge until an object is missing."""

        def translate_path(self, path):
            name = urlsplit(path).path[1:]
            if name.startswith("objects/") and not (cluster.origin.directory / name).exists():
                has_missed.set()
            is_replayed = name == "manifest" and not has_missed.is_set()
            return str(old_manifest if is_replayed else cluster.origin.directory / name)

    cluster.publish({"kept": "kept", "secret": generate_content("secret", 1000)}, "app")
    old_manifest = shutil.copy(cluster.origin.directory / "manifest", output.parent)
    cluster.run_publisher_command("purge", "app/secret")
    has_missed = threading.Event()
    with ThreadingHTTPServer(("127.0.0.1", 0), ReplicaHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port},http://127.0.0.1:{find_free_port()}"
        try:
            result = run_export(cluster, export_format, output, "app", "--timeout=15s", url=url)
        finally:
            server.shutdown()
    assert has_missed.is_set() and result["revision"] == cluster.origin.get_revision()
    assert read_exported_files(cluster, export_format, output) == {"kept": b"kept"}


def test_image_keeps_a_time_after_2038(cluster, output, tmp_path):
    source = write_tree(tmp_path / "source", {"file": "1"})
    os.utime(source / "file", (0, 2**31 + 5))
    cluster.publish(source, "app")
    run_export(cluster, "squashfs", output, "app")
    assert (unpack_export("squashfs", output) / "app/file").stat().st_mtime == 2**31 + 5
