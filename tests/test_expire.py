"""zenith expire removes old entries, spares what symlinks need, and refuses if it cannot tell."""

import json
import os
import struct
import tarfile
import time
from pathlib import Path

import pytest

from harness import run_zenith
from harness.run_time import add_run_time
from harness.trees import write_tree
from history.nodes import build_clock_library, make_clock_environment
from test_publish_guards import RELEASE, get_refusal, list_names


@pytest.fixture(autouse=True)
def start_origin(cluster):
    cluster.start_origin()


def publish_nightlies(cluster, names="1234"):
    for name in names:
        cluster.publish(RELEASE, f"sw/nightly/{name}")


def run_expire(cluster, *options):
    return json.loads(
        cluster.run_publisher_command("expire", "sw/nightly", "--json", *options).stdout)


def write_dated_tree(directory, mtimes):
    write_tree(directory, {f"{name}/file": name for name in mtimes})
    for name, mtime in mtimes.items():
        os.utime(directory / name, (mtime, mtime))
    return directory


@pytest.mark.sanitizers
def test_keeps_the_entries_that_were_created_or_replaced_last(cluster):
    publish_nightlies(cluster, ["Mon", "Tue", "Wed", "Thu", "Mon"])
    cluster.publish({"Tue/hotfix": "1", "README": "1", ".hidden/a": "1"}, "sw/nightly", "--overlay")
    expected_paths = ["/sw/nightly/Tue", "/sw/nightly/Wed"]
    assert run_expire(cluster, "--keep-last=2", "--dry-run")["expired_paths"] == expected_paths
    assert cluster.origin.get_revision() == 6
    assert run_expire(cluster, "--keep-last=2")["expired_paths"] == expected_paths
    assert list_names(cluster, "sw/nightly") == [".hidden", "Mon", "README", "Thu"]
    assert not run_expire(cluster, "--keep-last=2")["changed"]
    assert cluster.origin.get_revision() == 7


def test_age_counts_from_the_publish_unless_the_mtime_is_requested(cluster, tmp_path):
    cluster.publish(write_dated_tree(tmp_path / "source", {"a": 3, "b": 2, "c": 1}), "sw/nightly")
    publish_nightlies(cluster, "d")
    assert run_expire(cluster, "--older-than=30d")["expired_paths"] == []
    options = ["--older-than=30d", "--sort-by=mtime"]
    assert run_expire(cluster, *options, "--keep-last=3")["expired_paths"] == ["/sw/nightly/c"]
    run_expire(cluster, *options)
    assert list_names(cluster, "sw/nightly") == ["d"]
    assert "--allow empty-directory" in get_refusal(
        cluster, "expire", "sw/nightly", "--older-than=0s")
    run_expire(cluster, "--older-than=0s", "--allow=empty-directory")
    assert list_names(cluster, "sw/nightly") == []


@pytest.mark.parametrize("mtimes", [{"v9": 2, "v10": 1}, {"v9": 1, "v10": 1}])
def test_order_within_one_revision_is_not_guessed(cluster, tmp_path, mtimes):
    cluster.publish(write_dated_tree(tmp_path / "source", mtimes), "sw/nightly")
    assert "cannot tell whether" in get_refusal(cluster, "expire", "sw/nightly", "--keep-last=1")
    run_expire(cluster, "--keep-last=1", "--sort-by=name")
    assert list_names(cluster, "sw/nightly") == ["v10"]


def test_publish_time_that_gc_has_expired_is_not_guessed(cluster, tmp_path):
    for index in (1, 2):
        source = write_dated_tree(tmp_path / f"source{index}", {f"v{index}": index})
        cluster.publish(source / f"v{index}", f"sw/nightly/v{index}")
    cluster.run_publisher_command("gc", "--keep=0")
    assert "gc has expired" in get_refusal(cluster, "expire", "sw/nightly", "--older-than=30d")
    assert "cannot tell whether" in get_refusal(cluster, "expire", "sw/nightly", "--keep-last=1")
    result = run_expire(cluster, "--keep-last=1", "--sort-by=name")
    assert result["expired_paths"] == ["/sw/nightly/v1"]


def test_hotfix_in_an_expired_revision_does_not_make_an_entry_newer(cluster):
    publish_nightlies(cluster, "12")
    cluster.publish(RELEASE, "sw/nightly/3", "--tag=release")
    cluster.publish({"hotfix": "1"}, "sw/nightly/1", "--overlay")
    publish_nightlies(cluster, "4")
    cluster.run_publisher_command("gc", "--keep=0")
    assert "cannot tell whether" in get_refusal(cluster, "expire", "sw/nightly", "--keep-last=2")


def test_rollback_from_an_expired_revision_gives_no_age(cluster):
    cluster.publish(RELEASE, "other", "--tag=oldest")
    publish_nightlies(cluster, "123")
    revision = cluster.origin.get_revision()
    run_expire(cluster, "--keep-last=2")
    cluster.run_publisher_command("rollback", revision, "--force")
    cluster.run_publisher_command("gc", "--keep=0")
    assert "a rollback restored it" in get_refusal(cluster, "expire", "sw/nightly", "--keep-last=1")


@pytest.mark.parametrize("link_path, target", [
    ("sw/nightly/stable", "2"),
    ("views/deep/tool", "../../sw/nightly/2/bin/tool"),
    ("views/absolute", "/cvmfs/sw.example.org/sw/nightly/2/lib"),
    ("views/indirect", "../alias/2"),
    ("views/variant", "../sw/nightly/2/$(ARCH)"),
    ("views/default", "$(VIEW:-../sw/nightly/2)"),
    ("sw/nightly/4/lib/old", "../../2/lib/library"),
])
def test_entry_that_a_symlink_needs_is_spared(cluster, link_path, target):
    publish_nightlies(cluster)
    cluster.publish({link_path: Path(target), "alias": Path("sw/nightly"), "other/1": "",
                     "other/link": Path("1")}, "/", "--overlay")
    assert run_expire(cluster, "--keep-last=1")["spared"] == [
        {"path": "/sw/nightly/2", "symlink": f"/{link_path}"}]
    assert [name for name in list_names(cluster, "sw/nightly") if name.isdigit()] == ["2", "4"]


def test_symlinks_of_old_entries_count_only_if_those_are_spared(cluster):
    publish_nightlies(cluster, "12345")
    cluster.publish({"stable": Path("3"), "3/base": Path("../1"), "4/base": Path("../2")},
                    "sw/nightly", "--overlay")
    run_expire(cluster, "--keep-last=1")
    assert list_names(cluster, "sw/nightly") == ["1", "3", "5", "stable"]


def test_variable_that_selects_the_entry_is_refused(cluster):
    publish_nightlies(cluster)
    cluster.run_publisher_command("publish", "--symlink=sw/selected=nightly/$(DAY:-2)")
    message = get_refusal(cluster, "expire", "sw/nightly", "--keep-last=1")
    assert '"/sw/selected"' in message and "--allow broken-symlink" in message
    run_expire(cluster, "--keep-last=1", "--allow=broken-symlink")
    assert list_names(cluster, "sw/nightly") == ["2", "4"]


def test_tree_that_is_too_large_to_search_needs_a_scope(cluster):
    publish_nightlies(cluster)
    cluster.publish({str(index): "" for index in range(100)}, "level0")
    for level in range(8):
        for name in "abcd":
            cluster.run_publisher_command("cp", f"level{level}", f"level{level + 1}/{name}")
    cluster.run_publisher_command("publish", "--symlink=views/a=../sw/nightly/1",
                                  "--symlink=sw/nightly/b=2")
    arguments = ["expire", "sw/nightly", "--keep-last=1"]
    assert "--symlinks-in" in get_refusal(cluster, *arguments, "--force")
    assert "no directory" in get_refusal(cluster, *arguments, "--symlinks-in=veiws")
    assert run_expire(cluster, "--keep-last=1", "--symlinks-in=views")["expired_paths"] == [
        "/sw/nightly/3"]


def test_files_expire_only_by_a_pattern(cluster, tmp_path):
    for name in ("README", "b.sif", "a.sif"):
        cluster.publish(write_tree(tmp_path / "source", {name: name}) / name, f"sw/nightly/{name}")
    assert "--match" in get_refusal(cluster, "expire", "sw/nightly", "--keep-last=1")
    run_expire(cluster, "--keep-last=1", "--match=*.sif")
    assert list_names(cluster, "sw/nightly") == ["README", "a.sif"]


def test_repetition_with_a_publish_id_removes_nothing_else(cluster):
    publish_nightlies(cluster, "12")
    first = run_expire(cluster, "--keep-last=1", "--publish-id=x")
    publish_nightlies(cluster, "3")
    assert run_expire(cluster, "--keep-last=1", "--publish-id=x") == {
        **first, "already_applied": True}
    assert list_names(cluster, "sw/nightly") == ["2", "3"]
    assert "another change" in get_refusal(cluster, "expire", "sw", "--keep-last=1",
                                           "--publish-id=x")


def test_bad_arguments_change_nothing(cluster):
    publish_nightlies(cluster, "12")
    cluster.publish(RELEASE, "sw/app", "--symlink=other/link=../sw")
    for path, expected in (("sw/", "trailing-slash"), ("/", "remove-root"), ("absent", "not exist"),
                           ("other/link", "is a symlink")):
        assert expected in get_refusal(cluster, "expire", path, "--keep-last=0")
    for options in ([], ["--keep-last="], ["--keep-last=-1"], ["--older-than=1d", "--sort-by=name"],
                    ["--older-than=30"], ["--keep-last=1", "--match="],
                    ["--keep-last=1", "--match=a/b"]):
        cluster.run_publisher_command("expire", "sw/nightly", *options, expected_exit_code=2)


@pytest.mark.parametrize("path", ["sw/nightly", "sw/nightly/Thu"])
def test_restored_entry_keeps_its_age(cluster, path):
    publish_nightlies(cluster, ["Thu", "Fri", "Sat"])
    revision = cluster.origin.get_revision()
    assert run_expire(cluster, "--keep-last=2")["expired_paths"] == ["/sw/nightly/Thu"]
    cluster.run_publisher_command("rollback", str(revision), "--path", path)
    assert run_expire(cluster, "--keep-last=2")["expired_paths"] == ["/sw/nightly/Thu"]


@pytest.mark.parametrize("options", [["--path=sw/nightly", "--overlay"], ["--path=sw/nightly"]])
@pytest.mark.parametrize("suffix", ["", "/file"])
def test_change_of_metadata_does_not_renew_an_entry(cluster, tmp_path, options, suffix):
    source = write_tree(tmp_path / "source", {f"{name}.sif{suffix}": name for name in "123"})
    for name in ("1.sif", "2.sif", "3.sif"):
        cluster.publish(source / name, f"sw/nightly/{name}")
    (source / f"1.sif{suffix}").chmod(0o444)
    os.setxattr(source / f"2.sif{suffix}", "user.note", b"1")
    cluster.run_publisher_command("publish", source, *options)
    arguments = ["--match=*.sif", "--keep-last=1", "--dry-run"]
    assert run_expire(cluster, *arguments)["expired_paths"] == [
        "/sw/nightly/1.sif", "/sw/nightly/2.sif"]
    write_tree(source, {f"2.sif{suffix}": "new"})
    cluster.run_publisher_command("publish", source, "--path=sw/nightly")
    assert run_expire(cluster, *arguments)["expired_paths"] == [
        "/sw/nightly/1.sif", "/sw/nightly/3.sif"]


@pytest.mark.parametrize("is_restored", [True, False], ids=["rollback", "identical publish"])
def test_change_in_an_expired_revision_is_not_guessed(cluster, tmp_path, is_restored):
    source = write_tree(tmp_path / "source", RELEASE)
    for name in "123":
        cluster.publish(source, f"sw/nightly/{name}", f"--tag=v{name}")
    if is_restored:
        cluster.run_publisher_command("rm", "sw/nightly/1")
    cluster.run_publisher_command("tag", "production")
    if is_restored:
        cluster.run_publisher_command("rollback", "3", "--path=sw/nightly/1")
    else:
        cluster.publish(source, "sw/nightly/1")
    cluster.publish(RELEASE, "other")
    cluster.run_publisher_command("gc", "--keep=0")
    assert "cannot tell whether" in get_refusal(cluster, "expire", "sw/nightly", "--keep-last=1")
    publish_nightlies(cluster, "4")
    run_expire(cluster, "--keep-last=1")
    assert list_names(cluster, "sw/nightly") == ["4"]


def test_numbers_that_a_recovery_has_skipped_hide_no_change(cluster):
    cluster.publish(RELEASE, "other", "--tag=oldest")
    publish_nightlies(cluster, "1")
    add_run_time(cluster.origin, 15)
    publish_nightlies(cluster, "23")
    cluster.origin.stop()
    run_zenith(*cluster.origin.arguments, "--next-revision=1000")
    cluster.origin.start()
    publish_nightlies(cluster, "4")
    assert cluster.origin.get_revision() == 1000
    assert json.loads(cluster.run_publisher_command("gc", "--json").stdout)["expired_revisions"]
    run_expire(cluster, "--keep-last=2")
    assert list_names(cluster, "sw/nightly") == ["3", "4"]


@pytest.mark.parametrize("order", ["published", "mtime"])
@pytest.mark.parametrize("machine, offset_days", [("client", 60), ("origin", 60), ("origin", -60)])
def test_one_wrong_clock_expires_no_new_entry(cluster, tmp_path, order, machine, offset_days):
    (tmp_path / "clock").write_bytes(struct.pack("q", offset_days * 86_400))
    environment = make_clock_environment(build_clock_library(tmp_path), tmp_path / "clock")
    if machine == "origin":
        cluster.origin.environment = environment
        cluster.origin.restart()
    source = write_tree(tmp_path / "source", {"1.sif": "1"})
    cluster.publish(source / "1.sif", "sw/nightly/1.sif")
    result = cluster.run_publisher_command(
        "expire", "sw/nightly", "--match=*.sif", "--older-than=30d", f"--sort-by={order}",
        "--allow=empty-directory", "--json",
        env=os.environ | (environment if machine == "client" else {}))
    assert json.loads(result.stdout)["expired_paths"] == []


def test_age_is_the_run_time_of_the_origin(cluster):
    publish_nightlies(cluster, "1")
    add_run_time(cluster.origin, 20)
    publish_nightlies(cluster, "2")
    assert run_expire(cluster, "--older-than=30d")["expired_paths"] == []
    add_run_time(cluster.origin, 11)
    assert run_expire(cluster, "--older-than=30d")["expired_paths"] == ["/sw/nightly/1"]


def test_numbers_in_names_are_compared_by_value(cluster):
    names = ["b-8", "b-9", "b-010", "b-011", "b-011.02", "b-11.3", "b-" + "1" * 30]
    cluster.publish({f"{name}/file": "" for name in names}, "sw/nightly")
    assert run_expire(cluster, "--keep-last=1", "--sort-by=name", "--dry-run")[
        "expired_paths"] == [f"/sw/nightly/{name}" for name in names[:-1]]
    publish_nightlies(cluster, ["c1", "c01"])
    assert "numbers are equal" in get_refusal(
        cluster, "expire", "sw/nightly", "--keep-last=1", "--sort-by=name")


@pytest.mark.parametrize("target", ["nightly/b-$(BUILD:-1)", "nightly/$(KIND:-b)-$(BUILD:-1)/bin",
                                    "$(VIEW:-nightly)/b$(BUILD:--1)"])
def test_default_that_is_a_part_of_the_name_is_spared(cluster, target):
    publish_nightlies(cluster, ["b-1", "b-2", "b-3"])
    cluster.run_publisher_command("publish", f"--symlink=sw/selected={target}")
    run_expire(cluster, "--keep-last=1", "--allow=broken-symlink")
    assert list_names(cluster, "sw/nightly") == ["b-1", "b-3"]


def test_variable_below_a_default_is_refused(cluster):
    publish_nightlies(cluster)
    cluster.run_publisher_command("publish", "--symlink=sw/selected=$(VIEW:-nightly)/$(DAY)")
    assert '"/sw/selected"' in get_refusal(cluster, "expire", "sw/nightly", "--keep-last=1")


@pytest.mark.parametrize("change, expected_names", [
    ({"Mon/a": "new", "Mon/b": "new"}, ["Mon", "Wed"]), ({"Mon/a": "hotfix"}, None),
    ({"Mon/a": "Mon", "Mon/b": "Mon"}, None)], ids=["new build", "hotfix", "new mtimes"])
def test_publish_of_the_parent_renews_an_entry_only_if_all_its_files_are_new(
        cluster, tmp_path, change, expected_names):
    source = tmp_path / "source"
    for day in ("Mon", "Tue", "Wed"):
        cluster.publish(write_tree(source, {f"{day}/a": day, f"{day}/b": day}), "sw/nightly")
    write_tree(source, change)
    for name in change:
        os.utime(source / name, (1, 1))
    cluster.publish(source, "sw/nightly")
    if expected_names is None:
        assert "cannot tell" in get_refusal(cluster, "expire", "sw/nightly", "--keep-last=2")
    else:
        run_expire(cluster, "--keep-last=2")
        assert list_names(cluster, "sw/nightly") == expected_names


def test_fresh_copy_of_the_parent_renews_no_entry(cluster, tmp_path):
    for count in (1, 2, 3):
        source = write_tree(tmp_path / "source", {f"{name}/a": name for name in "cba"[:count]})
        write_tree(source, {"failed": None})
        for path in source.glob("*/a"):
            os.utime(path, (count, count))
        cluster.publish(source, "sw/nightly")
    run_expire(cluster, "--keep-last=2")
    assert list_names(cluster, "sw/nightly") == ["a", "b"]


def publish_archive(cluster, name, mtime, members=("bin/tool",)):
    """The archive has a member for no directory, except for those among `members`."""
    path = cluster.directory / f"{name}.tar"
    with tarfile.open(path, "w") as archive:
        for member in members:
            header = tarfile.TarInfo(member)
            header.mtime = 1_000_000_000 if member == "." else mtime
            header.type, header.mode = tarfile.DIRTYPE if member == "." else tarfile.REGTYPE, 0o755
            archive.addfile(header)
    cluster.publish(path, f"sw/nightly/{name}")


@pytest.mark.parametrize("members", [["bin/tool"], [".", ".singularity.d/runscript"]],
                         ids=["no top directory", "image"])
def test_release_without_an_mtime_of_its_own_has_that_of_its_newest_file(cluster, members):
    publish_archive(cluster, "new", int(time.time()), members)
    publish_archive(cluster, "old", 1_500_000_000, members)
    publish_nightlies(cluster, ["directory"])
    result = run_expire(cluster, "--sort-by=mtime", "--older-than=30d")
    assert result["expired_paths"] == ["/sw/nightly/old"]


@pytest.mark.parametrize("mtime", [0, 1, 315532800])
@pytest.mark.parametrize("limit", ["--keep-last=1", "--older-than=30d"])
def test_release_without_any_mtime_has_no_age(cluster, mtime, limit):
    publish_nightlies(cluster, "1")
    publish_archive(cluster, "2", mtime)
    assert "no mtime" in get_refusal(cluster, "expire", "sw/nightly", "--sort-by=mtime", limit)


@pytest.mark.parametrize("options", [[], ["--overlay"]])
def test_entry_whose_parts_are_all_rebuilt_is_new(cluster, options):
    def publish_build(day, platform):
        files = {"bin/tool": os.urandom(9), "include/tool.h": "constant"}
        source = write_tree(cluster.directory / os.urandom(8).hex(), files)
        os.utime(source / "include/tool.h", (cluster.origin.get_revision() + 1,) * 2)
        cluster.publish(source, f"sw/nightly/{day}/{platform}", *options)

    def list_expired_paths():
        return run_expire(cluster, "--keep-last=1", "--dry-run")["expired_paths"]

    for day in ("Mon", "Tue"):
        publish_build(day, "arm")
        publish_build(day, "x86")
    publish_build("Mon", "arm")
    assert list_expired_paths() == ["/sw/nightly/Mon"]
    publish_build("Mon", "x86")
    assert list_expired_paths() == ["/sw/nightly/Tue"]
    cluster.run_publisher_command("rollback", "4", "--path=sw/nightly/Mon/x86")
    assert list_expired_paths() == ["/sw/nightly/Mon"]


def test_builds_without_files_displace_no_release(cluster):
    publish_nightlies(cluster, "123")
    add_run_time(cluster.origin, 40)
    for name in "45":
        cluster.publish({"bin": None}, f"sw/nightly/{name}")
    assert run_expire(cluster, "--keep-last=2")["expired_paths"] == ["/sw/nightly/1"]
    assert "--allow empty-directory" in get_refusal(
        cluster, "expire", "sw/nightly", "--older-than=30d")
    publish_nightlies(cluster, "67")
    run_expire(cluster, "--keep-last=2")
    assert list_names(cluster, "sw/nightly") == ["6", "7"]


@pytest.mark.parametrize("change", ["mode", "rename", "hotfix", "undone hotfix"])
def test_rewriting_the_only_part_of_an_entry_does_not_make_it_new(cluster, tmp_path, change):
    source = write_tree(tmp_path / "source", {"bin/tool": "1", "lib/library": "1"})
    cluster.publish(source, "sw/nightly/1/x86")
    cluster.publish(RELEASE, "sw/nightly/2/x86")
    if change == "rename":
        cluster.run_publisher_command("cp", "sw/nightly/1/x86", "sw/nightly/1/x86_64")
        cluster.run_publisher_command("rm", "sw/nightly/1/x86")
    elif change == "mode":
        (source / "bin/tool").chmod(0o755)
        cluster.publish(source, "sw/nightly/1/x86")
    else:
        cluster.publish(write_tree(source, {"bin/tool": "fix"}), "sw/nightly/1/x86")
    if change == "undone hotfix":
        cluster.run_publisher_command("rollback", "2", "--path=sw/nightly/1/x86/bin")
    if change == "hotfix":
        assert "cannot tell" in get_refusal(cluster, "expire", "sw/nightly", "--keep-last=1")
    else:
        assert run_expire(cluster, "--keep-last=1")["expired_paths"] == ["/sw/nightly/1"]
