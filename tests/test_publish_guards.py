"""Changes that would erase releases, lock jobs out or disclose private files."""

import json
import random
import subprocess
import tarfile
from pathlib import Path

import pytest

from harness import run_zenith
from harness.browsing import describe_published_tree, run_reader_command
from harness.repositories import list_objects
from harness.trees import write_tree

RELEASE = {"bin/tool": "tool", "lib/library": "library"}


@pytest.fixture(autouse=True)
def start_origin(cluster):
    cluster.start_origin()


@pytest.fixture(params=["directory", "tar"], name="make_source")
def create_source_factory(request, tmp_path):
    """Returns a function that writes a tree with the given modes, as a directory or an archive."""

    def make(contents, modes=None):
        source = write_tree(tmp_path / f"source{len(list(tmp_path.iterdir()))}", contents)
        for name, mode in (modes or {}).items():
            (source / name).chmod(mode)
        if request.param == "directory":
            return source
        subprocess.run(["tar", "-cf", f"{source}.tar", "-C", source, "."], check=True)
        return f"{source}.tar"

    return make


def get_refusal(cluster, *arguments):
    """Returns the message of a command that must fail, also as a dry run, and change nothing."""
    revision = cluster.origin.get_revision()
    cluster.run_publisher_command(*arguments, "--dry-run", expected_exit_code=1)
    result = cluster.run_publisher_command(*arguments, expected_exit_code=1)
    assert cluster.origin.get_revision() == revision
    return result.stderr


def list_names(cluster, path):
    return run_reader_command(cluster, "ls", path).stdout.split()


def get_modes(cluster, path):
    tree = describe_published_tree(cluster, path)
    return {name.decode(): attributes[0] & 0o7777 for name, attributes in tree.items()}


@pytest.mark.parametrize(
    "releases, path, lost_path",
    [
        (["sw/gcc"], "/", "/sw/"),
        (["nightly/1", "nightly/2"], "nightly/", "/nightly/2/"),
        (["nightly/1"], "nightly", "/nightly/1/"),
        (["sw/x86_64/gcc", "sw/x86_64/python"], "sw/", "/sw/x86_64/"),
    ],
)
def test_replacing_the_parent_of_releases_needs_force(
    cluster, make_source, releases, path, lost_path
):
    source = make_source(RELEASE)
    for release in releases:
        cluster.publish(source, release)
    for arguments in ([source, "--path", path], ["--add", f"{path}={source}"]):
        message = get_refusal(cluster, "publish", *arguments)
        assert f'"{lost_path}"' in message and "(rule remove-subdirectories)" in message
    cluster.publish(source, path, "--force")
    assert list_names(cluster, path) == ["bin", "lib"]


@pytest.mark.sanitizers
def test_source_without_files_does_not_replace_files(cluster, make_source):
    cluster.publish(RELEASE, "app")
    for contents in ({}, {"bin": None, "lib/empty": None}):
        for path in ("app", "app/bin/tool", "/"):
            message = get_refusal(cluster, "publish", make_source(contents), "--path", path)
            assert "without any file" in message


def test_many_empty_directories_do_not_replace_files(cluster):
    cluster.publish(RELEASE, "app")
    archive = cluster.directory / "directories.tar"
    with tarfile.open(archive, "w") as writer:
        for index in range(12_000):
            member = tarfile.TarInfo(f"lib/{index}")
            member.type, member.mode = tarfile.DIRTYPE, 0o755
            writer.addfile(member)
    assert "without any file" in get_refusal(cluster, "publish", archive, "--path=app")


@pytest.mark.parametrize(
    "old, new",
    [
        (RELEASE, {"bin/renamed": "2", "lib64/library": "2"}),
        ({"a": "1", "b": "1"}, {"c": "2"}),
        ({"app-1/bin/a": "1", "app-1/lib/a": "1"}, {"app-2/bin/a": "2", "app-2/lib/a": "2"}),
        ({}, {}),
    ],
)
def test_ordinary_replacement_needs_no_option(cluster, old, new):
    cluster.publish(old, "app")
    cluster.publish(new, "app/")
    assert set(list_names(cluster, "app")) == {name.split("/")[0] for name in new}


def test_symlink_replaces_only_a_symlink(cluster):
    cluster.publish(RELEASE, "app")
    for path, type_name in (("app/lib", "directory"), ("app/bin/tool", "file")):
        message = get_refusal(cluster, "publish", "--symlink", f"{path}=target")
        assert f"is a {type_name}, and would become a symlink" in message
    cluster.run_publisher_command("publish", "--symlink", "app/lib=bin", "--force")
    assert run_reader_command(cluster, "cat", "app/lib/tool").stdout == "tool"


def test_replacing_a_symlink_by_another_type_needs_force(cluster, tmp_path):
    cluster.publish(RELEASE, "app/v1", "--symlink=app/latest=v1")
    hotfix = write_tree(tmp_path / "hotfix", {"README": "text"})
    for source in (hotfix, hotfix / "README"):
        assert "is a symlink, and would" in get_refusal(cluster, "publish", source,
                                                        "--path=app/latest")
    cluster.publish(hotfix, "app/latest", "--force")


def test_replacing_a_directory_by_a_file_needs_force(cluster, tmp_path):
    cluster.publish(RELEASE, "app")
    image = write_tree(tmp_path / "source", {"lib.img": "image"}) / "lib.img"
    assert "is a directory" in get_refusal(cluster, "publish", image, "--path=app/lib")
    assert "must be a directory" in get_refusal(cluster, "publish", image, "--path=/", "--force")
    for options in (["--path=app/lib", "--overlay"], ["--path=app/lib/"], ["--path=app/lib/."]):
        assert "is a directory" in get_refusal(cluster, "publish", image, *options, "--force")
    cluster.publish(image, "app/lib", "--force")
    assert run_reader_command(cluster, "cat", "app/lib").stdout == "image"


def test_later_option_does_not_discard_an_earlier_source(cluster, tmp_path):
    build = write_tree(tmp_path / "build", RELEASE)
    plugins = write_tree(tmp_path / "plugins", {"plugin": "1"})
    for earlier in ([plugins, "--path=app/plugins"], [plugins, "--path=app", "--overlay"]):
        for option in (f"--add=app={build}", "--symlink=app=/usr"):
            assert "would discard" in get_refusal(cluster, "publish", *earlier, option)
    cluster.publish(build, "app", *[f"--add=app/plugins={plugins}"] * 2)
    assert list_names(cluster, "app") == ["bin", "lib", "plugins"]


def test_package_beside_standard_directories_is_not_taken_for_a_release(cluster):
    cluster.publish({"bin/a": "1", "etc/a": "1", "lib/a": "1", "gcc/14/bin/gcc": "1"}, "sw")
    assert "unset variable" in get_refusal(cluster, "rm", "sw/")


def test_removal_with_an_empty_path_component_needs_force(cluster):
    for release in ("nightly/1", "nightly/2", "nightly/3"):
        cluster.publish(RELEASE, release)
    for command in (["rm"], ["publish", "--remove"]):
        assert '"/nightly/3/"' in get_refusal(cluster, *command, "nightly/")
        assert "unset variable" in get_refusal(cluster, *command, "//nightly")
        assert "whole tree" in get_refusal(cluster, *command, "/")
    cluster.run_publisher_command("rm", "nightly/1", "nightly/2/lib/")
    assert list_names(cluster, "nightly") == ["2", "3"]


def test_removal_of_single_file_releases_with_an_empty_path_component_needs_force(cluster):
    cluster.publish({"v1.sif": "1", "v2.sif": "2"}, "images")
    assert "unset variable" in get_refusal(cluster, "rm", "images/")
    cluster.publish({"checksums": "1"}, "images/doc")
    assert "unset variable" in get_refusal(cluster, "rm", "images/")
    cluster.run_publisher_command("rm", "images")


@pytest.mark.parametrize("script", ["rm -r ./*/*", "rm -r ./*; mkdir bin lib; touch bin/tool"])
def test_transaction_that_erases_releases_needs_force(cluster, tmp_path, monkeypatch, script):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    releases = {f"v{index}/{name}": "" for index in range(3) for name in RELEASE}
    cluster.publish({**releases, "README": "text"}, "app")
    directory = cluster.start_mount().path / "app"
    result = run_zenith(
        "transaction", cluster.origin.url, directory, "--key", cluster.publisher_key,
        "--", "sh", "-ec", f'cd "$0"; {script}', directory, expected_exit_code=1)
    assert '"/app/v1/' in result.stderr and "--allow remove-subdirectories" in result.stderr


def test_tab_completed_release_is_removed_without_force(cluster):
    for release in ("sw/app/v1", "sw/app/v2", "sw/app/v3", "sw/bin"):
        cluster.publish(RELEASE, release)
    cluster.run_publisher_command("rm", "sw/app/v1/")
    assert list_names(cluster, "sw/app") == ["v2", "v3"]
    for path in ("sw/app/", "sw/"):
        assert "unset variable" in get_refusal(cluster, "rm", path)


def test_pipe_that_removes_any_entry_needs_force(cluster, tmp_path):
    def publish_pipe(names, *options, expected_exit_code=0):
        archive = subprocess.run(["tar", "-c", *names], cwd=source, capture_output=True).stdout
        arguments = ["publish", "-", "--path", "v1", *options]
        return cluster.run_publisher_command(
            *arguments, input=archive, text=False, expected_exit_code=expected_exit_code
        )

    source = write_tree(tmp_path / "source", RELEASE)
    cluster.publish({**RELEASE, "lib/old": "old"}, "v1")
    assert b'"/v1/lib/"' in publish_pipe(["bin", "lib"], expected_exit_code=1).stderr
    cluster.publish({**RELEASE, "setup.sh": "setup"}, "v1")
    result = publish_pipe(["bin", "lib", "setup.sh"], expected_exit_code=1)
    assert b'"/v1/setup.sh"' in result.stderr
    cluster.publish(RELEASE, "v1")
    write_tree(source, {"bin/tool": "changed", "bin/added": "added"})
    publish_pipe(["bin", "lib"])
    assert b'"/v1/lib/"' in publish_pipe(["bin", "missing"], expected_exit_code=1).stderr
    assert list_names(cluster, "v1") == ["bin", "lib"]
    publish_pipe(["bin"], "--force")
    assert list_names(cluster, "v1") == ["bin"]


def test_rollback_of_the_whole_tree_does_not_erase_later_releases(cluster):
    for team in ("a", "b"):
        cluster.publish(RELEASE, f"sw/{team}/v1", "--tag", f"{team}-v1")
    cluster.publish(RELEASE, "sw/a/v2")
    assert "--path" in get_refusal(cluster, "rollback", "b-v1")
    cluster.publish({**RELEASE, "broken": "1"}, "sw/b/v1")
    for arguments in (["b-v1"], ["2"], ["2", "--path", "sw/"]):
        assert "(rule wide-rollback)" in get_refusal(cluster, "rollback", *arguments)
    cluster.run_publisher_command("rollback", "b-v1", "--path", "sw/b/v1")
    assert list_names(cluster, "sw/b/v1") == ["bin", "lib"]
    assert list_names(cluster, "sw/a") == ["v1", "v2"]
    cluster.run_publisher_command("rollback", "b-v1", "--force")
    assert list_names(cluster, "sw/a") == ["v1"]


def test_rollback_to_a_tag_does_not_revert_a_hotfix_elsewhere(cluster):
    cluster.publish(RELEASE, "a")
    cluster.publish(RELEASE, "b", "--tag", "b-v1")
    cluster.publish({"bin/tool": "fixed"}, "a", "--overlay")
    assert '"/a/"' in get_refusal(cluster, "rollback", "b-v1")


@pytest.mark.parametrize("hotfix_path", ["gcc", "sw/gcc"])
def test_revision_with_two_paths_does_not_hide_an_unrelated_hotfix(cluster, tmp_path, hotfix_path):
    cluster.publish({"sw/app/tool": "1", f"{hotfix_path}/tool": "1", "modules/app": "1"}, "/")
    for build in "23":
        modulefile = write_tree(tmp_path / "modules", {"app": build}) / "app"
        cluster.publish({"tool": build}, "sw/app", f"--add=modules/app={modulefile}")
    cluster.run_publisher_command("rollback", "1", "--dry-run")
    cluster.publish({"tool": "hotfix"}, hotfix_path, "--overlay")
    assert "--path" in get_refusal(cluster, "rollback", "1")


def test_file_beside_a_release_does_not_hide_an_unrelated_hotfix(cluster, tmp_path):
    cluster.publish({"app/tool": "1", "gcc/tool": "1", "setup.sh": "1"}, "sw")
    script = write_tree(tmp_path / "scripts", {"setup.sh": "2"}) / "setup.sh"
    cluster.publish({"tool": "2"}, "sw/app", f"--add=sw/setup.sh={script}")
    cluster.publish({"tool": "hotfix"}, "sw/gcc")
    assert "--path" in get_refusal(cluster, "rollback", "1")


@pytest.mark.parametrize("top, software", [("", "opt"), ("", "usr"), ("/sw", "opt")])
def test_standard_names_do_not_hide_an_unrelated_hotfix(cluster, tmp_path, top, software):
    names = [f"{software}/app/tool", f"{software}/gcc/tool", "etc/app"]
    cluster.publish(dict.fromkeys(names, "1"), top or "/")
    config = write_tree(tmp_path / "etc", {"app": "2"}) / "app"
    cluster.publish({"tool": "2"}, f"{top}/{software}/app", f"--add={top}/etc/app={config}")
    cluster.publish({"tool": "hotfix"}, f"{top}/{software}/gcc")
    assert "--path" in get_refusal(cluster, "rollback", "1")


def test_change_of_many_packages_does_not_hide_an_unrelated_hotfix(cluster):
    names = [f"{index}/tool" for index in range(300)]
    cluster.publish(dict.fromkeys([*names, "gcc/tool"], "1"), "sw")
    cluster.publish({"tool": "hotfix"}, "sw/gcc", "--overlay")
    cluster.publish(dict.fromkeys(names, "2"), "sw", "--overlay")
    assert "--path" in get_refusal(cluster, "rollback", "1")


def test_changes_of_many_different_packages_are_unrelated(cluster):
    names = [f"{index}/tool" for index in range(600)]
    cluster.publish(dict.fromkeys(names, "1"), "sw")
    for changed_names in (names[:300], names[300:]):
        cluster.publish(dict.fromkeys(changed_names, "2"), "sw", "--overlay")
    assert "--path" in get_refusal(cluster, "rollback", "1")


def test_builds_of_an_installation_at_the_root_are_related(cluster):
    for build in "123":
        cluster.publish({"bin/tool": build, "lib/core": build}, "/")
    cluster.run_publisher_command("rollback", "1")


def test_builds_of_one_path_are_related_whatever_they_change(cluster, tmp_path):
    source = tmp_path / "build"
    for build, names in enumerate([("python", "data", "cmake"), ("python", "data"),
                                   ("cmake", "data")]):
        cluster.publish(write_tree(source, {f"{name}/file": str(build) for name in names}), "app")
    cluster.run_publisher_command("rollback", "1")
    assert run_reader_command(cluster, "cat", "app/data/file").stdout == "0"


def test_rollback_across_expired_revisions_needs_force(cluster):
    cluster.publish({"a/v1/file": "1", "b/v1/file": "1"}, "sw", "--tag=baseline")
    for team in ("a", "b"):
        cluster.publish(RELEASE, f"sw/{team}/v2")
    cluster.run_publisher_command("gc", "--keep=0")
    assert "publish /sw/a/v2" not in run_reader_command(cluster, "log").stdout
    for revision in ("1", "baseline"):
        assert "--path" in get_refusal(cluster, "rollback", revision)
    revision = cluster.publish(RELEASE, "mistake")["revision"]
    cluster.run_publisher_command("rollback", str(revision - 1))
    assert list_names(cluster, "/") == ["sw"]


def test_rollback_of_the_last_change_or_of_one_release_needs_no_option(cluster):
    for version in "123":
        cluster.publish({"version": version}, "app", "--tag", f"v{version}")
    cluster.run_publisher_command("rollback", "v1")
    assert run_reader_command(cluster, "cat", "app/version").stdout == "1"
    revision = cluster.publish(RELEASE, "mistake")["revision"]
    cluster.run_publisher_command("rollback", str(revision - 1))
    assert list_names(cluster, "/") == ["app"]


def test_every_dry_run_shows_counts_and_top_level_paths(cluster, tmp_path):
    cluster.publish(RELEASE, "app")
    cluster.publish({"doc/index": "index"}, "app", "--overlay")
    hotfix = write_tree(tmp_path / "hotfix", {"bin/tool": "fixed"})
    cases = [
        (["rm", "app"], (0, 0, 7), "D /app/lib/"),
        (["cp", "app", "copy"], (7, 0, 0), "A /copy/doc/"),
        (["rollback", "1", "--path", "app"], (0, 0, 2), "D /app/doc/"),
        (["publish", hotfix, "--path", "app", "--overlay"], (0, 1, 0), "M /app/bin/"),
        (["publish", "--symlink", "latest=app"], (1, 0, 0), "A /latest"),
    ]
    for arguments, counts, line in cases:
        lines = cluster.run_publisher_command(*arguments, "-n").stdout.splitlines()
        assert "{} added, {} modified, {} removed".format(*counts) in lines and line in lines
        summary = json.loads(cluster.run_publisher_command(*arguments, "-n", "--json").stdout)
        kinds = ("added", "modified", "removed")
        assert tuple(summary[kind] for kind in kinds) == counts
        assert any(line[2:] in summary[f"{kind}_paths"] for kind in kinds)


def test_overlay_keeps_the_attributes_of_existing_directories(cluster, make_source):
    cluster.publish(RELEASE, "app")
    before = describe_published_tree(cluster, "app")
    source = make_source({"app/lib/new": "new"}, {".": 0o700, "app": 0o777, "app/lib": 0o711})
    cluster.publish(source, "/", "--overlay", "--readable-top")
    after = describe_published_tree(cluster, "app")
    assert after.pop(b"./lib/new")
    assert after.pop(b"./lib")[:3] == before.pop(b"./lib")[:3]  # Its mtime follows the new name.
    assert after == before


def test_overlay_does_not_open_a_private_directory_of_its_source(cluster, make_source):
    cluster.publish(RELEASE, "app")
    arguments = [make_source({"lib/token": "secret"}, {"lib": 0o700}), "--path=app", "--overlay"]
    assert 'cannot read "/app/lib"' in get_refusal(cluster, "publish", *arguments)
    cluster.run_publisher_command("publish", *arguments, "--world-readable")
    assert list_names(cluster, "app/lib") == ["library", "token"]


@pytest.mark.parametrize("removed_path", ["sw/app/lib", "sw/app", "sw"])
def test_overlay_takes_nothing_from_a_removed_directory(cluster, make_source, removed_path):
    cluster.publish(make_source(RELEASE, {"lib": 0o750}), "sw/app", "--keep-modes")
    options = ["--overlay", f"--remove={removed_path}"]
    private = make_source({"lib/new": "new"}, {"lib": 0o700})
    assert "cannot read" in get_refusal(cluster, "publish", private, "--path=sw/app", *options)
    cluster.publish(make_source({"lib/new": "new"}, {"lib": 0o775}), "sw/app", *options)
    assert get_modes(cluster, "sw/app")["./lib"] == 0o775
    assert list_names(cluster, "sw/app/lib") == ["new"]


@pytest.mark.sanitizers
def test_overlay_changes_a_type_only_with_force(cluster, make_source):
    cluster.publish({"usr/lib/libc": "libc", "lib": Path("usr/lib"), "file": "1"}, "image")
    overlays = [{"lib/x": "x"}, {"lib": "x"}, {"usr": "x"}, {"usr": Path("x")}, {"file/x": "x"}]
    for contents in overlays:
        source = make_source(contents)
        message = get_refusal(cluster, "publish", source, "--path", "image", "--overlay")
        assert "would change the type" in message
    cluster.publish(source, "image", "--overlay", "--force")
    assert list_names(cluster, "image/file") == ["x"]


def test_unreadable_entries_are_refused_before_any_upload(cluster, make_source):
    large_source = make_source({"data": random.Random(1).randbytes(20 << 20)})
    modes = {".netrc": 0o600, "bin/private": 0o750, "secrets": 0o744}
    source = make_source({".netrc": "1", "bin/private": "2", "secrets/token": "3"}, modes)
    objects = list_objects(cluster.origin.directory)
    message = get_refusal(cluster, "publish", large_source, "--path", "a", "--add", f"b={source}")
    for expected in (*modes, "--exclude PATTERN", "--world-readable", "--keep-modes"):
        assert expected in message
    assert list_objects(cluster.origin.directory) == objects
    assert cluster.origin.get_metric("zenith_origin_uploaded_bytes_total") == 0

    cluster.publish(source, "kept", "--keep-modes")
    assert [get_modes(cluster, "kept")[f"./{name}"] for name in modes] == list(modes.values())
    cluster.publish(source, "opened", "--world-readable")
    assert [get_modes(cluster, "opened")[f"./{name}"] for name in modes] == [0o644, 0o755, 0o755]
    cluster.publish(source, "excluded", *(f"--exclude={name}" for name in modes))
    assert set(get_modes(cluster, "excluded")) == {".", "./bin"}


def test_refusal_counts_the_unreadable_entries_of_every_directory(cluster, make_source):
    names = [f"{index // 10}/{index % 10}/secret" for index in range(100)]
    source = make_source(dict.fromkeys(names, "secret"), dict.fromkeys(names, 0o640))
    message = get_refusal(cluster, "publish", source, "--path", "app", "--exclude", "0/0/secret")
    assert ", ".join(f'"/app/{name}"' for name in names[1:21]) + " and 79 more" in message


def test_unreadable_single_file_is_refused(cluster, tmp_path):
    (tmp_path / ".netrc").touch(mode=0o600)
    assert "--keep-modes" in get_refusal(cluster, "publish", tmp_path / ".netrc", "--path", "file")


def test_exclude_patterns_match_names_or_paths(cluster, make_source):
    names = {"a.o", "build", "src/a.o", "src/build/log"}
    source = make_source(dict.fromkeys(names, "content"))
    cases = {
        "*.o": {"a.o", "src/a.o"},
        "./a.o": {"a.o"},
        "src/a.*": {"src/a.o"},
        "*/log": {"src/build/log"},
        "build": {"build", "src/build/log"},
        "build/": {"src/build/log"},
    }
    for pattern, excluded in cases.items():
        cluster.publish(source, "app", "--exclude", pattern)
        assert names - {name[2:] for name in get_modes(cluster, "app")} == excluded, pattern


def test_exclude_path_that_matches_nothing_is_refused(cluster, make_source):
    source = make_source({**RELEASE, "etc/token": "secret", "build/tmp/log": "1"})
    for pattern in (f"{source}/etc/token", "/app/etc/token", "app/etc/token", "etc/token/"):
        message = get_refusal(cluster, "publish", source, "--path=app", "--force",
                              "--exclude=build/tmp", f"--exclude={pattern}")
        assert f'--exclude "{pattern}" matches nothing' in message
    assert cluster.origin.get_metric("zenith_origin_uploaded_bytes_total") == 0
    patterns = ["./absent/a", "*/absent", "absent/", "token", "etc/token", "build", "build/tmp",
                "doc/draft"]
    cluster.publish(source, "app", f"--add=other={make_source({'doc/draft': '1'})}",
                    *(f"--exclude={pattern}" for pattern in patterns))
    assert list_names(cluster, "app/etc") == list_names(cluster, "other/doc") == []


@pytest.mark.parametrize("options", [[], ["--overlay"]])
def test_publish_id_is_refused_for_other_content(cluster, make_source, options):
    options = [*options, "--publish-id", "release-1"]
    cluster.publish(make_source(RELEASE), "app", *options, "--symlink", "latest=app")
    # Without its id, the repeated publish would now need --force.
    cluster.publish({"a/1": "1", "b/1": "1", "c/1": "1"}, "app", "--overlay")
    cluster.origin.stop()
    cluster.origin.start()
    repeated = cluster.publish(make_source(RELEASE), "app", *options, "--symlink", "latest=app")
    assert (repeated["revision"], repeated["already_applied"]) == (1, True)
    cases = [
        (make_source({**RELEASE, "bin/tool": "fixed"}), "latest=app", "/app/bin/tool"),
        (make_source(RELEASE, {"bin/tool": 0o755}), "latest=app", "/app/bin/tool"),
        (make_source(RELEASE), "latest=other", "/latest"),
    ]
    for source, link, path in cases:
        arguments = ["publish", source, "--path", "app", *options, "--symlink", link]
        assert f'other content at "{path}"' in get_refusal(cluster, *arguments)


def test_publish_with_a_removal_can_be_repeated(cluster):
    cluster.publish(RELEASE, "v1")
    for _ in range(2):
        assert cluster.publish(RELEASE, "v2", "--remove=v1", "--publish-id=v2")["revision"] == 2
