"""Installing, replacing or removing the package leaves a worker's schedulers and mounts working."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.processes import PROJECT_ROOT

CONFIGURE = "/usr/libexec/zenith/configure-schedulers"
PINNING_STARTER = "/usr/libexec/zenith/htcondor-starter"
DEFAULT_STARTER = "/usr/sbin/condor_starter"
LIST_REFERENCES = "grep -rlE '/usr/lib(exec)?/zenith/' /etc/slurm /etc/condor || true"
SHARE_SLURM_DIRECTORY = "mkdir -p slurm; mount --bind slurm /etc/slurm"
OLD_RPM_SPECIFICATION = """
Name: zenith
Version: 0.1.0
Release: 1
Summary: A release without the integration of schedulers
License: Apache-2.0
%description
%files
"""
OLD_DEBIAN_CONTROL = """\
Package: zenith
Version: 0.1.0
Architecture: all
Maintainer: test
Description: A release without the integration of schedulers
"""


def test_only_a_node_with_the_package_requires_the_slurm_plugin(start_worker_node):
    node = start_worker_node()
    (node.shared_directory / "slurm.conf").write_text("ClusterName=test\nSlurmctldHost=localhost\n")
    node.run("cp slurm.conf /etc/slurm/; sbatch --help")  # This loads the plugin stack.
    node.run("mount -t tmpfs tmpfs /usr/lib/zenith; sbatch --help; umount /usr/lib/zenith")
    script = "mount --bind /dev/null /usr/lib/zenith/zenith-slurm.so; sbatch --help"
    assert "zenith-slurm.so" in node.run(script, expected_exit_code=1)


def test_removal_on_one_node_keeps_a_shared_slurm_configuration(start_worker_node):
    node = start_worker_node()
    node.run(f"{SHARE_SLURM_DIRECTORY}; touch slurm/plugstack.conf; {CONFIGURE} enable")
    node.run(f"{CONFIGURE} disable; grep zenith.conf slurm/plugstack.conf")
    assert node.run(LIST_REFERENCES) == "/etc/slurm/plugstack.conf.d/zenith.conf"


def test_read_only_slurm_configuration_does_not_fail_the_installation(start_worker_node):
    node = start_worker_node()
    node.run(f"{CONFIGURE} disable; {SHARE_SLURM_DIRECTORY}; mount -o remount,bind,ro /etc/slurm")
    assert "Slurm pins no job" in node.run(f"{CONFIGURE} enable")
    assert node.run(LIST_REFERENCES) == "/etc/condor/config.d/99-zenith.conf"


def test_only_a_node_with_the_package_uses_its_htcondor_starter(htcondor_root, start_worker_node):
    node, other_node = (start_worker_node(htcondor_root / "usr") for _ in range(2))
    node.run(f"cp -r /etc/condor .; cp {htcondor_root}/etc/condor/condor_config condor")
    query = "CONDOR_IDS=1.1 condor_config_val -subsystem STARTD STARTER"
    for sharing_node in (node, other_node):
        assert sharing_node.run(f"mount --bind condor /etc/condor; {query}") == PINNING_STARTER
    assert node.run(f"{CONFIGURE} disable; {query}") == DEFAULT_STARTER
    assert other_node.run(query) == PINNING_STARTER
    assert other_node.run(f"mount -t tmpfs tmpfs /usr/libexec/zenith; {query}") == DEFAULT_STARTER
    node.run("mount -o remount,bind,ro /etc/condor")
    assert node.run(f"{CONFIGURE} enable; {query}") == PINNING_STARTER
    assert node.run(f"{CONFIGURE} disable; {query}") == DEFAULT_STARTER


def test_read_only_htcondor_configuration_does_not_fail_the_installation(start_worker_node):
    node = start_worker_node()
    node.run("mount -t tmpfs -o ro tmpfs /etc/condor")
    assert "HTCondor pins no job" in node.run(f"{CONFIGURE} enable")


def test_upgrade_reloads_each_mount_of_root_once_and_no_other(start_worker_node):
    node = start_worker_node()
    node.mount_repository("'/mnt/other sw'")
    shutil.copy(node.cluster.trust_key, node.shared_directory / "root.pub")
    shutil.copy(PROJECT_ROOT / "packaging/hooks/postinst", node.shared_directory)
    output = node.run(f"""
        mkdir /mnt/bound; mount --bind /mnt/sw /mnt/bound
        echo user_allow_other >>/etc/fuse.conf
        chmod 644 root.pub; install -d -o batch /mnt/user /mnt/cache
        $AS_USER zenith mount {node.cluster.origin.url} /mnt/user --allow-other --trust root.pub \
            --cache /mnt/cache >mount.log 2>&1
        sh postinst configure >postinst.log 2>&1
        for path in /mnt/sw '/mnt/other sw' /mnt/user; do
            zenith status "$path" | sed -n 's/^restart count://p'
        done
    """)
    assert output == "1 1 0"


@pytest.mark.skipif("ZENITH_PACKAGE_DIRECTORY" not in os.environ, reason="needs the packages")
@pytest.mark.parametrize("suffix, install", [
    ("deb", "dpkg --admindir /run/dpkg --log /dev/null --force-depends --install"),
    ("rpm", "rpm --dbpath /run/rpm --upgrade --force --nodeps"),
])
def test_downgrade_removes_the_configuration_that_a_reinstallation_keeps(
    start_worker_node, suffix, install
):
    node = start_worker_node()
    directory = node.shared_directory
    (package,) = Path(os.environ["ZENITH_PACKAGE_DIRECTORY"]).glob(f"*.{suffix}")
    shutil.copy(package, directory / f"new.{suffix}")
    (directory / "old.spec").write_text(OLD_RPM_SPECIFICATION)
    (directory / "old/DEBIAN").mkdir(parents=True)
    (directory / "old/DEBIAN/control").write_text(OLD_DEBIAN_CONTROL)
    build = {
        "deb": "dpkg-deb --build old",
        "rpm": 'rpmbuild -bb -D "_topdir $PWD/build" old.spec && cp build/RPMS/*/*.rpm old.rpm',
    }
    subprocess.check_output(build[suffix], shell=True, cwd=directory)
    node.run(f"""
        {CONFIGURE} disable
        mkdir /run/usr /run/usr-work /run/dpkg
        mount -t overlay -o lowerdir=/usr,upperdir=/run/usr,workdir=/run/usr-work overlay /usr
    """)
    for _ in range(2):
        node.run(f"{install} new.{suffix}")
        assert len(node.run(LIST_REFERENCES).split()) == 2
    node.run(f"{install} old.{suffix}; test ! -e {CONFIGURE}")
    assert node.run(LIST_REFERENCES) == ""
    assert node.run("cat /mnt/sw/app/file") == "one"
