"""zenith-csi, called through its socket as the kubelet does."""

import json
import os
import signal
import subprocess
import sys

import pytest

from harness import run_zenith, wait_until
from harness.processes import PROJECT_ROOT, TIMEOUT_SECONDS

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root for bind mounts")

# One call per process, because a process that has used gRPC must not fork.
CLIENT = """
import json, sys, grpc, csi_pb2
from google.protobuf import json_format
socket_path, method, request_type, reply_type, text = sys.argv[1:]
request = json_format.Parse(text, getattr(csi_pb2, request_type)())
try:
    reply = grpc.insecure_channel("unix:" + socket_path).unary_unary(method)(
        request.SerializeToString(), wait_for_ready=True)
    print("OK", *str(getattr(csi_pb2, reply_type).FromString(reply)).split())
except grpc.RpcError as error:
    print(error.code().name, error.details())
"""


class Plugin:
    def __init__(self, directory, mounts_directory):
        self.directory = directory
        self.command = [PROJECT_ROOT / "build/release/zenith-csi", "--node=worker", "--socket",
                        "csi.sock", "--mounts", mounts_directory]
        subprocess.run(["protoc", f"--python_out={directory}", f"-I{PROJECT_ROOT}/src/csi",
                        "csi.proto"], check=True)
        self.start()

    def start(self):
        self.process = subprocess.Popen(self.command, stdout=subprocess.PIPE, cwd=self.directory)
        assert self.process.stdout.readline().startswith(b"listening on ")

    def stop(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        self.process.communicate(timeout=TIMEOUT_SECONDS)

    def call(self, method, request_type="Empty", reply_type="Empty", **fields):
        arguments = ["csi.sock", method, request_type, reply_type, json.dumps(fields)]
        return subprocess.check_output([sys.executable, "-c", CLIENT, *arguments], text=True,
                                       cwd=self.directory, timeout=TIMEOUT_SECONDS).strip()

    def publish(self, name, repository="mount0", capability=None, **attributes):
        context = {"repository": repository, "csi.storage.k8s.io/ephemeral": "true", **attributes}
        return self.call("/csi.v1.Node/NodePublishVolume", "PublishRequest", volume_id="id",
                         target_path=str(self.directory / name), volume_context=context,
                         volume_capability={"mount": {}} if capability is None else capability)

    def unpublish(self, name):
        return self.call("/csi.v1.Node/NodeUnpublishVolume", "UnpublishRequest", volume_id="id",
                         target_path=str(self.directory / name))

    def read_file(self, name):
        return (self.directory / name / "app/file").read_text()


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
