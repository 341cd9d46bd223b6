"""What the origin learns from reports, and how new releases inherit it."""

import random
import shutil
from pathlib import Path

import pytest

from harness import run_zenith, wait_until
from harness.traces import (
    ABSENT,
    LISTING,
    LOOKUP,
    READ,
    encode_report,
    list_reads,
    list_releases,
    list_trace_paths,
    post_report,
    wait_for_release,
)


def make_release(minor_version):
    library = f"lib/python3.{minor_version}"
    names = [f"bin/python3.{minor_version}", *(f"{library}/{letter}.py" for letter in "abcdefghij")]
    return {name: f"{name} " * minor_version for name in names}


OLD, NEW = make_release(11), make_release(12)


@pytest.fixture
def origin(cluster):
    cluster.start_origin()
    cluster.publish(OLD, "/sw/app/v1")
    return cluster.origin


@pytest.fixture
def traced_origin(cluster, origin):
    assert post_report(origin, list_reads("sw/app/v1", OLD))[0] == 202
    wait_for_release(cluster, "/sw/app/v1")
    return origin


def prefix_paths(directory, contents):
    return {f"{directory}/{name}": content for name, content in contents.items()}


def delete_traces(cluster, *arguments, key=None, **options):
    return run_zenith("profile", "delete", cluster.origin.url, *arguments,
                      "--key", key or cluster.publisher_key, **options)


def wait_for_learned_count(origin, count):
    wait_until(lambda: origin.get_metric("zenith_trace_learned_reports_total") >= count)


@pytest.mark.parametrize("path, directory", [
    ("/sw/app/v2", "."),
    ("/sw/app/renamed", "."),
    ("/nightlies/tuesday/x86_64", "app"),
    ("/sw/el9/app/v2", "."),
    ("/stack", "deep/app/v2"),
    ("/sw/app/v1", "."),
    ("/sw", "app/v2"),
    ("/", "sw/app/v1"),
])
def test_a_successor_inherits_however_it_is_published(cluster, traced_origin, path, directory):
    cluster.publish(prefix_paths(directory, NEW), path, "--force")
    release = str(Path(path, directory))
    item = wait_for_release(cluster, release, lambda item: item["predecessor"])
    assert item["predecessor"] == "/sw/app/v1"
    assert [trace["exact"] for trace in item["traces"]] == [False]
    assert list_trace_paths(cluster, release) == list(NEW)


def test_a_copy_keeps_exact_traces_and_unrelated_software_gets_none(cluster, traced_origin):
    cluster.publish({"bin/gcc": "gcc", "lib/libgcc.so": "library"}, "/sw/app/gcc")
    cluster.run_publisher_command("cp", "/sw/app/v1", "/copy")
    assert wait_for_release(cluster, "/copy")["traces"][0]["exact"]
    assert set(list_releases(cluster)) == {"/copy", "/sw/app/v1"}


@pytest.mark.parametrize("target", ["next", "/mnt/software/sw/app/next"])
def test_the_new_target_of_a_link_inherits(cluster, origin, target):
    # It is older than the release with traces, so only the link makes it a successor.
    cluster.publish(NEW, "/sw/app/next")
    cluster.publish(OLD, "/sw/app/stable", "--symlink", "/sw/app/default=stable")
    post_report(origin, list_reads("sw/app/stable", OLD))
    wait_for_release(cluster, "/sw/app/stable")
    cluster.run_publisher_command("publish", "--symlink", f"/sw/app/default={target}")
    assert wait_for_release(cluster, "/sw/app/next")["predecessor"] == "/sw/app/stable"
    assert "/sw/app/v1" not in list_releases(cluster)


def test_a_successor_gets_what_its_predecessor_learns_later(cluster, origin):
    cluster.publish(NEW, "/sw/app/v2")
    origin.restart()
    post_report(origin, list_reads("sw/app/v1", OLD)[:5])
    wait_for_release(cluster, "/sw/app/v2")
    post_report(origin, list_reads("sw/app/v1", OLD)[5:])
    wait_for_release(cluster, "/sw/app/v2", lambda item: len(item["traces"]) == 2)


def test_a_release_inherits_from_one_that_was_just_removed(cluster, traced_origin):
    cluster.run_publisher_command("rm", "/sw/app/v1", "--force")
    traced_origin.restart()
    cluster.publish(NEW, "/sw/app/v2")
    assert wait_for_release(cluster, "/sw/app/v2")["predecessor"] == "/sw/app/v1"


def test_each_spack_package_has_its_own_traces_and_successor(cluster, origin):
    def make_stack(version):
        generator = random.Random(version)
        return {
            f"{name}-1.{version}-{''.join(generator.choices('abcxyz234567', k=32))}"
            f"/lib/lib{name}.so.{version}": name * version
            for name in ("zlib", "hdf", "mpi")
        }

    base = "spack/linux-rhel9-x86_64/gcc-12.2.0"
    cluster.publish(make_stack(1), f"/{base}")
    post_report(origin, list_reads(base, make_stack(1)) + list_reads("sw/app/v1", OLD))
    wait_for_release(cluster, "/sw/app/v1")
    cluster.publish(make_stack(2), f"/{base}", "--overlay")
    for old_path, new_path in zip(make_stack(1), make_stack(2)):
        package, name = new_path.split("/", 1)
        item = wait_for_release(cluster, f"/{base}/{package}")
        assert item["predecessor"] == f"/{base}/{old_path.split('/')[0]}"
        assert list_trace_paths(cluster, item["release"]) == [name]


def test_a_report_corrects_an_inherited_trace(cluster, traced_origin):
    contents = {**NEW, "lib/added.so": "added"}
    cluster.publish(contents, "/sw/app/v2")
    wait_for_release(cluster, "/sw/app/v2")
    post_report(traced_origin, encode_report(list_reads("sw/app/v2", contents), is_exact=False))
    item = wait_for_release(cluster, "/sw/app/v2", lambda item: item["traces"][0]["files"] == 12)
    assert [trace["reports"] for trace in item["traces"]] == [2]


def test_the_longest_report_of_a_job_counts_once(cluster, origin):
    for step_count in (3, 11, 6):
        post_report(origin, encode_report(list_reads("sw/app/v1", OLD)[:step_count], report_id=7))
    wait_for_learned_count(origin, 3)
    origin.restart()
    traces = list_releases(cluster)["/sw/app/v1"]["traces"]
    assert [(trace["reports"], trace["files"]) for trace in traces] == [(1, 11)]


def test_only_published_names_are_stored(cluster, origin):
    extra_steps = [
        ("sw/app/v1/lib/a.py", ABSENT, 0),
        ("sw/app/v1/lib/libm.so.6", ABSENT, 0),
        ("sw/app/v1/lib/secret-sample.py", ABSENT, 0),
        ("sw/app/v1/secret/a.py", ABSENT, 0),
        ("sw/app/v1/secret-lookup", LOOKUP, 0),
        ("sw/app/v1/secret-read", READ, 5),
        ("../etc/secret", READ, 5),
    ]
    post_report(origin, list_reads("sw/app/v1", OLD) + extra_steps)
    wait_for_release(cluster, "/sw/app/v1")
    assert list_trace_paths(cluster, "/sw/app/v1") == [*OLD, "lib/a.py", "lib/libm.so.6"]
    post_report(origin, list_reads("home/secret", OLD))
    wait_for_learned_count(origin, 2)
    assert origin.get_metric('zenith_trace_learned_reports_total{result="invalid"}') == 1


def test_a_flood_is_bounded_and_displaces_no_established_trace(cluster, traced_origin):
    data = {f"share/{index}.dat": str(index) for index in range(400)}
    cluster.publish(data, "/sw/app/v1", "--overlay")
    generator = random.Random(1)
    statuses = []
    while statuses.count(429) < 20:
        steps = list_reads("sw/app/v1", data, generator.sample(list(data), 20))
        statuses += [post_report(traced_origin, steps)[0] for _ in range(2)]
    assert set(statuses) == {202, 429}
    wait_for_learned_count(traced_origin, statuses.count(202) + 1)
    traced_origin.restart()
    traces = list_releases(cluster)["/sw/app/v1"]["traces"]
    assert sorted(trace["files"] for trace in traces) == [len(OLD)] + [20] * 31


@pytest.mark.parametrize("is_replayed", [False, True])
def test_a_scan_is_neither_kept_nor_inherited(cluster, origin, is_replayed):
    data = {f"share/{index:03}.dat": str(index) for index in range(600)}
    cluster.publish(data, "/sw/app/v1", "--overlay")
    scan = list_reads("sw/app/v1", {**OLD, **data})
    if is_replayed:
        scan += [("sw/app/v1/share", LISTING, 0)]
        scan += [(f"sw/app/v1/share/{index:03}.py", ABSENT, 0) for index in range(100)]
    post_report(origin, encode_report(scan, is_exact=not is_replayed))
    post_report(origin, list_reads("sw/app/v1", OLD)[1:])
    wait_for_release(cluster, "/sw/app/v1", lambda item: item["traces"][-1]["files"] == 10)
    cluster.publish({**NEW, **data}, "/sw/app/v2")
    assert len(wait_for_release(cluster, "/sw/app/v2")["traces"]) == 1


def test_a_deleted_trace_is_not_served_or_inherited_again(cluster, origin):
    def wait_for_traces(release, count, server=None):
        return wait_for_release(cluster, release, lambda item: len(item["traces"]) == count,
                                server)["traces"]

    replica = cluster.start_replica()
    reads = list_reads("sw/app/v1", OLD)
    post_report(origin, reads[:4])
    post_report(origin, reads[4:8])
    wait_for_traces("/sw/app/v1", 2)
    cluster.publish(NEW, "/sw/app/v2")
    deleted, kept = wait_for_traces("/sw/app/v2", 2, replica)
    result = delete_traces(cluster, "/sw/app/v2/", "--id", deleted["id"])
    assert result.stdout == "deleted 1 trace\n"
    origin.kill()
    origin.start()
    post_report(origin, reads[8:])
    wait_for_traces("/sw/app/v1", 3)
    origin.restart()
    assert wait_for_traces("/sw/app/v2", 1)[0]["id"] == kept["id"]
    wait_for_traces("/sw/app/v2", 1, replica)
    delete_traces(cluster, "/sw", "--all")
    assert not list_releases(cluster)


def test_deletion_needs_the_key_of_the_path_and_a_selection(cluster, traced_origin, tmp_path):
    def get_error(*arguments, key=None, exit_code=1):
        return delete_traces(cluster, *arguments, key=key, expected_exit_code=exit_code).stderr

    team_key = cluster.keys / "team.key"
    run_zenith("key", "generate", team_key)
    assert "is not a publisher key" in get_error("/sw", "--all", key=team_key)
    run_zenith("key", "add", traced_origin.url, cluster.keys / "team.pub", "--publisher", "team",
               "--prefix", "/sw/other", "--key", cluster.keys / "root.key")
    assert "may not write" in get_error("/sw", "--all", key=team_key)
    assert "may only change keys" in get_error("/sw", "--all", key=cluster.keys / "root.key")
    assert "give either --id or --all" in get_error("/sw", exit_code=2)
    assert "give either --id or --all" in get_error("/sw", "--id", "", exit_code=2)
    assert 'has the trace "12"' in get_error("/sw", "--id", "12")
    assert '"/sw/app/v" has traces' in get_error("/sw/app/v", "--all")
    assert list(list_releases(cluster)) == ["/sw/app/v1"]


def test_traces_expire(cluster, traced_origin):
    replica = cluster.start_replica()
    replica.wait_for_revision(1)
    wait_for_release(cluster, "/sw/app/v1", server=replica)
    traced_origin.arguments += ["--trace-lifetime", "1s"]
    traced_origin.restart()
    wait_until(lambda: not list_releases(cluster, replica), "the expiry of the traces")


@pytest.mark.parametrize("pattern", ["index", "learner", "bundles/*", "."])
def test_the_origin_learns_again_after_damage(cluster, traced_origin, pattern):
    traced_origin.stop()
    directory = traced_origin.directory / "state/traces"
    if pattern == ".":
        shutil.rmtree(directory)
    else:
        (path,) = directory.glob(pattern)
        path.write_bytes(path.read_bytes()[:-3] + b"bad")
    traced_origin.start()
    cluster.publish(NEW, "/sw/app/v2")
    post_report(traced_origin, list_reads("sw/app/v1", OLD))
    wait_until(lambda: traced_origin.get_metric("zenith_trace_releases") == 2)
    assert list_trace_paths(cluster, "/sw/app/v1") == list(OLD)
    assert list_trace_paths(cluster, "/sw/app/v2") == list(NEW)


def test_show_names_what_is_wrong(cluster, traced_origin):
    def get_error(*arguments):
        return run_zenith("profile", "show", traced_origin.url, *arguments, "--trust",
                          cluster.trust_key, expected_exit_code=1).stderr

    assert "`zenith profile list` shows those below it" in get_error("/sw")
    assert '"/other" is in no release that has traces' in get_error("other")
    assert "--trace is 2, but must be from 1 to 1" in get_error("sw/app/v1/bin", "--trace", 2)
