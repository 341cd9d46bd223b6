"""Helpers for the scenarios of exports, `zenith exec` and Apptainer. The working directory must be
the project's root."""
import os
import shutil
import subprocess
import sys

from cluster_harness import ZENITH, read_text, run_setup_change, run_zenith, wait_until

IS_CONTROL = sys.argv[1:2] == ["control"]
APPTAINER_DIRECTORY = os.path.abspath("build/apptainer")
USER_ID = 65534


def start_cluster(cluster, replica_count=1, lifetime="60s"):
    """Start the servers, and move the default cache and the second record into the temporary
    directory."""
    for variable, name in (("TMPDIR", "scratch"), ("XDG_STATE_HOME", "state")):
        (cluster.root / name).mkdir()
        (cluster.root / name).chmod(0o1777)
        os.environ[variable] = str(cluster.root / name)
    cluster.start_servers(replica_count, lifetime)
    cluster.url = cluster.replicas[0].url
    cluster.trust = ["--trust", cluster.keys / "root.pub"]


def require_change(cluster, command, *arguments):
    """Run a command of a publisher at the origin, which must succeed."""
    return run_setup_change(command, cluster.origin.url, *arguments, *cluster.publisher_key)


def run_export(cluster, export_format, output, *arguments, url=None):
    return run_zenith(
        "export",
        url or cluster.url,
        *arguments,
        *cluster.trust,
        "--format",
        export_format,
        "--output",
        output,
    )


def require_export(cluster, export_format, output, *arguments, url=None):
    result = run_export(cluster, export_format, output, *arguments, url=url)
    assert result.returncode == 0, f"zenith export exited with {result.returncode}: {result.stderr}"
    return result


class StoreMount:
    """A foreground mount of a store, with the default cache unless options has --cache."""

    def __init__(self, cluster, name, store, options=()):
        self.path, self.process = cluster.root / name, None
        self.command = [
            ZENITH,
            "mount",
            f"file://{store}",
            self.path,
            *cluster.trust,
            "--foreground",
            *options,
        ]
        self.path.mkdir(exist_ok=True)
        cluster.nodes.append(self)

    def start(self, is_required=True):
        with open(f"{self.path}.log", "a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)
        wait_until(lambda: self.process.poll() is not None or self.get_revision() >= 0, 30)
        assert self.get_revision() >= 0 or not is_required, self.read_log()
        return self

    def stop(self):
        if self.process:
            subprocess.run(["umount", "--force", "--lazy", self.path], capture_output=True)
            if not wait_until(lambda: self.process.poll() is not None, 5):
                self.process.kill()

    def read_log(self):
        return read_text(f"{self.path}.log")[-2000:]

    def get_revision(self):
        text = read_text(self.path / ".zenith/revision").strip()
        return int(text) if text.isdigit() else -1


def prepare_user(cluster):
    """Give the user nobody the programs, a home directory and, in private mount namespaces, a FUSE
    device and a /var/tmp."""
    if (cluster.root / "home").exists():
        return
    for name in ("home", "apptainer", "devices", "var-tmp"):
        (cluster.root / name).mkdir()
    (cluster.root / "var-tmp").chmod(0o1777)
    os.chown(cluster.root / "home", USER_ID, USER_ID)
    (cluster.root / "zenith").touch()
    shutil.copy(cluster.keys / "root.pub", cluster.root / "root.pub")
    subprocess.run(
        [
            "sh",
            "-ec",
            """
        mount --bind "$1" zenith
        [ ! -d "$2" ] || mount --bind "$2" apptainer
        mount -t tmpfs tmpfs devices; mknod -m 666 devices/fuse c 10 229
        mount --bind devices/fuse /dev/fuse
        """,
            "sh",
            ZENITH,
            APPTAINER_DIRECTORY,
        ],
        cwd=cluster.root,
        check=True,
    )
    cluster.nodes.append(
        MountCleaner(cluster.root / name for name in ("zenith", "apptainer", "devices"))
    )
    cluster.user_zenith, cluster.user_trust = cluster.root / "zenith", [
        "--trust",
        cluster.root / "root.pub",
    ]
    # The shell keeps the namespace alive, because a relocated Apptainer needs the path of its
    # program.
    cluster.as_user = [
        "unshare",
        "--mount",
        "sh",
        "-ec",
        'mount --bind "$0" /var/tmp; "$@"; exit',
        cluster.root / "var-tmp",
        "setpriv",
        f"--reuid={USER_ID}",
        f"--regid={USER_ID}",
        "--clear-groups",
        "--no-new-privs",
        "env",
        f"HOME={cluster.root}/home",
        f"XDG_STATE_HOME={cluster.root}/home/state",
    ]
    for name in ("dev", "etc", "proc", "sys", "usr", "sw", "tmp", "var/tmp"):
        (cluster.root / "image" / name).mkdir(parents=True)
    for name in ("bin", "lib", "lib64"):
        (cluster.root / "image" / name).symlink_to(f"usr/{name}")


class MountCleaner:
    """Detaches paths before the cluster removes its directory."""

    def __init__(self, paths):
        self.paths = list(paths)

    def stop(self):
        for path in self.paths:
            subprocess.run(["umount", "--lazy", "--no-canonicalize", path], capture_output=True)
