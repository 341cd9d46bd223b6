"""zenith run --report, and the scheduler's job ID in the log."""

import os
import re
import signal
import subprocess

import pytest

from harness import run_zenith, wait_until
from harness.processes import TIMEOUT_SECONDS, ZENITH_BINARY

WAIT_METRIC = "zenith_mount_job_wait_seconds_total"


@pytest.fixture
def mount(cluster):
    cluster.start_origin()
    cluster.publish({"file": "own"}, "app")
    cluster.publish({"file": "foreign"}, "other")
    return cluster.start_mount("--no-prefetch")


def start_job(mount, script, *options, **popen_options):
    """Returns once the job runs. It reads one line before it continues with `script`."""
    command = [ZENITH_BINARY, "run", mount.path, *options, "--", "sh", "-c",
               f"cd {mount.path}; ls -R >/dev/null; echo started; read line; {script}"]
    job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                           **popen_options)
    assert job.stdout.readline() == "started\n"
    return job


@pytest.mark.sanitizers
def test_report_has_only_the_waits_of_the_job_and_its_descendants(mount, tmp_path):
    report = tmp_path / "report"
    with start_job(mount, "setsid --wait cat app/file; exit 3", "--report", report) as job:
        assert (mount.path / "other/file").read_text() == "foreign"
        assert job.communicate("\n", timeout=TIMEOUT_SECONDS)[0] == "own"
    text = report.read_text()
    assert job.returncode == 3 and "ended with exit code 3" in text
    assert f'"{mount.path}", revision 2:' in text and "/other/file" not in text
    assert "a revision or tag" not in text
    assert re.search(r's  file content\n.*s  "/app/file"\n', text, re.S)


def test_report_is_written_after_a_signal_or_a_reload(mount, tmp_path):
    with start_job(mount, "true", "--report", tmp_path / "report") as job:
        run_zenith("reload", mount.path)
        job.send_signal(signal.SIGTERM)
        assert job.wait(TIMEOUT_SECONDS) == -signal.SIGTERM
    text = (tmp_path / "report").read_text()
    assert "ended with signal 15" in text and "its daemon was replaced" in text


def test_bad_report_path_starts_no_job(mount, tmp_path):
    result = run_zenith("run", mount.path, "--report", tmp_path / "absent/report", "--", "touch",
                        tmp_path / "started", expected_exit_code=1)
    assert "absent/report" in result.stderr and not (tmp_path / "started").exists()
    run_zenith("run", mount.path, "--report", tmp_path / "report", "--", "/absent",
               expected_exit_code=127)
    result = run_zenith("run", mount.path, "--report=/dev/full", "--", "true")
    assert "cannot write" in result.stderr


def test_slow_job_line_has_the_scheduler_s_job_id(cluster, mount, tmp_path):
    (tmp_path / "job.ad").write_text('ClusterId = 41\nCmd = "a b"\nProcId = 7\n')
    environment = {"PATH": os.environ["PATH"], "_CONDOR_JOB_AD": str(tmp_path / "job.ad")}
    with start_job(mount, "cat app/file", env=environment, start_new_session=True) as job:
        first_seconds = mount.get_metric(WAIT_METRIC)
        cluster.origin.send_signal(signal.SIGSTOP)
        job.stdin.close()
        # Only this process's own requests for the metric can count besides the job's.
        wait_until(lambda: mount.get_metric(WAIT_METRIC) > first_seconds + 5)
        cluster.origin.send_signal(signal.SIGCONT)
    wait_until(lambda: 'failed requests; job ID "41.7"\n' in mount.read_log())
