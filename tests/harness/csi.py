"""Runs zenith-csi, and calls it through its socket as the kubelet does."""

import json
import signal
import subprocess
import sys

from harness.processes import PROJECT_ROOT, TIMEOUT_SECONDS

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
