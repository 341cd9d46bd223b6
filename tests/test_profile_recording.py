"""The limits of `zenith profile record`, and what a profile discloses."""

import sys

import pytest

from harness import run_zenith

FILE_BYTES = 2 << 30
PAGE_BYTES = 4096


@pytest.fixture
def record_program(cluster, tmp_path):
    """Returns a function that records a Python program which has opened a large sparse file."""
    source = tmp_path / "source"
    source.mkdir()
    with open(source / "large", "wb") as file:
        file.truncate(FILE_BYTES)
    cluster.start_origin()
    cluster.publish(source, "app")
    release = cluster.start_mount().path / "app"

    def record(program):
        prelude = f"import os; os.chdir('{release}'); file = os.open('large', os.O_RDONLY)\n"
        result = run_zenith("profile", "record", "--release", release, "-o", tmp_path, "--name",
                            "job", "--", sys.executable, "-c", prelude + program)
        return (tmp_path / "job").read_text(), result.stderr

    return record


def test_profile_omits_private_names(record_program):
    profile, messages = record_program("os.read(file, 1); os.path.exists('private-analysis')")
    assert "large" in profile and "private-analysis" not in profile
    assert "warning: the job exceeds" not in messages


def test_exceeding_the_step_limit_is_reported(record_program):
    profile, messages = record_program(
        f"for index in range(251_000): os.pread(file, 1, 2 * index * {PAGE_BYTES})"
    )
    assert len(profile.splitlines()) == 1 + 250_000
    assert "the profile has only its first 250000 steps" in messages


def test_sequential_reader_keeps_read_ahead(record_program):
    profile, _ = record_program("for _ in range(256): os.read(file, 1 << 16)")
    offset, length = map(int, profile.splitlines()[-1].split()[:2])
    assert offset == 0 and 16 << 20 < length <= 17 << 20
