"""Writes small OCI layouts and Docker archives. Scripts import it through run_image_builder in
publishing.sh."""
import hashlib
import io
import json
import pathlib
import tarfile

MEDIA_TYPE_PREFIX = "application/vnd.oci.image."


def build_layer(entries):
    """Returns a tar archive. `entries` maps a path to (mode, content); content is None for a
    directory."""
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w") as archive:
        for path, (mode, content) in entries.items():
            member = tarfile.TarInfo(path)
            member.mode = mode
            member.type = tarfile.DIRTYPE if content is None else tarfile.REGTYPE
            member.size = len(content or b"")
            archive.addfile(member, io.BytesIO(content or b""))
    return output.getvalue()


def parse_platform(text):
    return dict(zip(["os", "architecture", "variant"], text.split("/")))


class Layout:
    def __init__(self, directory):
        self.directory = pathlib.Path(directory)
        (self.directory / "blobs/sha256").mkdir(parents=True)
        (self.directory / "oci-layout").write_text('{"imageLayoutVersion": "1.0.0"}')

    def get_blob_path(self, descriptor):
        return "blobs/" + descriptor["digest"].replace(":", "/")

    def add_blob(self, content, media_type):
        """Returns the descriptor of `content`, which is bytes or a JSON value."""
        content = content if isinstance(content, bytes) else json.dumps(content).encode()
        descriptor = {
            "mediaType": media_type,
            "digest": "sha256:" + hashlib.sha256(content).hexdigest(),
            "size": len(content),
        }
        (self.directory / self.get_blob_path(descriptor)).write_bytes(content)
        return descriptor

    def add_image(self, entries, platform="linux/amd64", config_platform=None):
        """Returns a manifest's descriptor with `platform`. The configuration has `config_platform`
        if it is given."""
        layer = self.add_blob(build_layer(entries), MEDIA_TYPE_PREFIX + "layer.v1.tar")
        config = {
            **parse_platform(config_platform or platform),
            "config": {},
            "rootfs": {"type": "layers", "diff_ids": [layer["digest"]]},
        }
        manifest = {
            "schemaVersion": 2,
            "config": self.add_blob(config, MEDIA_TYPE_PREFIX + "config.v1+json"),
            "layers": [layer],
        }
        return {
            **self.add_blob(manifest, MEDIA_TYPE_PREFIX + "manifest.v1+json"),
            "platform": parse_platform(platform),
        }

    def add_labeled_image(self, label, *platforms):
        """Adds an image whose only file, /label, contains `label`. `platforms` are the last
        arguments of add_image."""
        return self.add_image({"label": (0o644, label.encode())}, *platforms)

    def add_index(self, descriptors):
        return self.add_blob(
            {"schemaVersion": 2, "manifests": descriptors}, MEDIA_TYPE_PREFIX + "index.v1+json"
        )

    def write_index(self, descriptors):
        (self.directory / "index.json").write_text(
            json.dumps({"schemaVersion": 2, "manifests": descriptors})
        )
