"""Hard links and user.* attributes, from every kind of source to a mount."""

import collections
import errno
import io
import os
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from harness import run_zenith
from harness.transactions import get_resume_option, run_transaction
from harness.trees import write_tree
from test_publish_guards import get_refusal

LINKS = [["bin/a", "bin/b", "lib/deep/c"], ["lib/d", "lib/e"], ["lib/link", "link"]]
ATTRIBUTES = {".": {"user.top": b"1"}, "bin": {"user.empty": b""},
              "plain": {"user.binary": bytes(range(256)), "user.b": b"2"}}


@pytest.fixture(autouse=True)
def start_origin(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    cluster.start_origin()


@pytest.fixture
def source(tmp_path):
    """Its files have equal content and mtimes, so that only the links tell them apart."""
    names = ["bin/a", "lib/d", "plain", "outside"]
    directory = write_tree(tmp_path / "source", {**dict.fromkeys(names, "same"), "lib/deep": None,
                                                 "lib/link": Path("d")})
    for name in names:
        os.utime(directory / name, (1, 1))
    for first, *others in [*LINKS, ["outside", "../unpublished"]]:
        for name in others:
            os.link(directory / first, directory / name, follow_symlinks=False)
    for name, attributes in ATTRIBUTES.items():
        for key, value in attributes.items():
            os.setxattr(directory / name, key, value)
    return directory


def list_links(directory):
    names_by_inode = collections.defaultdict(list)
    for parent, _, _ in os.walk(directory):
        for entry in os.scandir(parent):
            assert entry.inode() == os.lstat(entry).st_ino
            names_by_inode[entry.inode()].append(os.path.relpath(entry, directory))
    return sorted(sorted(names) for names in names_by_inode.values() if len(names) > 1)


def list_attributes(directory):
    paths = [path for path in [directory, *directory.rglob("*")] if not path.is_symlink()]
    return {str(path.relative_to(directory)): {key: os.getxattr(path, key) for key in keys}
            for path in paths if (keys := os.listxattr(path))}


def get_current_tree(cluster, path="app"):
    mount = cluster.mounts[0] if cluster.mounts else cluster.start_mount()
    mount.wait_for_revision(cluster.origin.get_revision())
    return mount.path / path


def publish_as(kind, cluster, source):
    archive = source.with_suffix(".tar")
    subprocess.check_call(["tar", "--xattrs", "-cf", archive, "-C", source, "."])
    if kind == "transaction":
        return run_transaction(cluster, get_current_tree(cluster), f"rsync -aHX {source}/ .")
    if kind == "image":
        layout = source.with_suffix(".oci")
        for arguments in (["init", "--layout", layout], ["new", "--image", f"{layout}:v"],
                          ["raw", "add-layer", "--image", f"{layout}:v", archive]):
            subprocess.check_call(["umoci", *arguments])
        return cluster.publish(layout, "app", "--exclude=./.singularity.d")
    return cluster.publish(archive if kind == "archive" else source, "app")


@pytest.mark.sanitizers
@pytest.mark.parametrize("kind", ["directory", "archive", "image", "transaction"])
def test_links_and_attributes_reach_live_and_pinned_trees(cluster, source, kind):
    publish_as(kind, cluster, source)
    for tree in (get_current_tree(cluster), get_current_tree(cluster, ".zenith/revisions/1/app")):
        assert list_links(tree) == LINKS
        assert list_attributes(tree) == ATTRIBUTES
        link_counts = [os.stat(tree / name).st_nlink for name in ("bin/a", "lib/e", "outside")]
        assert link_counts == [3, 2, 1]


def test_hard_linked_library_is_loaded_once(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {"a.c": "int count; int add(void) { return ++count; }",
                                              "plugins": None})
    subprocess.check_call("cc -shared -fPIC a.c -o a.so; ln a.so plugins/b.so", shell=True,
                          cwd=source)
    cluster.publish(source, "app")
    program = "import ctypes; print(*(ctypes.CDLL(p).add() for p in ('./a.so', 'plugins/b.so')))"
    assert subprocess.check_output([sys.executable, "-c", program],
                                   cwd=get_current_tree(cluster)) == b"1 2\n"


def test_copies_have_their_own_links_and_equal_catalogs(cluster, source):
    cluster.publish(source, "app/v1")
    assert not cluster.publish(source, "app/v1")["changed"]
    assert cluster.publish(source, "app/v2")["uploaded_pack_bytes"] == 0
    cluster.run_publisher_command("cp", "app/v1", "app/v3")
    assert list_links(get_current_tree(cluster)) == [
        [f"{version}/{name}" for name in names] for version in ("v1", "v2", "v3")
        for names in LINKS]


def test_copies_share_no_file_with_anything_outside_them(cluster, source):
    cluster.publish(source, "app/v1")
    cluster.publish(source, "app/v2")
    for original, copy in (("v1/bin", "v1/new"), ("v1/bin/a", "v1/bin/new"), ("v1/lib", "libs/v1"),
                           ("v2/lib", "libs/v2")):
        cluster.run_publisher_command("cp", f"app/{original}", f"app/{copy}", "--force")
    tree = get_current_tree(cluster)
    links = list_links(tree)
    assert links == sorted([
        *([f"{version}/{name}" for name in names] for version in ("v1", "v2") for names in LINKS),
        ["v1/new/a", "v1/new/b"], ["libs/v1/d", "libs/v1/e"], ["libs/v2/d", "libs/v2/e"]])
    assert all(os.lstat(tree / name).st_nlink == len(names) for names in links for name in names)
    assert os.stat(tree / "libs/v1/deep/c").st_nlink == os.stat(tree / "v1/bin/new").st_nlink == 1


def test_switch_replaces_one_name_and_changed_attributes(cluster, source):
    cluster.publish(source, "app", "--exclude=lib/e")
    tree = get_current_tree(cluster)
    assert list_links(tree) == [LINKS[0], LINKS[2]] and os.stat(tree / "lib/d").st_nlink == 1
    with open(tree / "plain") as old_file:
        os.setxattr(source / "plain", "user.b", b"3")
        os.removexattr(source / "bin", "user.empty")
        assert cluster.publish(source, "app")["modified"] == 3
        cluster.publish({"bin/b": "hotfix"}, "app", "--overlay")
        assert list_links(get_current_tree(cluster)) == [["bin/a", "lib/deep/c"], *LINKS[1:]]
        assert os.getxattr(old_file.fileno(), "user.b") == b"2"
    assert list_attributes(tree) == {".": {"user.top": b"1"},
                                     "plain": {**ATTRIBUTES["plain"], "user.b": b"3"}}
    assert [(tree / name).read_text() for name in ("bin/a", "bin/b")] == ["same", "hotfix"]


def test_links_survive_a_reload_and_a_purge(cluster, source):
    cluster.publish(write_tree(source, {"secret": "password"}), "app")
    tree = get_current_tree(cluster)
    inode_number = os.stat(tree / "bin/a").st_ino
    run_zenith("reload", cluster.mounts[0].path)
    assert os.stat(tree / "lib/deep/c").st_ino == inode_number
    cluster.run_publisher_command("purge", "app/secret")
    cluster.run_publisher_command("gc", "--keep=0")
    assert not (get_current_tree(cluster) / "secret").exists()
    assert (list_links(tree), list_attributes(tree)) == (LINKS, ATTRIBUTES)


def test_warm_use_sends_no_request(cluster, source):
    subprocess.check_call(["cp", "/bin/true", source / "program"])
    cluster.publish(source, "app")
    mount = cluster.start_mount("--no-prefetch")  # The preloader's requests arrive at any time.
    tree = get_current_tree(cluster)
    assert list_attributes(tree) == ATTRIBUTES

    def count_requests(command, operations=("lookup", "getattr", "read", "readlink", "xattr")):
        def get_count():
            return sum(mount.get_metric(f'zenith_mount_requests_total{{operation="{operation}"}}')
                       for operation in operations)

        subprocess.check_output(command, shell=True, cwd=tree)
        first_count, idle_count = get_count(), get_count()
        subprocess.check_output(command, shell=True, cwd=tree)
        return get_count() - 2 * idle_count + first_count

    assert count_requests("cat bin/* plain lib/deep/c && ./program && stat bin/*") == 0
    assert count_requests("getfattr -n user.b plain") > 0
    # Besides one label, each entry has a request for its ACL, and a directory one for its default.
    paths = list(tree.rglob("*"))
    assert count_requests("ls -lR", ["xattr"]) <= 1 + len(paths) + sum(map(Path.is_dir, paths))


def test_other_namespaces_are_dropped_and_named(cluster, tmp_path):
    with tarfile.open(tmp_path / "a.tar", "w", format=tarfile.PAX_FORMAT) as archive:
        for name, keys in {"ping": ["security.capability", "user.a"], "b": ["trusted.b"],
                           "labelled": ["security.selinux"]}.items():
            member = tarfile.TarInfo(name)
            member.pax_headers = {f"SCHILY.xattr.{key}": "1" for key in keys}
            archive.addfile(member)
    result = cluster.publish(tmp_path / "a.tar", "app")
    assert result["dropped_extended_attribute_paths"] == ["/app/b", "/app/ping"]
    tree = get_current_tree(cluster)
    assert list_attributes(tree) == {"ping": {"user.a": b"1"}}
    for key, expected in (("security.capability", errno.EOPNOTSUPP),
                          ("system.posix_acl_access", errno.ENODATA), ("user.b", errno.ENODATA)):
        with pytest.raises(OSError) as error:
            os.getxattr(tree / "ping", key)
        assert error.value.errno == expected


def test_absent_acl_has_one_error_for_every_program_name(cluster, tmp_path):
    """A permission check fails for any other error, as on a --fusemount that root has made."""
    cluster.publish({"file": ""}, "app")
    for name in ("ls", "getfattr"):
        (tmp_path / name).symlink_to(shutil.which("getfattr"))
        result = subprocess.run(
            [tmp_path / name, "-n", "system.posix_acl_access", get_current_tree(cluster) / "file"],
            capture_output=True, text=True, env={"LC_ALL": "C"})
        assert "No such attribute" in result.stderr


def test_open_directory_keeps_its_attributes_after_its_removal(cluster, tmp_path):
    source = write_tree(tmp_path / "removed", {"file": "1"})
    os.setxattr(source, "user.a", b"1")
    cluster.publish(source, "app")
    descriptor = os.open(get_current_tree(cluster), os.O_RDONLY)
    try:
        cluster.run_publisher_command("rm", "app")
        cluster.mounts[0].wait_for_revision(cluster.origin.get_revision())
        assert os.listxattr(descriptor) == ["user.a"] and os.getxattr(descriptor, "user.a") == b"1"
    finally:
        os.close(descriptor)


def test_attributes_can_be_turned_off(cluster, source):
    assert cluster.publish(source, "bare", "--no-xattrs")["dropped_extended_attributes"] == 3
    cluster.publish(source, "app")
    assert list_attributes(get_current_tree(cluster, "bare")) == {}
    tree = cluster.start_mount("--no-xattrs").path / "app"
    assert (list_links(tree), list_attributes(tree)) == (LINKS, {})
    with pytest.raises(OSError, match="not supported"):
        os.getxattr(tree / "plain", "user.b")


def test_large_or_secret_attributes_are_refused(cluster, tmp_path):
    def write_archive(value, count=1):
        with tarfile.open(tmp_path / "a.tar", "w", format=tarfile.PAX_FORMAT) as archive:
            for index in range(count):
                member = tarfile.TarInfo(str(index))
                member.pax_headers = {"SCHILY.xattr.user.a": value}
                archive.addfile(member, io.BytesIO())
        return tmp_path / "a.tar"

    for value, expected in (("x" * 65530, '"/app/0" has 65537 bytes'),
                            (cluster.publisher_key.read_text(), "private key")):
        assert expected in get_refusal(cluster, "publish", write_archive(value), "--path=app")
    cluster.publish(write_archive("x" * 65529, count=50), "app")
    assert list_attributes(get_current_tree(cluster)) == {
        str(index): {"user.a": b"x" * 65529} for index in range(50)}


def test_transaction_edits_published_links_and_attributes(cluster, source):
    cluster.publish(source, "app")
    errors = run_transaction(cluster, get_current_tree(cluster), """
        cp -a plain copy; setfattr -x user.b plain; setfattr -n user.new -v 4 bin
        echo more >>bin/b; mv lib/deep/c moved; ln lib/d lib/deep/f; ln outside bin/g
        if setfattr -n trusted.a -v 1 plain; then exit 2; fi; exit 1
    """, expected_exit_code=1).stderr
    assert "exit code 1" in errors
    cluster.publish({"unrelated": ""}, "app", "--overlay")
    run_transaction(cluster, get_current_tree(cluster), "getfattr -n user.new bin",
                    *get_resume_option(errors), "--rebase")
    tree = get_current_tree(cluster)
    assert list_links(tree) == [["bin/a", "moved"], ["bin/g", "outside"],
                                ["lib/d", "lib/deep/f", "lib/e"], LINKS[2]]
    assert (tree / "bin/a").read_text() == "same" and os.stat(tree / "bin/b").st_nlink == 1
    assert list_attributes(tree) == {
        **ATTRIBUTES, "copy": ATTRIBUTES["plain"], "plain": {"user.binary": bytes(range(256))},
        "bin": {"user.empty": b"", "user.new": b"4"}}


@pytest.mark.parametrize("script, expected_links", [
    ("mv bin lib/deep", [["lib/deep/bin/a", "lib/deep/bin/b", "lib/deep/c"]]),
    ("mv lib/deep .", [["bin/a", "bin/b", "deep/c"]]),
    ("mkdir -p x/y; mv lib x/y", [["bin/a", "bin/b", "x/y/lib/deep/c"]]),
    ("mv bin new; mv new/a new/z", [["lib/deep/c", "new/b", "new/z"]]),
    ("mv lib new; mv new/d new/deep/d", [["new/deep/d", "new/e"]]),
    ("mkdir new; mv lib/d lib/e new", [["new/d", "new/e"]]),
    ("ln bin/a new", [["bin/a", "bin/b", "lib/deep/c", "new"]]),
    ("cp -al bin new", [["bin/a", "bin/b", "lib/deep/c", "new/a", "new/b"]]),
])
def test_transaction_keeps_the_links_that_it_moves_or_extends(
        cluster, source, script, expected_links):
    cluster.publish(source, "app")
    run_transaction(cluster, get_current_tree(cluster), script, "--force")
    tree = get_current_tree(cluster)
    links = list_links(tree)
    assert len(links) == len(LINKS) and all(names in links for names in expected_links)
    assert all(os.lstat(tree / name).st_nlink == len(names) for names in links for name in names)


@pytest.mark.parametrize("escaped_names", [
    {"SCHILY.xattr.user.a%3Db %25": "1", "SCHILY.xattr.user.%253D%20": "2"},
    {"SCHILY.xattr.user.a%3Db%20%25": "1", "LIBARCHIVE.xattr.user.a%3Db%20%25": "MQ",
     "SCHILY.xattr.user.%253D%2520": "2", "LIBARCHIVE.xattr.user.%253D%2520": "Mg"},
], ids=["gnu", "bsdtar"])
def test_escaped_attribute_names_of_an_archive_are_decoded(cluster, tmp_path, escaped_names):
    with tarfile.open(tmp_path / "a.tar", "w", format=tarfile.PAX_FORMAT) as archive:
        member = tarfile.TarInfo("file")
        member.pax_headers = escaped_names
        archive.addfile(member)
    cluster.publish(tmp_path / "a.tar", "app")
    assert list_attributes(get_current_tree(cluster)) == {
        "file": {"user.a=b %": b"1", "user.%3D%20": b"2"}}


def test_attributes_of_a_cvmfs_client_in_an_archive_are_dropped(cluster, tmp_path):
    with tarfile.open(tmp_path / "a.tar", "w", format=tarfile.PAX_FORMAT) as archive:
        for name, attributes in {"client": ["fqrn", "proxy"], "other": ["proxy"]}.items():
            member = tarfile.TarInfo(name)
            member.pax_headers = {f"SCHILY.xattr.user.{key}": "1" for key in attributes}
            archive.addfile(member)
    cluster.publish(tmp_path / "a.tar", "app")
    assert list_attributes(get_current_tree(cluster)) == {"other": {"user.proxy": b"1"}}


def test_concurrent_changes_of_a_directory_s_attributes_conflict_and_rebase(cluster, source):
    cluster.publish(source, "app")
    tree = get_current_tree(cluster)
    options = [get_resume_option(run_transaction(cluster, tree, f"{script}; false",
                                                 expected_exit_code=1).stderr)
               for script in ("setfattr -n user.first -v 1 lib", "touch lib/new",
                              "setfattr -n user.second -v 2 lib")]
    for option, exit_code in zip(options, (0, 0, 4)):
        run_transaction(cluster, tree, "true", *option, expected_exit_code=exit_code)
    run_transaction(cluster, get_current_tree(cluster), "true", *options[2], "--rebase")
    assert list_attributes(get_current_tree(cluster))["lib"] == {
        "user.first": b"1", "user.second": b"2"}
