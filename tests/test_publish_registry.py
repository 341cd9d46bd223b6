"""`publish docker://IMAGE`, against a static registry on loopback."""

import contextlib
import fcntl
import http.server
import json
import os
import threading

import pytest

from harness.browsing import run_reader_command
from test_publish_image import (
    HOST_ARCHITECTURE, get_blob_path, get_refusal, list_paths, write_blob, write_manifest,
)


class Registry(http.server.ThreadingHTTPServer):
    """Serves the blobs of `layout`, and `latest` for the tag of that name."""

    def __init__(self, layout):
        super().__init__(("127.0.0.1", 0), RegistryHandler)
        self.layout = layout
        self.latest = None
        self.on_blob_request = lambda: None
        self.blob_request_count = 0
        self.pending_actions = []  # Each runs before one response.
        self.host = f"127.0.0.1:{self.server_port}"
        self.image = f"docker://{self.host}/app"

    def push_image(self, content):
        manifests = [
            {**write_manifest(self.layout, [{name: content}], architecture=name),
             "platform": {"os": "linux", "architecture": name}}
            for name in ("s390x", HOST_ARCHITECTURE)
        ]
        index = {"schemaVersion": 2, "manifests": manifests}
        self.latest = write_blob(self.layout, "index.v1+json", index)["digest"]


class RegistryHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        with contextlib.suppress(IndexError):
            self.server.pending_actions.pop()()
        name = self.path.rpartition("/")[2].replace("latest", self.server.latest)
        self.server.blob_request_count += "/blobs/" in self.path
        if "/blobs/" in self.path:
            self.server.on_blob_request()
        path = self.server.layout / get_blob_path({"digest": name})
        if name and not path.is_file():
            return self.send_error(404)
        body = path.read_bytes() if name else b"{}"
        self.send_response(200)
        if "/manifests/" in self.path:
            kind = "index" if "manifests" in json.loads(body) else "manifest"
            self.send_header("Content-Type", f"application/vnd.oci.image.{kind}.v1+json")
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


@contextlib.contextmanager
def serve_registry(tmp_path, monkeypatch):
    with Registry(tmp_path / "layout") as server:
        server.push_image("1")
        configuration = tmp_path / ".config/containers/registries.conf"
        configuration.parent.mkdir(parents=True)
        configuration.write_text(f'[[registry]]\nlocation = "{server.host}"\ninsecure = true\n')
        (tmp_path / "spool").mkdir()
        monkeypatch.setenv("HOME", str(tmp_path))
        monkeypatch.setenv("TMPDIR", str(tmp_path / "spool"))
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.fixture
def registry(cluster, tmp_path, monkeypatch):
    cluster.start_origin()
    with serve_registry(tmp_path, monkeypatch) as server:
        yield server


def read_file(cluster, path):
    return run_reader_command(cluster, "cat", f"image/{path}").stdout


def test_if_changed_follows_the_tag_and_the_platform(cluster, registry):
    def publish_if_changed(*options):
        registry.blob_request_count = 0
        cluster.run_publisher_command("publish", registry.image + ":latest", "--path=image",
                                      "--if-changed", *options)
        return cluster.origin.get_revision()

    assert publish_if_changed() == 1
    assert read_file(cluster, ".singularity.d/registry-source") == (
        f"{registry.image}@{registry.latest} linux/{HOST_ARCHITECTURE}\n")
    assert publish_if_changed() == 1 and registry.blob_request_count == 0
    registry.push_image("2")
    assert publish_if_changed() == 2 and read_file(cluster, HOST_ARCHITECTURE) == "2"
    assert publish_if_changed("--platform=linux/s390x") == 3
    assert "s390x" in list_paths(cluster) and HOST_ARCHITECTURE not in list_paths(cluster)


def test_if_changed_applies_other_options_to_an_unchanged_image(cluster, registry):
    def publish_if_changed(*options):
        reference = f"{registry.image}:ignored@{registry.latest}"
        cluster.run_publisher_command("publish", reference, "--path=image", "--if-changed",
                                      *options)
        return cluster.origin.get_revision()

    registry.latest = write_manifest(registry.layout, [{"file": "1", "notes": "2"}],
                                     config={"Env": ["ACCOUNT=hunter2"]})["digest"]
    assert publish_if_changed() == 1
    options = ["--omit-setting=ACCOUNT"]
    assert publish_if_changed(*options) == 2 and publish_if_changed(*options) == 2
    assert publish_if_changed(*options, "--exclude=notes") == 3
    assert "notes" not in list_paths(cluster)


def test_temporary_directory_with_a_colon_is_refused(cluster, registry, tmp_path, monkeypatch):
    (tmp_path / "spool/a:b").mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "spool/a:b"))
    assert "has a colon" in get_refusal(cluster, registry.image)
    assert os.listdir(tmp_path / "spool") == ["a:b"]


def test_failed_download_changes_nothing_and_leaves_no_files(cluster, registry, tmp_path):
    assert "skopeo inspect has failed" in get_refusal(cluster, registry.image + ":absent")
    message = get_refusal(cluster, registry.image, "--platform=linux/riscv64")
    assert "skopeo copy has failed" in message
    assert os.listdir(tmp_path / "spool") == []


def test_only_abandoned_downloads_are_removed(cluster, registry, tmp_path):
    abandoned, locked = (tmp_path / "spool" / f"zenith-pull-{name}" for name in ("a", "b"))
    for directory in (abandoned, locked):
        directory.mkdir(0o700)
        (directory / "lock").touch()
        os.utime(directory, (0, 0))
    with open(locked / "lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        cluster.run_publisher_command("publish", f"{registry.image}@{registry.latest}",
                                      "--path=image")
    assert os.listdir(tmp_path / "spool") == [locked.name]


def test_signature_policy_of_the_tag_applies(cluster, registry, tmp_path):
    policy = {"default": [{"type": "insecureAcceptAnything"}],
              "transports": {"docker": {f"{registry.host}/app:latest": [{"type": "reject"}]}}}
    (tmp_path / ".config/containers/policy.json").write_text(json.dumps(policy))
    assert "rejected by policy" in get_refusal(cluster, registry.image + ":latest")
    cluster.run_publisher_command("publish", f"{registry.image}@{registry.latest}", "--path=image")


def test_recorded_digest_is_that_of_the_content_if_the_tag_moves(cluster, registry):
    new_digest = registry.latest
    registry.push_image("old")
    registry.on_blob_request = lambda: setattr(registry, "latest", new_digest)
    cluster.run_publisher_command("publish", registry.image + ":latest", "--path=image")
    assert read_file(cluster, HOST_ARCHITECTURE) == "1"
    assert new_digest in read_file(cluster, ".singularity.d/registry-source")


@pytest.mark.parametrize("command", [
    ["publish", "--symlink=image=other"], ["tag", "stable"], ["purge", "other/secret"],
])
def test_change_during_the_download_is_a_conflict(cluster, registry, command):
    cluster.publish({"secret": "secret", "tool": "1"}, "other")
    registry.pending_actions.append(lambda: cluster.run_publisher_command(*command))
    cluster.run_publisher_command("publish", registry.image, "--path=image", "--tag=stable",
                                  "--move-tag", "--allow=change-type", expected_exit_code=4)
    assert cluster.origin.get_revision() == 2


def test_base_tag_that_moves_during_the_download_hides_no_conflict(cluster, registry):
    cluster.publish({"tool": "1"}, "image", "--tag=base")
    registry.pending_actions.append(
        lambda: cluster.publish({"tool": "hotfix"}, "image", "--tag=base", "--move-tag"))
    cluster.run_publisher_command("publish", registry.image, "--path=image", "--force",
                                  "--base-revision=base", expected_exit_code=4)


def test_tag_that_moves_away_and_back_gets_the_content_of_its_digest(cluster, registry):
    digest = registry.latest
    # skopeo resolves the tag with two requests.
    registry.pending_actions += [lambda: registry.push_image("withdrawn"), *[lambda: None] * 2]
    registry.on_blob_request = lambda: setattr(registry, "latest", digest)
    cluster.run_publisher_command("publish", registry.image + ":latest", "--path=image")
    assert read_file(cluster, HOST_ARCHITECTURE) == "1"
    assert digest in read_file(cluster, ".singularity.d/registry-source")


def test_variant_that_only_the_index_states_can_be_selected(cluster, registry):
    manifests = [
        {**write_manifest(registry.layout, [{variant: "1"}], architecture="arm"),
         "platform": {"os": "linux", "architecture": "arm", "variant": variant}}
        for variant in ("v5", "v6")
    ]
    index = {"schemaVersion": 2, "manifests": manifests}
    registry.latest = write_blob(registry.layout, "index.v1+json", index)["digest"]
    for variant in ("v5", "v6"):
        cluster.run_publisher_command("publish", registry.image, f"--path={variant}",
                                      f"--platform=linux/arm/{variant}")
        assert run_reader_command(cluster, "cat", f"{variant}/{variant}").stdout == "1"


def test_if_changed_refuses_to_exclude_the_digest(cluster, registry):
    arguments = ["publish", registry.image, "--path=image", "--if-changed"]
    for pattern in ("./.singularity.d", "registry-*"):
        result = cluster.run_publisher_command(*arguments, f"--exclude={pattern}",
                                               expected_exit_code=2)
        assert "--if-changed reads the digest" in result.stderr
    for _ in range(2):
        cluster.run_publisher_command(*arguments, "--exclude=./.singularity.d/[!r]*",
                                      "--exclude=./.singularity.d/runscript")
    assert cluster.origin.get_revision() == 1
    names = run_reader_command(cluster, "ls", "image/.singularity.d").stdout.split()
    assert names == ["registry-source"]
