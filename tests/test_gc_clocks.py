"""zenith gc expires a revision once the origin has run for --keep since its replacement."""

import json
import os
import struct

import pytest

from harness import ZENITH_BINARY, wait_until
from harness.repositories import destroy_disk
from harness.run_time import add_run_time, read_head_age_ms
from history.nodes import build_clock_library, make_clock_environment

DAY_S = 86_400


def start_with_two_revisions(cluster, replica_count=0):
    cluster.start_origin(replica_count=replica_count)
    for content in ("old", "new"):
        cluster.publish({"file": content}, "app")
    return cluster.origin


def collect_garbage(cluster, *options, **run_options):
    """Returns the expired revisions. `--keep` is 14 days."""
    result = cluster.run_publisher_command("gc", "--json", *options, **run_options)
    return json.loads(result.stdout)["expired_revisions"]


@pytest.mark.parametrize("replica_count, offset_days", [(0, 20), (1, 400), (1, -400)])
def test_wall_clocks_do_not_affect_expiry(cluster, tmp_path, replica_count, offset_days):
    origin = start_with_two_revisions(cluster, replica_count)
    (tmp_path / "clock").write_bytes(struct.pack("q", offset_days * DAY_S))
    environment = make_clock_environment(build_clock_library(tmp_path), tmp_path / "clock")
    for server in (*cluster.replicas, origin):
        server.environment = environment
        server.restart()
    environment = {**os.environ, **environment}
    assert collect_garbage(cluster, env=environment) == []
    for day_count, expected_revisions in ((13, []), (1, [0, 1])):
        add_run_time(origin, day_count)
        assert collect_garbage(cluster, env=environment) == expected_revisions


def test_zero_retention_period_needs_no_run_time(cluster):
    start_with_two_revisions(cluster).kill()
    cluster.origin.start()
    assert collect_garbage(cluster, "--keep=0") == [0, 1]


def test_run_time_advances_without_commits_and_survives_a_restart(cluster):
    origin = start_with_two_revisions(cluster)
    wait_until(lambda: collect_garbage(cluster, "--keep=1s", "--dry-run") == [0, 1])
    origin.restart()
    origin.stop()
    assert read_head_age_ms(origin) >= 1000


def test_corrupt_record_adds_no_run_time(cluster):
    origin = start_with_two_revisions(cluster)
    origin.stop()
    path = origin.directory / "state/head-age"
    path.write_text(path.read_text().replace(" ", " 9999999999", 1))
    origin.start()
    assert collect_garbage(cluster) == []


def test_record_of_an_earlier_manifest_is_not_counted_twice(cluster):
    origin = start_with_two_revisions(cluster)
    add_run_time(origin, 20)
    cluster.publish({"file": "newest"}, "app")
    origin.kill()
    origin.start()
    assert collect_garbage(cluster) == [0, 1]


def test_run_time_up_to_the_last_commit_survives_the_loss_of_the_disk(cluster):
    origin = start_with_two_revisions(cluster, replica_count=1)
    add_run_time(origin, 20)
    cluster.publish({"file": "newest"}, "app")
    destroy_disk(origin)
    origin.start()
    assert collect_garbage(cluster) == [0, 1]


@pytest.mark.parametrize("old_binary", ["0.4.0"], indirect=True)
def test_first_expiry_after_an_upgrade_waits_a_whole_period(cluster, old_binary):
    origin = start_with_two_revisions(cluster)
    add_run_time(origin, 13)
    origin.binary = old_binary
    origin.restart()
    cluster.publish({"file": "newest"}, "app")
    assert "no revision expires" in cluster.run_publisher_command("gc", "--keep=1ms").stderr
    assert collect_garbage(cluster, "--keep=0", "--dry-run") == [0, 1, 2]
    origin.binary = ZENITH_BINARY
    origin.restart()
    for day_count, expected_revisions in ((13, []), (1, [0, 1, 2])):
        add_run_time(origin, day_count)
        assert collect_garbage(cluster) == expected_revisions
