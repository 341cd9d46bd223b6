"""zenith log, diff, ls and cat."""

import json
import os
import random
from pathlib import Path

import pytest

from harness import Cluster
from harness.browsing import run_reader_command
from harness.counting_server import CountingServer
from harness.processes import run_zenith
from harness.trees import write_tree


@pytest.fixture(autouse=True)
def publish_two_revisions(cluster, tmp_path):
    cluster.start_origin()
    contents = {"same": "s", "edited": "1", "gone/file": "g", "retyped": "r", "lib/chmod": "c"}
    source = write_tree(tmp_path / "source", contents)
    cluster.publish(source, "sw", "--tag", "first")
    for name in ("gone/file", "retyped"):
        (source / name).unlink()
    (source / "gone").rmdir()
    (source / "lib/chmod").chmod(0o4700)
    write_tree(source, {"edited": "2", "new/a\nb": "n", "retyped": Path("lib/../new")})
    os.utime(source, (0, 0))
    cluster.publish(source, "sw", "--keep-modes")


def read_lines(cluster, *arguments):
    return run_reader_command(cluster, *arguments).stdout.splitlines()


def test_log_lists_revisions_newest_first(cluster):
    records = json.loads(run_reader_command(cluster, "log", "--json").stdout)
    assert [(record["revision"], record["tags"]) for record in records] == [
        (2, []),
        (1, ["first"]),
        (0, []),
    ]
    (line,) = read_lines(cluster, "log", "-n", "1")
    assert line.startswith("2 ") and "/sw" in line


@pytest.mark.sanitizers
def test_diff_lists_exactly_the_changed_paths(cluster):
    expected = [
        "M /sw/",
        "M /sw/edited",
        "D /sw/gone/",
        "D /sw/gone/file",
        "M /sw/lib/chmod",
        "A /sw/new/",
        'A "/sw/new/a\\x0ab"',
        "T /sw/retyped",
    ]
    assert read_lines(cluster, "diff") == read_lines(cluster, "diff", "first", "2") == expected
    assert read_lines(cluster, "diff", "1", "--path", "sw/gone", "--brief") == ["D /sw/gone/"]
    assert json.loads(run_reader_command(cluster, "diff", "2", "2", "--json").stdout) == []
    (change,) = json.loads(run_reader_command(cluster, "diff", "--path", "sw/lib", "--json").stdout)
    assert (change["change"], change["new"]["mode"]) == ("modified", "4700")


def test_ls_lists_directories_files_and_symlinks(cluster):
    assert read_lines(cluster, "ls") == ["sw"]
    assert read_lines(cluster, "ls", "sw/gone", "--revision", "1") == ["file"]
    assert read_lines(cluster, "ls", "sw/retyped") == ['"a\\x0ab"']
    assert read_lines(cluster, "ls", "-l", "sw/retyped")[0].endswith("retyped -> lib/../new")
    assert read_lines(cluster, "ls", "-l", "sw/lib/chmod")[0].startswith("-rws------")


def test_cat_reads_any_revision_and_follows_symlinks(cluster):
    assert read_lines(cluster, "cat", "sw/edited", "/sw/retyped/a\nb") == ["2n"]
    assert read_lines(cluster, "cat", "sw/edited", "--tag", "first") == ["1"]


@pytest.mark.sanitizers
def test_cat_fetches_a_pack_once_for_all_its_files(cluster):
    contents = {f"file{index}": str(index) * index for index in reversed(range(200))}
    cluster.publish(contents, "small")
    paths = [f"small/{name}" for name in contents]
    with CountingServer(cluster.origin.directory) as server:
        output = run_zenith("cat", server.url, *paths, "--trust", cluster.trust_key).stdout
        # A slow response may cause a hedged request.
        assert sum(server.get_object_request_counts().values()) < 20
    assert output == "".join(contents.values())


@pytest.mark.sanitizers
def test_cat_keeps_the_order_across_windows_up_to_an_absent_file(cluster):
    content = random.Random(3).randbytes(70 << 20)
    cluster.publish({"data": content}, "large")
    paths = ["sw/same", "large/data", "sw/edited", "sw/absent", "sw/same"]
    result = run_reader_command(cluster, "cat", *paths, text=False, expected_exit_code=1)
    assert result.stdout == b"s" + content + b"2"
    assert b'"sw/absent": no such file' in result.stderr


def test_errors_name_their_cause(cluster):
    cluster.publish({"loop": Path("loop"), "absolute": Path("/opt/tool")}, "links")
    cases = {
        "no such file": ["cat", "sw/absent"],
        "is a directory": ["cat", "sw"],
        "not a directory": ["ls", "sw/same/below"],
        "more than 40 symlinks": ["cat", "links/loop"],
        "out of the repository": ["cat", "links/absolute"],
        "revision 9 does not exist": ["diff", "9"],
        "nor a tag": ["ls", "--tag", "absent"],
    }
    for message, arguments in cases.items():
        assert message in run_reader_command(cluster, *arguments, expected_exit_code=1).stderr


def test_another_root_key_is_refused(cluster, tmp_path):
    other_key = Cluster(tmp_path / "other").trust_key
    options = ["--trust", other_key, "--timeout", "4s"]
    assert run_zenith("ls", cluster.origin.url, *options, expected_exit_code=1).stdout == ""


def test_cat_prints_nothing_from_a_damaged_pack(cluster):
    content = random.Random(1).randbytes(50_000)
    cluster.publish({"data": content}, "damaged")
    objects = (cluster.origin.directory / "objects").glob("*/*")
    (pack,) = (path for path in objects if path.read_bytes() == content)
    pack.chmod(0o644)
    pack.write_bytes(content[::-1])
    arguments = ["cat", "damaged/data", "--timeout", "4s"]
    assert run_reader_command(cluster, *arguments, expected_exit_code=1).stdout == ""


def test_cat_reads_ranges_through_a_proxy(cluster):
    generator = random.Random(2)
    content = generator.randbytes(3 << 20) + bytes(3 << 20) + generator.randbytes(1 << 20) * 3
    cluster.publish({"a": "neighbor", "data": content}, "large")
    options = ["--proxy", cluster.start_proxy().url]
    assert run_reader_command(cluster, "cat", "large/data", *options, text=False).stdout == content
