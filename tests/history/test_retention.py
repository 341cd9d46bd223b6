"""`gc` keeps what jobs may still need, also when the origin's clock steps."""

import functools
import json
import os
import struct

import pytest

from harness import run_zenith
from harness.run_time import add_run_time

from .nodes import build_clock_library, make_clock_environment
from .repository import Repository
from .scenario import assert_files_match, generate_files, load_stored_manifest

DAY_S = 86_400


def set_clock_offset(clock_path, offset_days):
    with clock_path.open("r+b", buffering=0) as file:
        file.write(struct.pack("q", offset_days * DAY_S))


@pytest.fixture
def set_origin_clock(cluster, tmp_path):
    """Starts the origin. Returns a function that sets the offset of its clock, in days."""
    clock_path = tmp_path / "clock"
    clock_path.write_bytes(bytes(8))
    origin = cluster.start_origin()
    origin.environment = make_clock_environment(build_clock_library(tmp_path), clock_path)
    origin.restart()
    return functools.partial(set_clock_offset, clock_path)


def generate_release(seed):
    return generate_files(seed, file_count=2, file_size=200_000)


def collect_garbage(cluster, *options):
    """Runs gc on the origin's clock, and returns the expired revisions. `--keep` is 14 days."""
    environment = {**os.environ, **cluster.origin.environment}
    result = cluster.run_publisher_command("gc", "--json", *options, env=environment)
    return json.loads(result.stdout)["expired_revisions"]


@pytest.mark.parametrize("restart", [False, True])
def test_gc_keeps_revisions_that_were_replaced_while_the_clock_was_set_back(
        cluster, set_origin_clock, restart):
    revisions = []
    for seed, offset_days in enumerate((0, -400, -400, 0)):
        set_origin_clock(offset_days)
        if restart:
            cluster.origin.restart()
        revisions.append(cluster.publish(generate_release(seed), "release")["revision"])
    assert collect_garbage(cluster, "--grace", "0") == []
    mount = cluster.start_mount()
    for seed, revision in enumerate(revisions):
        assert_files_match(
            mount.path / f".zenith/revisions/{revision}/release", generate_release(seed))


def test_retention_counts_from_the_replacement_of_a_revision(cluster):
    """A job may start on a revision that was published long before `--keep`."""
    cluster.start_origin()
    first, second = (cluster.publish(generate_release(seed), "release")["revision"]
                     for seed in range(2))
    add_run_time(cluster.origin, 100)
    cluster.publish(generate_release(2), "release")
    add_run_time(cluster.origin, 13)
    assert collect_garbage(cluster, "--grace", "0") == [0, first]
    mount = cluster.start_mount()
    job = run_zenith("run", mount.path, "--revision", second, "--",
                     "cat", mount.path / "release/file-0", text=False)
    assert job.stdout == generate_release(1)["file-0"]
    add_run_time(cluster.origin, 2)
    assert collect_garbage(cluster, "--grace", "0") == [second]


@pytest.mark.parametrize("option", ["--force", "--delete"])
def test_retention_counts_from_the_loss_of_a_tag(cluster, option):
    cluster.start_origin()
    tagged = cluster.publish(generate_release(0), "release", "--tag", "stable")["revision"]
    cluster.publish(generate_release(1), "release")
    add_run_time(cluster.origin, 100)
    cluster.run_publisher_command("tag", "stable", option)
    add_run_time(cluster.origin, 13)
    assert collect_garbage(cluster, "--grace", "0") == [0]
    add_run_time(cluster.origin, 2)
    assert tagged in collect_garbage(cluster, "--grace", "0")


@pytest.mark.parametrize("offsets_days", [(0, 400), (-400, 0)])
def test_clock_step_does_not_shorten_the_grace_period(cluster, set_origin_clock, offsets_days):
    set_origin_clock(offsets_days[0])
    for seed in range(2):
        cluster.publish(generate_release(seed), "release")
    manifest = load_stored_manifest(cluster.origin.directory)
    assert collect_garbage(cluster, "--keep", "0")
    set_origin_clock(offsets_days[1])
    collect_garbage(cluster)
    assert Repository(cluster.origin.directory).list_missing_objects(manifest) == []


def test_gc_keeps_a_long_lived_revision_whose_successor_is_backdated(cluster, set_origin_clock):
    cluster.publish(generate_release(0), "release")
    add_run_time(cluster.origin, 100)
    set_origin_clock(-400)
    cluster.publish(generate_release(1), "release")
    set_origin_clock(100)
    assert collect_garbage(cluster, "--grace", "0") == [0]


@pytest.mark.parametrize("correct_index", range(4))
def test_one_correct_server_clock_prevents_early_expiry(cluster, tmp_path, correct_index):
    cluster.start_origin(replica_count=3)
    clock_path = tmp_path / "clock"
    clock_path.write_bytes(bytes(8))
    environment = make_clock_environment(build_clock_library(tmp_path), clock_path)
    for index, server in enumerate([*cluster.replicas, cluster.origin]):
        if index != correct_index:
            server.environment = environment
            server.restart()
    for seed in range(2):
        cluster.publish(generate_release(seed), "release")
    set_clock_offset(clock_path, 400)
    result = cluster.run_publisher_command("gc", "--json", env={**os.environ, **environment})
    assert json.loads(result.stdout)["expired_revisions"] == []
