"""Changes that would leave a symlink such as `latest` without a release behind it."""

import tarfile
from pathlib import Path

import pytest

from harness import run_zenith
from harness.browsing import run_reader_command
from harness.trees import write_tree

RELEASE = {"bin/tool": "tool", "lib/library": "library"}


@pytest.fixture(autouse=True)
def publish_releases(cluster):
    cluster.start_origin()
    for version in ("v1", "v2", "v3"):
        cluster.publish(RELEASE, f"sw/app/{version}")


def set_links(cluster, *links, options=(), **run_options):
    arguments = [f"--symlink={link}" for link in links]
    return cluster.run_publisher_command("publish", *arguments, *options, **run_options)


def assert_link_is_protected(cluster, link_path, *arguments):
    revision = cluster.origin.get_revision()
    for options in (["--dry-run"], []):
        message = cluster.run_publisher_command(*arguments, *options, expected_exit_code=1).stderr
        assert f'symlink "/{link_path}"' in message and "(rule broken-symlink)" in message
    assert cluster.origin.get_revision() == revision


@pytest.mark.parametrize("link_path, target", [
    ("sw/app/latest", "v1"),
    ("sw/app/latest", "./v1/"),
    ("sw/app/tool", "../app/v1/bin/tool"),
    ("sw/app/latest", "/mnt/sw/sw/app/v1"),
    ("sw/app/latest", "v1/$(ARCH)"),
    ("sw/default", "app/v1"),
    ("views/default/app", "../../sw/app/v1"),
    ("default", "/mnt/sw/app/v1"),
    ("views/production", "/mnt/sw/app/v1"),
])
def test_removing_the_target_of_a_link_needs_force(cluster, link_path, target):
    set_links(cluster, f"{link_path}={target}")
    assert_link_is_protected(cluster, link_path, "rm", "sw/app/v1")
    assert_link_is_protected(cluster, link_path, "publish", "--remove", "sw/app/v1")
    cluster.run_publisher_command("rm", "sw/app/v2")
    cluster.run_publisher_command("rm", "sw/app/v1", "--force")
    cluster.run_publisher_command("rm", "sw/app/v3")


@pytest.mark.sanitizers
@pytest.mark.parametrize("link_path, target", [
    ("sw/tools/app", "../app/v1"),
    ("bin/tool", "../sw/app/v1/bin/tool"),
    ("experiment/stable/app", "../../sw/app/v1"),
    ("stacks/2027/x86_64/gcc-12/opt/app", "../../../../../sw/app/v1"),
])
def test_link_beside_other_files_is_protected(cluster, link_path, target):
    files = {f"file-{index}": str(index) for index in range(1500)}
    cluster.publish(files, Path(link_path).parent)
    set_links(cluster, f"{link_path}={target}")
    assert_link_is_protected(cluster, link_path, "rm", "sw/app/v1")
    cluster.publish(RELEASE, "sw/other/v1")
    cluster.run_publisher_command("rm", "sw/other/v1", "sw/app/v2")


def test_link_behind_many_directories_is_protected(cluster, tmp_path, monkeypatch):
    views = {f"{index:04}/bin/tool": Path("/usr/bin/true") for index in range(1200)}
    views["1199/bin/tool"] = Path("../../../sw/app/v1/bin/tool")
    cluster.publish(views, "views")
    link_path = "views/1199/bin/tool"
    assert_link_is_protected(cluster, link_path, "rm", "sw/app/v1")
    replacement = write_tree(tmp_path / "replacement", {"v2/file": "2", "v3/file": "3"})
    assert_link_is_protected(cluster, link_path, "publish", replacement, "--path=sw/app")
    next_build = write_tree(tmp_path / "next", {"bin/other": "2", "lib/library": "2"})
    assert_link_is_protected(cluster, link_path, "publish", next_build, "--path=sw/app/v1")
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    root = cluster.start_mount().path
    result = run_zenith("transaction", cluster.origin.url, "--key", cluster.publisher_key, root,
                        "--", "rm", "-r", root / "sw/app/v1", expected_exit_code=1)
    assert link_path in result.stderr
    cluster.run_publisher_command("rm", "sw/app/v2")


def test_removing_a_link_that_another_follows_needs_force(cluster):
    set_links(cluster, "sw/app/stable=v1", "sw/default=app/stable/bin")
    assert_link_is_protected(cluster, "sw/default", "rm", "sw/app/stable")
    cluster.run_publisher_command("rm", "sw/app/stable", "sw/default", "sw/app/v1")


@pytest.mark.sanitizers
@pytest.mark.parametrize("target", ["v4", "sw/app/v2", "latest", "v1/bin/tool/x", "empty"])
def test_link_to_nothing_needs_force(cluster, target):
    cluster.publish({"bin": None}, "sw/app/empty")
    arguments = ["publish", "--symlink", f"sw/app/latest={target}"]
    assert_link_is_protected(cluster, "sw/app/latest", *arguments)
    set_links(cluster, "sw/app/latest=v1")
    assert_link_is_protected(cluster, "sw/app/latest", *arguments)
    cluster.run_publisher_command(*arguments, "--force")
    cluster.run_publisher_command(*arguments)


def test_new_link_may_lead_out_of_the_repository(cluster):
    set_links(cluster, "sw/a=/usr/lib/driver", "sw/b=../../other", "sw/c=$(ARCH:-x86_64)/bin")


def test_other_commands_keep_a_link_intact(cluster, tmp_path):
    set_links(cluster, "sw/app/latest=v1")
    set_links(cluster, "sw/app/latest=v2", options=["--remove", "sw/app/v1"])
    overlay = write_tree(tmp_path / "overlay", {"app/latest": Path("v4")})
    replacement = write_tree(tmp_path / "replacement", {"v3/file": "3", "latest": Path("v2")})
    for arguments in (["rollback", "4", "--path", "sw/app/latest"],
                      ["publish", overlay, "--path", "sw", "--overlay"],
                      ["publish", replacement, "--path", "sw/app"]):
        assert_link_is_protected(cluster, "sw/app/latest", *arguments)
    assert_link_is_protected(cluster, "sw/latest", "cp", "sw/app/latest", "sw/latest")


def test_links_inside_a_replaced_release_need_no_option(cluster):
    links = {"lib/link": Path("../share/data"), "data": Path("share/data")}
    cluster.publish({**RELEASE, **links, "share/data/file": "1"}, "sw/app/v1")
    cluster.publish({**RELEASE, **links, "share/other": "1"}, "sw/app/v1")


def test_transaction_keeps_a_link_intact(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    set_links(cluster, "sw/app/latest=v1")
    directory = cluster.start_mount().path / "sw/app"
    for arguments in ([directory, "--", "rm", "-r", directory / "v1"],
                      [directory / "v4", "--symlink", "sw/app/latest=v4", "--", "true"]):
        result = run_zenith("transaction", cluster.origin.url, "--key", cluster.publisher_key,
                            *arguments, expected_exit_code=1)
        assert 'symlink "/sw/app/latest"' in result.stderr
    assert run_reader_command(cluster, "cat", "sw/app/latest/bin/tool").stdout == "tool"


@pytest.mark.parametrize(
    "name, target", [("stable", "v1"), ("views/new/tool", "../../v1/bin/tool")])
def test_link_in_an_overlay_conflicts_with_the_removal_of_its_target(
    cluster, tmp_path, name, target
):
    cluster.run_publisher_command("rm", "sw/app/v1")
    arguments = ["--path=sw/app", "--overlay", "--base-revision=3"]
    overlay = write_tree(tmp_path / "overlay", {name: Path(target)})
    result = cluster.run_publisher_command("publish", overlay, *arguments, expected_exit_code=4)
    assert f'symlink "/sw/app/{name}"' in result.stderr
    other_links = write_tree(tmp_path / "other", {"intact": Path("v2"), "dangling": Path("v9")})
    cluster.run_publisher_command("publish", other_links, *arguments)


def test_link_behind_many_new_entries_conflicts_with_the_removal_of_its_target(cluster, tmp_path):
    cluster.run_publisher_command("rm", "sw/app/v1")
    with tarfile.open(tmp_path / "view.tar", "w") as archive:
        for index in range(110_000):
            archive.addfile(tarfile.TarInfo(str(index)))
        link = tarfile.TarInfo("links/tool")
        link.type, link.linkname = tarfile.SYMTYPE, "../../sw/app/v1/bin/tool"
        archive.addfile(link)
    result = cluster.run_publisher_command("publish", archive.name, "--path=view",
                                           "--base-revision=3", expected_exit_code=4)
    assert 'symlink "/view/links/tool"' in result.stderr


def test_rollback_of_a_release_does_not_read_its_catalogs(cluster):
    request_counts = []
    for path, file_count in (("small", 2000), ("large", 20_000)):
        for build in "12":
            files = {f"lib/{index // 1000}/{index}": Path(build) for index in range(file_count)}
            revision = cluster.publish({**files, "bin/tool": build}, path)["revision"]
        old_count = cluster.origin.get_metric("zenith_http_responses_total")
        cluster.run_publisher_command("rollback", str(revision - 1), f"--path={path}")
        request_counts.append(cluster.origin.get_metric("zenith_http_responses_total") - old_count)
    assert request_counts[1] <= request_counts[0] + 5, request_counts


@pytest.mark.parametrize("release_name", ["v1", "latest"])
@pytest.mark.parametrize("file_count", [1, 1000])
def test_rollback_or_copy_without_the_target_of_a_distant_link_is_refused(
        cluster, file_count, release_name):
    def publish_build(program_name, build):
        files = {f"lib/{index}": build for index in range(file_count)}
        tree = {**files, "bin/tool": build, f"share/{program_name}": build}
        return str(cluster.publish(tree, "sw/app/v1")["revision"])

    without_target = publish_build("other", "1")
    cluster.run_publisher_command("cp", "sw/app/v1", "sw/app/saved")
    with_target = publish_build("data", "2")
    publish_build("data", "3")
    set_links(cluster, "sw/app/latest=v1")
    link = Path(f"../../sw/app/{release_name}/share/data")
    cluster.publish({"setup.sh": "1", "data": link}, "views/default")
    assert_link_is_protected(cluster, "views/default/data", "rollback", without_target,
                             "--path=sw/app/v1")
    assert_link_is_protected(cluster, "views/default/data", "cp", "sw/app/saved", "sw/app/v1",
                             "--allow=overwrite")
    cluster.run_publisher_command("rollback", with_target, "--path=sw/app/v1")


def publish_distant_view(cluster, links):
    """Publishes `links` beyond the entries that a publisher searches. Returns their directory."""
    cluster.publish({str(index): "" for index in range(1100)}, "files/0")
    for index in range(1, 11):  # Each copy doubles the number of entries.
        cluster.run_publisher_command("cp", "files", f"files/{index}")
    directory = "/".join(["views"] * 15)
    view = {name: Path(target.replace("TOP/", "../" * 15)) for name, target in links.items()}
    cluster.publish({**view, **{str(index): "" for index in range(2000)}}, directory)
    return directory


def test_link_beyond_a_million_entries_is_protected(cluster):
    cluster.publish({**RELEASE, "share/data": "1", "share/other": "2"}, "sw/app/v4")
    set_links(cluster, "sw/app/latest=v4")
    directory = publish_distant_view(
        cluster, {"tool": "TOP/sw/app/v1/bin/tool", "data": "TOP/sw/app/latest/share/data"})
    assert_link_is_protected(cluster, f"{directory}/tool", "rm", "sw/app/v1")
    assert_link_is_protected(cluster, f"{directory}/data", "rm", "sw/app/v4/share/data")
    cluster.run_publisher_command("rm", "sw/app/v2", "sw/app/v4/share/other")
    cluster.origin.restart()
    assert_link_is_protected(cluster, f"{directory}/tool", "rm", "sw/app/v1")
    cluster.run_publisher_command("rm", "sw/app/v1", f"{directory}/tool")


@pytest.mark.parametrize("old_binary", ["0.5.0"], indirect=True)
def test_removal_from_a_large_tree_warns_of_a_released_origin(cluster, old_binary):
    publish_distant_view(cluster, {})
    cluster.origin.binary = old_binary
    cluster.origin.restart()
    assert "upgrade the origin" in cluster.run_publisher_command("rm", "sw/app/v1").stderr


def test_shorter_reading_of_an_absolute_target_does_not_replace_the_lost_one(cluster):
    cluster.publish({**RELEASE, "share/sw/data": "data"}, "sw/app/v4")
    set_links(cluster, "sw/data=/mnt/sw/app/v4/share/sw")
    assert_link_is_protected(cluster, "sw/data", "rm", "sw/app/v4")


def test_link_to_a_system_directory_protects_no_path_of_that_name(cluster):
    cluster.publish({"sh": "shell"}, "bin")
    set_links(cluster, "sw/app/v1/bin/sh=/bin/sh")
    cluster.run_publisher_command("rm", "bin/sh")


@pytest.mark.parametrize("name", ["latest", "stable"])
@pytest.mark.parametrize("change", [["--symlink=sw/app/latest=v1"],
                                    ["--symlink=sw/app/v4=v1", "--allow=change-type"]])
def test_distant_link_is_protected_from_a_new_symlink_on_its_path(cluster, name, change):
    cluster.publish({**RELEASE, "lib/old": "old"}, "sw/app/v4")
    cluster.publish(RELEASE, "tool/v1")
    set_links(cluster, "sw/app/latest=v4", "sw/app/stable=latest",
              f"tool/v1/lib/old=../../../sw/app/{name}/lib/old")
    assert_link_is_protected(cluster, "tool/v1/lib/old", "publish", *change)
    cluster.publish({"lib/old": "old"}, "sw/app/v1", "--overlay")
    cluster.run_publisher_command("publish", *change)


@pytest.mark.parametrize("target", ["/usr/bin/python", "/etc/alternatives/python"])
def test_link_to_a_system_program_protects_no_top_directory_of_that_name(cluster, target):
    cluster.publish(RELEASE, "python/v1")
    set_links(cluster, f"sw/app/v1/bin/python={target}")
    cluster.run_publisher_command("rm", "python")


def test_link_of_an_image_protects_only_paths_that_the_image_lacks(cluster):
    cluster.publish({"opt/sw/app/v1/bin/tool": "tool", "mnt": None,
                     "usr/bin/own": Path("/opt/sw/app/v1/bin/tool"),
                     "usr/bin/shared": Path("/mnt/sw/app/v2/bin/tool")}, "images/base")
    cluster.run_publisher_command("rm", "sw/app/v1")
    assert_link_is_protected(cluster, "images/base/usr/bin/shared", "rm", "sw/app/v2")


def test_release_with_the_prefix_latest_does_not_hold_that_symlink(cluster):
    def publish_release(version, **run_options):
        source = write_tree(cluster.directory / version, {
            **RELEASE, f"lib/core.{version}": version,
            "lib/core": Path(f"/mnt/sw/app/latest/lib/core.{version}")})
        return cluster.run_publisher_command("publish", source, f"--path=sw/app/{version}",
                                             f"--symlink=sw/app/latest={version}", **run_options)

    publish_release("v4")
    publish_release("v5")
    set_links(cluster, "sw/app/v1/lib/core=/mnt/sw/app/latest/lib/core.v5")
    assert "/sw/app/v1/lib/core" in publish_release("v6", expected_exit_code=1).stderr
