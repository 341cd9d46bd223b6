"""zenith-csi, called through its socket as the kubelet does."""

import os
import shutil
import signal
import subprocess

import pytest

from harness import run_zenith, wait_until
from harness.csi import Plugin
from harness.processes import PROJECT_ROOT, TIMEOUT_SECONDS

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root for bind mounts")


@pytest.fixture
def plugin(cluster, tmp_path):
    cluster.start_origin()
    cluster.publish({"file": "one"}, "app", "--tag=stable")
    cluster.publish({"file": "two"}, "app")
    cluster.start_mount("--no-live-tree")
    (tmp_path / "pod").mkdir()
    started = Plugin(tmp_path / "pod", cluster.directory)
    yield started
    started.stop()
    for path in started.directory.iterdir():
        subprocess.run(["umount", "--lazy", "--no-canonicalize", path], capture_output=True)


def test_volumes_keep_their_revisions_across_a_publish_and_restarts(cluster, plugin):
    mount = cluster.mounts[0]
    volumes = {"newest": {}, "tagged": {"tag": "stable"}, "numbered": {"revision": "1"}}
    for name, attributes in volumes.items():
        assert plugin.publish(name, **attributes) == "OK"
    cluster.publish({"file": "three"}, "app", "--tag=stable", "--move-tag")
    wait_until(lambda: mount.get_status()["job_revision"] == 3)
    plugin.stop(signal.SIGKILL)
    run_zenith("reload", mount.path)
    assert [*map(plugin.read_file, volumes)] == ["two", "one", "one"]
    plugin.start()
    for name, attributes in (volumes | {"later": {}}).items():
        assert plugin.publish(name, **attributes) == "OK"
    assert [*map(plugin.read_file, [*volumes, "later"])] == ["two", "one", "one", "three"]
    assert plugin.publish("numbered", revision="2").startswith("ALREADY_EXISTS")
    assert os.statvfs(plugin.directory / "later").f_flag & os.ST_RDONLY


def test_set_id_program_gains_nothing_after_a_runtime_has_cleared_nosuid(cluster, plugin, tmp_path):
    mount = cluster.mounts[0]
    (tmp_path / "source").mkdir()
    for name in ("cached", "later"):
        os.chmod(shutil.copy("/usr/bin/id", tmp_path / "source" / name), 0o6755)
    cluster.publish(tmp_path / "source", "bin")
    wait_until(lambda: mount.get_status()["job_revision"] == 3)
    assert (mount.path / ".zenith/revisions/3/bin/cached").stat().st_mode == 0o106755
    assert plugin.publish("volume") == "OK"

    def run_as_user(name):
        script = f"""
            mount --rbind {plugin.directory}/volume /mnt; mount -o remount,bind,ro,suid /mnt
            exec setpriv --reuid 4100 --regid 4100 --clear-groups /mnt/bin/{name}
        """
        return subprocess.check_output(["unshare", "--mount", "sh", "-ec", script], text=True)

    assert run_as_user("cached") == "uid=4100 gid=4100 groups=4100\n"
    run_zenith("reload", mount.path)
    assert run_as_user("later") == "uid=4100 gid=4100 groups=4100\n"


def test_plugin_that_ends_after_its_successor_has_started_leaves_the_socket(plugin):
    predecessor = plugin.process
    plugin.start()
    predecessor.terminate()
    predecessor.communicate(timeout=TIMEOUT_SECONDS)
    assert (plugin.directory / "csi.sock").exists()
    assert plugin.publish("volume") == "OK"


def test_volume_keeps_its_other_files_after_a_purge_and_its_tag_after_gc(cluster, plugin):
    mount = cluster.mounts[0]
    cluster.publish({"secret": "a secret token", "kept": "in the same pack"}, "mixed")
    wait_until(lambda: mount.get_status()["job_revision"] == 3)
    assert [plugin.publish("newest"), plugin.publish("tagged", tag="stable")] == ["OK", "OK"]
    cluster.run_publisher_command("purge", "mixed/secret")
    run_zenith("switch", mount.path)
    assert (plugin.directory / "newest/mixed/kept").read_text() == "in the same pack"
    cluster.run_publisher_command("gc", "--keep=0s", "--grace=0s")
    run_zenith("switch", mount.path)
    assert plugin.read_file("tagged") == "one"
    assert "not retained" in plugin.publish("expired", revision="2")


def test_volume_is_removed_also_while_its_mount_is_stopped(cluster, plugin):
    for name in ("first", "second"):
        assert plugin.publish(name) == "OK"
    pid = cluster.mounts[0].get_status()["worker_pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        assert [plugin.unpublish("first") for _ in range(2)] == ["OK", "OK"]
    finally:
        os.kill(pid, signal.SIGCONT)
    assert not (plugin.directory / "first").exists() and plugin.read_file("second") == "two"
    assert plugin.unpublish(cluster.mounts[0].path).startswith("FAILED_PRECONDITION")


def test_bad_request_names_its_cause_and_creates_nothing(plugin):
    for fields, message in [
        ({"repository": "origin"}, "no Zenith mount"), ({"repository": "../x"}, "must name"),
        ({"tags": "stable"}, "unknown volume attribute"), ({"tag": "absent"}, 'no tag "absent"'),
        ({"revision": "9"}, "no revision 9"), ({"revision": "-1"}, "not a number"),
        ({"tag": "stable", "revision": "1"}, "exclude"), ({"capability": {}}, "Filesystem"),
        ({"capability": {"mount": {"mount_flags": ["noexec"]}}}, '"noexec"'),
    ]:
        assert message in plugin.publish("volume", **fields)
    for capability in ({}, {"mount": {"mount_flags": ["noexec"]}}):
        assert plugin.publish("volume", capability=capability).startswith("FAILED_PRECONDITION")
    assert not (plugin.directory / "volume").exists()
    assert plugin.call("/csi.v1.Node/NodeGetInfo", reply_type="NodeInfo") == 'OK node_id: "worker"'
    for method in ("/csi.v1.Identity/GetPluginInfo", "/pluginregistration.Registration/GetInfo"):
        assert '"csi.zenith"' in plugin.call(method, reply_type="PluginInfo")


def test_image_holds_working_programs(tmp_path):
    image = subprocess.check_output([PROJECT_ROOT / "scripts/build-image", tmp_path / "layout"],
                                    text=True).strip().removeprefix("oci:")
    subprocess.run(["umoci", "unpack", "--image", image, tmp_path / "bundle"], check=True)
    script = "zenith --version; zenith-csi --help; sh -n /bin/mount-repositories"
    subprocess.run(["chroot", tmp_path / "bundle/rootfs", "/bin/sh", "-ec", script], check=True,
                   env={"PATH": "/usr/sbin:/bin"})
    for name in ("plugin.yaml", "mounts.yaml"):
        manifest = (PROJECT_ROOT / "packaging/kubernetes" / name).read_text()
        assert f"image: zenith-csi:{image.rpartition(':')[2]}\n" in manifest
