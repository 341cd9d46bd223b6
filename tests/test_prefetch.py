"""Access profiles, zenith prefetch, and the switch that turns speculation off."""

import json
import random
import subprocess
import sys

import pytest

from harness import run_zenith, wait_until, write_tree
from harness.cluster import sum_metric

FILE_SIZE = 1 << 20
USED_NAMES = [f"data/{index:02}" for index in (3, 29, 17, 11)]
UPSTREAM_BYTES = "zenith_proxy_upstream_bytes_total"


@pytest.fixture
def release(running_cluster, tmp_path):
    """Publishes 32 MiB at /app/1, with a program that reads four of its files."""
    generator = random.Random(1)
    files = {f"data/{index:02}": generator.randbytes(FILE_SIZE) for index in range(32)}
    files["bin/job"] = f'#!/bin/sh\ncd "${{0%/*}}/.." && cat {" ".join(USED_NAMES)} | wc -c\n'
    source = write_tree(tmp_path / "source", files)
    (source / "bin/job").chmod(0o755)
    running_cluster.publish(source, "/app/1")
    return source


def record_and_publish_profile(cluster, directory):
    mount = cluster.start_mount()
    job = mount.path / "app/1/bin/job"
    subprocess.run([job], check=True, capture_output=True)  # A warm page cache must not matter.
    result = run_zenith("profile", "record", "--", job, cwd=directory)
    assert int(result.stdout) == len(USED_NAMES) * FILE_SIZE
    assert '--path "/app/1/.zenith-profiles"' in result.stderr
    cluster.publish(directory / ".zenith-profiles", "/app/1/.zenith-profiles", "--overlay")
    return (directory / ".zenith-profiles/job").read_text()


def start_cold_site(cluster, *options):
    proxy = cluster.start_proxy()
    return proxy, cluster.start_mount(*options, proxies=[proxy])


@pytest.mark.sanitizers
def test_recorded_profile_is_replayed_when_its_program_is_read(running_cluster, release, tmp_path):
    profile = record_and_publish_profile(running_cluster, tmp_path)
    reads = [line for line in profile.splitlines()[1:] if not line.startswith("#")]
    assert list(dict.fromkeys(line.split()[3] for line in reads)) == ["bin/job", *USED_NAMES]
    assert "#lookup data\n" in profile

    proxy, mount = start_cold_site(running_cluster)
    (mount.path / "app/1/bin/job").read_bytes()
    wait_until(lambda: mount.get_status()["fetch"]["bytes"] >= len(USED_NAMES) * FILE_SIZE)
    proxy.stop()
    for name in USED_NAMES:
        assert (mount.path / "app/1" / name).read_bytes() == (release / name).read_bytes()
    assert mount.get_status()["fetch"]["bytes"] < (len(USED_NAMES) + 1) * FILE_SIZE


def test_no_prefetch_fetches_only_what_is_read(running_cluster, release, tmp_path):
    record_and_publish_profile(running_cluster, tmp_path)
    _, mount = start_cold_site(running_cluster, "--no-prefetch")
    for name in ("bin/job", "data/00", "data/01"):
        assert (mount.path / "app/1" / name).read_bytes() == (release / name).read_bytes()
    status = mount.get_status()["fetch"]
    assert status["hinted_bytes"] == 0 and status["bytes"] < 2.2 * FILE_SIZE


def test_only_executing_a_program_prefetches_its_catalogs(running_cluster, tmp_path):
    files = {f"share/{index}": str(index) for index in range(2000)}
    files["bin/job"] = "#!/bin/sh\nexit\n" + "#" * 5000
    source = write_tree(tmp_path / "source", files)
    (source / "bin/job").chmod(0o755)
    running_cluster.publish(source, "/app")
    running_cluster.publish({"file": "another job's"}, "/other")
    _, reading_mount = start_cold_site(running_cluster)
    _, executing_mount = start_cold_site(running_cluster)
    for mount in (reading_mount, executing_mount):  # The miss shows that the site is cold.
        subprocess.run(["cat", mount.path / "other/file"], check=True, start_new_session=True)
    (reading_mount.path / "app/bin/job").read_bytes()
    subprocess.run([executing_mount.path / "app/bin/job"], check=True)
    min_catalog_bytes = 32 * 2000  # One content hash per file.
    wait_until(lambda: executing_mount.get_status()["fetch"]["bytes"] > min_catalog_bytes)
    assert reading_mount.get_status()["fetch"]["bytes"] < min_catalog_bytes


def test_record_writes_no_profile_for_a_failed_job(running_cluster, release, tmp_path):
    mount = running_cluster.start_mount()
    options = ["profile", "record", "--release", mount.path / "app/1", "-o", tmp_path / "output"]
    run_zenith(*options, "--", "sh", "-c", "exit 7", expected_exit_code=7)
    assert "read no file" in run_zenith(*options, "--", "true", expected_exit_code=1).stderr
    assert "missing" in run_zenith(*options, "--", "/missing", expected_exit_code=1).stderr
    assert list((tmp_path / "output").iterdir()) == []


@pytest.mark.sanitizers
def test_prefetch_lets_a_worker_go_offline(running_cluster, release):
    proxy, mount = start_cold_site(running_cluster)
    run_zenith("prefetch", f"{mount.path}/app/1/")
    mount.stop()
    proxy.stop()
    mount.start()
    for path in (release / "data").iterdir():
        assert (mount.path / "app/1/data" / path.name).read_bytes() == path.read_bytes()


def test_prefetch_warms_only_the_proxies(running_cluster, release, tmp_path):
    record_and_publish_profile(running_cluster, tmp_path)
    proxy, mount = start_cold_site(running_cluster)
    run_zenith("prefetch", mount.path / "app/1", "--proxies-only", "--profiles")
    assert len(USED_NAMES) * FILE_SIZE <= proxy.get_metric(UPSTREAM_BYTES) < 20 * FILE_SIZE
    assert mount.get_status()["fetch"]["bytes"] < FILE_SIZE

    result = run_zenith("prefetch", running_cluster.replicas[0].url, "--path", "app/1", "--trust",
                        running_cluster.trust_key, "--proxy", proxy.url, "--json")
    assert json.loads(result.stdout)["pack_bytes"] >= 32 * FILE_SIZE
    running_cluster.replicas[0].stop()
    assert (mount.path / "app/1/data/20").read_bytes() == (release / "data/20").read_bytes()


def test_prefetch_names_the_cause_of_an_error(running_cluster, release, tmp_path):
    mount = running_cluster.start_mount(proxies=[])
    for arguments, message in [([tmp_path], "not in a Zenith mount"),
                               ([mount.path / "missing"], "No such file"),
                               ([mount.path / "app", "--profiles"], "no profile"),
                               ([mount.path / "app", "--proxies-only"], "uses no proxy"),
                               ([running_cluster.origin.url], "needs --path")]:
        assert message in run_zenith("prefetch", *arguments, expected_exit_code=1).stderr


def test_profile_holds_exactly_the_pages_that_a_mapping_touched(running_cluster, release, tmp_path):
    mount = running_cluster.start_mount()
    program = ("import mmap, sys; file = open(sys.argv[1]); "
               "mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)[500_000]")
    run_zenith("profile", "record", "--release", mount.path / "app/1", "-o", tmp_path / "output",
               "--name", "job", "--", sys.executable, "-c", program, mount.path / "app/1/data/00")
    lines = (tmp_path / "output/job").read_text().splitlines()[1:]
    assert [line for line in lines if line[0] != "#"] == [f"499712 4096 {FILE_SIZE} data/00"]


def test_each_concurrent_job_of_a_mount_is_replayed(running_cluster):
    job_count = 8
    files = {f"{job}/{index}": f"{job} {index}" for job in range(job_count) for index in range(9)}
    for job in range(job_count):
        files[f".zenith-profiles/{job}"] = "zenith-profile 1\n" + "".join(
            f"0 3 3 {job}/{index}\n" for index in range(9))
    running_cluster.publish(files, "/app")
    mount = running_cluster.start_mount()
    jobs = [subprocess.Popen(["cat", f"{mount.path}/app/{job}/0", f"{mount.path}/app/{job}/1"],
                             start_new_session=True) for job in range(job_count)]
    assert [job.wait() for job in jobs] == [0] * job_count
    wait_until(lambda: sum_metric(run_zenith("status", mount.path, "--metrics").stdout,
                                  "zenith_client_profile_replays_total") == job_count)
