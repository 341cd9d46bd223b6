"""Smoke tests of the benchmark: its workloads, its checks and its network emulation."""

import json
import os
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parent.parent
TOOL = ROOT / "build/release/zenith-bench"
SMALL_RELEASE = ("--files=6000", "--mean-file-size=1000")

needs_namespaces = pytest.mark.skipif(
    os.geteuid() != 0 or not Path("/dev/net/tun").exists(),
    reason="the benchmark needs root and /dev/net/tun")


def run_checked(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, **options).stdout


def generate_files(directory, *options):
    run_checked(TOOL, "generate", directory, *SMALL_RELEASE, *options)
    return read_files(directory)


def read_files(directory):
    return {(path.relative_to(directory), path.stat().st_mode, path.stat().st_mtime,
             path.read_bytes())
            for path in directory.rglob("*") if path.is_file() and not path.is_symlink()}


def test_tar_stream_equals_directory(tmp_path):
    expected = generate_files(tmp_path / "directory")
    archive = run_checked(TOOL, "generate", "-", *SMALL_RELEASE)
    (tmp_path / "extracted").mkdir()
    run_checked("tar", "-xp", "-C", tmp_path / "extracted", input=archive)
    assert len(expected) == 6000
    assert read_files(tmp_path / "extracted") == expected


def test_releases_mostly_repeat_and_seeds_do_not(tmp_path):
    first, second, other_seed = (
        {entry[-1] for entry in generate_files(tmp_path / name, option)}
        for name, option in (("a", "--release=1"), ("b", "--release=2"), ("c", "--seed=2")))
    assert 0.6 < len(first & second) / len(first) < 1
    assert len(first & other_seed) / len(first) < 0.01


def test_job_detects_one_changed_byte(tmp_path):
    tree, plan = tmp_path / "tree", tmp_path / "plan"
    generate_files(tree)
    plan.write_bytes(run_checked(TOOL, "plan", tree, "--files=500"))
    run_checked(TOOL, "job", tree, plan)
    changed = tree / plan.read_text().splitlines()[-1].split()[2]
    content = changed.read_bytes()
    changed.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    result = subprocess.run([TOOL, "job", tree, plan], capture_output=True, text=True)
    assert result.returncode == 1
    assert str(changed) in result.stderr


@needs_namespaces
def test_start_measures_every_state_and_cleans_up(tmp_path):
    run_checked(ROOT / "bench/run", "start", "--files=300", "--workers=2", "--wan-rtt-ms=5",
                "--work-directory", tmp_path, "--json", tmp_path / "results")
    records = {(record["system"], record["state"]): record
               for record in map(json.loads, (tmp_path / "results").read_text().splitlines())}
    assert len(records) == 6
    assert all(record["failed_jobs"] == 0 for record in records.values())
    cold = records["zenith", "cold-proxy"]
    assert cold["wan_bytes"] > 100_000 and cold["lan_bytes"] > 200_000
    assert cold["lan_requests"] > 0 and cold["wan_distinct_objects"] > 0
    assert not list((tmp_path / "runs").iterdir())


@needs_namespaces
def test_verify_accepts_a_generated_tree(tmp_path):
    output = run_checked(ROOT / "bench/run", "verify", "--job=synthetic", "--files=2000",
                         "--workers=3", "--wan-rtt-ms=5", "--work-directory", tmp_path, text=True)
    assert output.count("ok: ") == 7


@needs_namespaces
def test_storm_roles_report_every_worker_and_its_bound(tmp_path):
    script = """ip link set lo up
        "$0" storm-proxy 127.0.0.1 --listen 127.0.0.1:3128 "$@" &
        "$0" storm-worker 127.0.0.1 --machine-index 0 "$@" &
        "$0" storm-worker 127.0.0.1 --machine-index 1 "$@" &
        "$0" storm-origin --listen 127.0.0.1 --workers 2 --proxies 1 --files 100 --window 0 \\
            --publish-delay 2 --measure-bounds --omit-variant 0 --output storm.json "$@" && wait"""
    run_checked("unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", script,
                ROOT / "bench/run", "--name=test", "--work-directory", tmp_path, cwd=tmp_path)
    storm = json.loads((tmp_path / "storm.json").read_text())
    assert [worker["error"] for worker in storm["workers"]] == ["", ""]
    assert all(worker["variant"] > 0 and worker["metrics"] for worker in storm["workers"])
    assert storm["proxies"][0]["metrics"]["proxy_upstream_bytes"] > 100_000
    assert len(storm["bounds"]) == 2
    assert all(bound["local_s"] * bound["download_bytes_per_s"] > 0 for bound in storm["bounds"])


@needs_namespaces
def test_a_storm_machine_outlasts_the_barriers_that_wait_for_a_missing_one():
    script = """if True:
        import argparse, subprocess, threading
        from zenith_bench.storm import coordination
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        coordination.POLL_TIMEOUT_S = 0.5
        coordinator = coordination.Coordinator("127.0.0.1", "test", timeout_s=3)
        def run_barriers():
            for name in ("workers-ready", "schedule"):
                coordinator.run_barrier(name, 2)
        threading.Thread(target=run_barriers).start()
        arguments = argparse.Namespace(origin_host="127.0.0.1", name="test", barrier_timeout=3)
        assert "0" in coordination.CoordinatorClient(arguments, "0").wait_for_document("schedule")
    """
    run_checked("unshare", "--net", "/usr/bin/python3", "-c", script, cwd=ROOT / "bench")


@needs_namespaces
def test_a_straggler_does_not_hold_a_barrier_until_its_timeout():
    script = """if True:
        import argparse, subprocess, threading
        from zenith_bench.storm import coordination
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        coordinator = coordination.Coordinator("127.0.0.1", "test", timeout_s=86400)
        threading.Thread(target=coordinator.run_barrier, args=("bounds", 2, 0.1)).start()
        arguments = argparse.Namespace(origin_host="127.0.0.1", name="test", barrier_timeout=86400)
        assert "0" in coordination.CoordinatorClient(arguments, "0").wait_for_document("bounds")
    """
    run_checked("unshare", "--net", "/usr/bin/python3", "-c", script, cwd=ROOT / "bench")


@needs_namespaces
def test_week_measures_each_day_and_a_clean_history(tmp_path):
    output = run_checked(ROOT / "bench/run", "week", "--days=2", "--publishes-per-day=2",
                         "--jobs-per-publish=2", "--noise=0.25", "--files=100", "--tree-files=600",
                         "--wan-rtt-ms=5", "--work-directory", tmp_path,
                         "--json", tmp_path / "results", text=True)
    records = list(map(json.loads, (tmp_path / "results").read_text().splitlines()))
    jobs = {day: [(record["job"], record["worker"]) for record in records
                  if record["day"] == day and "job" in record] for day in ("1", "2", "clean")}
    assert len(jobs["1"]) == 4 and jobs["2"] == jobs["clean"]
    assert all(record["lan_bytes"] > 0 for record in records if record.get("worker") == "cold")
    assert [record["day"] for record in records if record.get("origin_bytes")] == list(jobs)
    assert output.count("2 / clean") == 2
