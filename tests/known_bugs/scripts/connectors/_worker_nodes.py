"""Workers with the installed package, each in its own mount and PID namespaces, and a Slurm cluster
on them. The working directory must be the project's root. $ZENITH_BUILD_DIRECTORY (default
build/release) holds the launcher and the Slurm plugin."""
import os
import shutil
import subprocess
import sys
from pathlib import Path

from cluster_harness import ZENITH, wait_until

IS_CONTROL = sys.argv[1:2] == ["control"]
AS_USER = "setpriv --reuid batch --regid batch --init-groups"
INIT_SCRIPT = """
# This namespace's private copies of the host's mounts.
while grep -q ' - fuse.zenith ' /proc/self/mountinfo; do
  umount --all --lazy --no-canonicalize --types fuse.zenith || true
done
mount -t tmpfs -o mode=755 tmpfs /run
mkdir /run/etc /run/etc-work /run/lock /run/package
mount -t tmpfs -o mode=755 tmpfs /run/package
cp -a "$1"/. /run/package/
mount -t overlay -o lowerdir=/run/package:/usr overlay /usr
mount -t overlay -o lowerdir=/etc,upperdir=/run/etc,workdir=/run/etc-work overlay /etc
mount -t tmpfs tmpfs /dev/shm
mount -t tmpfs -o mode=755 tmpfs /mnt
mknod -m 666 /mnt/fuse c 10 229
mount --bind /mnt/fuse /dev/fuse
mkdir /mnt/shared
mount --bind "$2" /mnt/shared
mount --make-rshared /
hostname localhost
echo 127.0.0.1 localhost >/etc/hosts
echo batch:x:4100:4100::/mnt/shared:/bin/sh >>/etc/passwd
echo batch:x:4100: >>/etc/group
: >/etc/fstab
mkdir -p /etc/slurm
/usr/libexec/zenith/configure-schedulers enable
echo ready
cat
"""
SLURM_CONFIGURATION = """
ClusterName=test
SlurmctldHost=localhost
SlurmUser=root
AuthInfo=socket=/run/munge.socket
StateSaveLocation=/run/slurmctld
SlurmdSpoolDir=/run/slurmd
SlurmctldLogFile=/mnt/shared/slurmctld.log
SlurmdLogFile=/mnt/shared/%n.log
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,bf_interval=1
MessageTimeout=60
PartitionName=all Nodes=ALL Default=YES
"""


def copy_package(cluster):
    """Return a directory with the files that the package installs in /usr."""
    package = cluster.root / "package"
    if package.exists():
        return package
    build = Path(os.environ.get("ZENITH_BUILD_DIRECTORY", "build/release"))
    files = {
        "bin/zenith": ZENITH,
        "libexec/zenith/zenith-launcher": build / "zenith-launcher",
        "lib/zenith/zenith-slurm.so": build / "zenith-slurm.so",
        "sbin/mount.zenith": "packaging/mount.zenith",
        **{f"libexec/zenith/{path.name}": path for path in Path("packaging/schedulers").iterdir()},
    }
    for name, source in files.items():
        (package / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(source, package / name)
        (package / name).chmod(0o4755 if name.endswith("launcher") else 0o755)
    (package / "lib/zenith/plugstack.conf").write_text(
        "required /usr/lib/zenith/zenith-slurm.so /usr/bin/zenith\n"
    )
    return package


class Node:
    """One machine. /mnt/shared is common to all nodes, and is the working directory of their
    scripts."""

    def __init__(self, cluster):
        self.cluster, self.shared_directory = cluster, cluster.root / "shared"
        if not self.shared_directory.exists():
            self.shared_directory.mkdir()
            self.shared_directory.chmod(0o777)
            shutil.copyfile(cluster.keys / "root.pub", self.shared_directory / "root.pub")
        self.process = subprocess.Popen(
            [
                "unshare",
                "--mount",
                "--pid",
                "--uts",
                "--ipc",
                "--mount-proc",
                "--kill-child",
                "sh",
                "-ec",
                INIT_SCRIPT,
                "init",
                copy_package(cluster),
                self.shared_directory,
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        assert self.process.stdout.readline() == "ready\n", "the node did not start"
        self.command_prefix = [
            "nsenter",
            f"--target={self.process.pid}",
            "--mount",
            "--uts",
            "--ipc",
            f"--pid=/proc/{self.process.pid}/ns/pid_for_children",
            "env",
            "-i",
            "--chdir=/mnt/shared",
            "PATH=/usr/sbin:/usr/bin",
            f"AS_USER={AS_USER}",
        ]
        cluster.nodes.append(self)

    def start_script(self, script):
        return subprocess.Popen(
            [*self.command_prefix, "bash", "-ec", script],
            text=True,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )

    def run_script(self, script, is_required=True, timeout=90):
        """Run script as root, and return its standard output and error."""
        process = self.start_script(script)
        output = process.communicate(timeout=timeout)[0].strip()
        assert (
            process.returncode == 0 or not is_required
        ), f"{script!r} exited with {process.returncode}: {output}"
        return output

    def wait_for_revision(self, revision, path="/mnt/sw"):
        assert wait_until(
            lambda: self.run_script(f"cat {path}/.zenith/revision") == str(revision), 40
        ), f"{path} did not reach revision {revision}"

    def write_job(self, name, body):
        """Create a program in /mnt/shared. In it, `wait_at NAME` blocks until resume_job(NAME)."""
        path = self.shared_directory / name
        path.write_text(
            "#!/bin/sh\nwait_at() {\n  touch /mnt/shared/$1.waiting\n"
            f"  until [ -e /mnt/shared/$1.resumed ]; do sleep 0.05; done\n}}\n{body}\n"
        )
        path.chmod(0o755)

    def resume_job(self, barrier_name):
        (self.shared_directory / f"{barrier_name}.resumed").touch()

    def stop(self):
        self.process.kill()
        self.process.wait()


def start_slurm(cluster, worker_names=("first", "second"), settings="", node_settings=""):
    """Return a login node and the workers. None has a Zenith mount yet."""
    assert all(
        shutil.which(name) for name in ("slurmctld", "slurmd", "munged")
    ), "Slurm or munge is not installed"
    # For getaddrinfo with AI_ADDRCONFIG.
    subprocess.run("ip address add 127.0.0.2/8 dev lo".split(), check=True)
    login = Node(cluster)
    (login.shared_directory / "slurm.conf").write_text(
        "".join(
            f"NodeName={name} NodeAddr=127.0.0.1 Port={7001 + index} RealMemory=1000"
            f" {node_settings}\n"
            for index, name in enumerate(worker_names)
        )
        + SLURM_CONFIGURATION
        + settings
    )
    login.run_script("mungekey --create --keyfile munge.key")
    daemons = {login: "slurmctld", **{Node(cluster): f"slurmd -N {name}" for name in worker_names}}
    for node, daemon in daemons.items():
        node.run_script(
            f"""
            cp *.conf /etc/slurm/
            echo BasePath=/run/containers >/etc/slurm/job_container.conf
            mkdir -p {' '.join('/run/containers/' + name for name in worker_names)}
            munged --force --key-file $PWD/munge.key --socket /run/munge.socket \
                --pid-file /run/munge.pid \
                --log-file /run/munge.log --seed-file /run/munge.seed
            {daemon}"""
        )
    assert wait_until(
        lambda: login.run_script("sinfo --noheader --format '%D %t'", is_required=False)
        == f"{len(worker_names)} idle",
        60,
    ), "the Slurm nodes did not become idle"
    return tuple(daemons)
