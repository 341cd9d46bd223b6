"""zenith-csi, called through its socket as the kubelet does. $ZENITH_CSI names the program
(default: zenith-csi in $ZENITH_BUILD_DIRECTORY, or build/release). Needs Debian's
python3-grpcio."""
import os
import subprocess

PLUGIN = os.path.abspath(
    os.environ.get("ZENITH_CSI")
    or os.environ.get("ZENITH_BUILD_DIRECTORY", "build/release") + "/zenith-csi"
)
CLIENT = """
import sys, grpc
try:
    grpc.insecure_channel("unix:" + sys.argv[1]).unary_unary("/csi.v1.Node/" + sys.argv[2])(
        bytes.fromhex(sys.argv[3]), wait_for_ready=True, timeout=120)
    print("OK")
except grpc.RpcError as error:
    print(error.code().name, error.details())
"""


def encode_field(number, value):
    """Return a length-delimited field of a protocol buffer."""
    data = value if isinstance(value, bytes) else str(value).encode()
    length = (
        bytes([len(data)]) if len(data) < 128 else bytes([len(data) & 127 | 128, len(data) >> 7])
    )
    return bytes([number << 3 | 2]) + length + data


class Plugin:
    """Its repositories are the mounts in cluster.root, and its volumes are in cluster.root/pods."""

    def __init__(self, cluster):
        self.root, self.pods = cluster.root, cluster.root / "pods"
        self.pods.mkdir()
        cluster.nodes.append(self)
        self.process = None
        self.start()

    def start(self):
        with open(self.root / "csi.log", "a") as log:
            self.process = subprocess.Popen(
                [
                    PLUGIN,
                    "--node=worker",
                    "--socket",
                    self.root / "csi.sock",
                    "--mounts",
                    self.root,
                ],
                stdout=subprocess.PIPE,
                stderr=log,
            )
        assert self.process.stdout.readline().startswith(b"listening on ")

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.wait()
        for name in os.listdir(self.pods):
            subprocess.run(
                ["umount", "--lazy", "--no-canonicalize", self.pods / name], capture_output=True
            )

    def call_method(self, method, request):
        return subprocess.check_output(
            ["/usr/bin/python3", "-c", CLIENT, self.root / "csi.sock", method, request.hex()],
            text=True,
        ).strip()

    def publish_volume(self, name, **attributes):
        context = b"".join(
            encode_field(8, encode_field(1, key) + encode_field(2, value))
            for key, value in attributes.items()
        )
        return self.call_method(
            "NodePublishVolume",
            encode_field(1, name)
            + encode_field(4, self.pods / name)
            + encode_field(5, encode_field(2, b""))
            + context,
        )
