"""The Debian package, the RPM and the tarball. scripts/test-packages builds them and runs this."""

import os
import re
import subprocess
from pathlib import Path

import pytest

MAX_GLIBC_VERSION = (2, 28)
GLIBC_LIBRARY = r"(ld-linux-x86-64|lib(c|dl|m|pthread|resolv|rt))\.so\.\d"

pytestmark = pytest.mark.skipif(
    "ZENITH_PACKAGE_DIRECTORY" not in os.environ, reason="run by scripts/test-packages"
)


def find_package(suffix):
    (path,) = Path(os.environ["ZENITH_PACKAGE_DIRECTORY"]).resolve().glob(f"*.{suffix}")
    return path


def read_output(*command):
    return subprocess.check_output(command, text=True)


def get_newest_glibc_version(text):
    versions = re.findall(r"GLIBC_(\d+)\.(\d+)", text)
    return max((tuple(map(int, version)) for version in versions), default=(0, 0))


def extract_programs(suffix, command, directory):
    """Returns the paths of the package's ELF files, by their installed path."""
    directory /= suffix
    directory.mkdir()
    subprocess.check_call(["sh", "-c", command, find_package(suffix)], cwd=directory)
    files = (path for path in directory.rglob("*") if path.is_file())
    return {str(f.relative_to(directory)): f for f in files if f.read_bytes()[:4] == b"\x7fELF"}


@pytest.fixture
def programs(tmp_path):
    return extract_programs("tar.gz", 'tar -xf "$0" --strip-components 1', tmp_path)


def test_programs_need_only_an_old_glibc(programs):
    assert "usr/bin/zenith" in programs
    for name, path in programs.items():
        text = read_output("readelf", "--dynamic", "--version-info", path)
        assert get_newest_glibc_version(text) <= MAX_GLIBC_VERSION, name
        assert not re.search(r"GLIBC_[A-Z]|\(R(UN)?PATH\)", text), name
        for library in re.findall(r"Shared library: \[(.*)\]", text):
            assert re.fullmatch(GLIBC_LIBRARY, library), name
        # The link of a plugin succeeds even if glibc lacks a function, which then has no version.
        for symbol in re.findall(r" U (\w+)$", read_output("nm", "--dynamic", path), re.MULTILINE):
            assert symbol.startswith(("slurm_", "spank_")), name


@pytest.mark.parametrize(
    "suffix, command", [("deb", 'dpkg-deb -x "$0" .'), ("rpm", 'rpm2archive - <"$0" | tar -xz')]
)
def test_package_holds_the_programs_of_the_tarball(programs, tmp_path, suffix, command):
    packaged = extract_programs(suffix, command, tmp_path)
    assert packaged.keys() == programs.keys()
    for name, path in programs.items():
        assert packaged[name].stat().st_mode == path.stat().st_mode, name
        subprocess.check_call(["cmp", packaged[name], path])


def test_packages_declare_no_newer_library():
    requirements = read_output("rpm", "--query", "--package", "--requires", find_package("rpm"))
    assert (2, 0) < get_newest_glibc_version(requirements) <= MAX_GLIBC_VERSION
    assert all(re.match(GLIBC_LIBRARY, word) for word in requirements.split() if ".so" in word)
    dependencies = read_output("dpkg-deb", "--field", find_package("deb"), "Depends")
    assert re.findall(r"lib[^,\n]*", dependencies) == ["libc6 (>= 2.28)"]


def test_tested_program_runs_on_the_old_glibc(cluster):
    assert "/libc-2.28.so" in Path(f"/proc/{cluster.start_origin().process.pid}/maps").read_text()
