"""Container images as sources, compared with `umoci unpack`."""

import gzip
import hashlib
import io
import json
import platform
import random
import re
import shutil
import subprocess
import tarfile
from pathlib import Path

import pytest
import zstandard

from harness.browsing import describe_published_tree, run_reader_command
from harness.trees import describe_tree, write_tree

MEDIA_TYPE = "application/vnd.oci.image"
COMPRESSORS = {"": bytes, "+gzip": gzip.compress, "+zstd": zstandard.compress}
HOST_ARCHITECTURE = {"x86_64": "amd64", "aarch64": "arm64"}[platform.machine()]
LAYERS = [
    {
        "bin": Path("usr/bin"),
        "lib": Path("/usr/../../usr/lib"),
        "usr/bin/tool": "old",
        "usr/bin/alias": {"type": tarfile.LNKTYPE, "linkname": "usr/bin/tool"},
        "usr/bin/removed": "removed",
        "usr/lib/large": random.Random(1).randbytes(1 << 20),
        "opaque/old": "old",
        "opaque/-kept/old": "old",
        "tree/deep/file": "file",
        "becomes_file/child": "child",
        "becomes_directory": "file",
    },
    {
        "bin/tool": "new",
        "bin/.wh.removed": "",
        "lib/added": "added",
        "link": {"type": tarfile.LNKTYPE, "linkname": "lib/large"},
        "opaque/-kept/new": "new",
        "opaque/.wh..wh..opq": "",
        "opaque/new": "new",
        ".wh.tree": "",
        ".wh.absent": "",
        "becomes_file": "file",
        "becomes_directory": None,
    },
    {},
    {"tree/second": "second"},
]


@pytest.fixture(autouse=True)
def start_origin(cluster, request):
    if "start_worker_node" not in request.fixturenames:  # That fixture starts the origin itself.
        cluster.start_origin()


def make_layer(members):
    """Takes the values of write_tree, and dicts of TarInfo attributes with optional "content"."""
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w") as archive:
        for name, value in members.items():
            if value is None:
                value = {"type": tarfile.DIRTYPE, "mode": 0o755}
            elif isinstance(value, Path):
                value = {"type": tarfile.SYMTYPE, "linkname": str(value)}
            attributes = dict(value) if isinstance(value, dict) else {"content": value}
            content = attributes.pop("content", b"")
            content = content.encode() if isinstance(content, str) else content
            header = tarfile.TarInfo(name)
            for key, attribute in {**attributes, "size": len(content), "mtime": 1000}.items():
                setattr(header, key, attribute)
            archive.addfile(header, io.BytesIO(content))
    return output.getvalue()


def write_blob(layout, media_type, content):
    content = content if isinstance(content, bytes) else json.dumps(content).encode()
    digest = hashlib.sha256(content).hexdigest()
    write_tree(layout, {f"blobs/sha256/{digest}": content})
    media_type = f"{MEDIA_TYPE}.{media_type}"
    return {"mediaType": media_type, "digest": f"sha256:{digest}", "size": len(content)}


def write_manifest(layout, layers, compression="+gzip", architecture=HOST_ARCHITECTURE, **members):
    """`members` are further members of the image's configuration."""
    archives = [layer if isinstance(layer, bytes) else make_layer(layer) for layer in layers]
    diff_ids = [f"sha256:{hashlib.sha256(archive).hexdigest()}" for archive in archives]
    rootfs = {"type": "layers", "diff_ids": diff_ids}
    config = {"os": "linux", "architecture": architecture, "rootfs": rootfs, **members}
    blobs = map(COMPRESSORS[compression], archives)
    manifest = {
        "schemaVersion": 2,
        "config": write_blob(layout, "config.v1+json", config),
        "layers": [write_blob(layout, f"layer.v1.tar{compression}", blob) for blob in blobs],
    }
    return write_blob(layout, "manifest.v1+json", manifest)


def write_index(layout, descriptors_by_name):
    manifests = [
        {**descriptor, "annotations": {"org.opencontainers.image.ref.name": name}}
        for name, descriptor in descriptors_by_name.items()
    ]
    index = json.dumps({"schemaVersion": 2, "manifests": manifests})
    return write_tree(layout, {"index.json": index, "oci-layout": '{"imageLayoutVersion":"1.0.0"}'})


def write_image(layout, layers, compression="+gzip"):
    return write_index(layout, {"v1": write_manifest(layout, layers, compression)})


def read_blob(layout, descriptor):
    return json.loads((layout / get_blob_path(descriptor)).read_bytes())


def get_blob_path(descriptor):
    return "blobs/" + descriptor["digest"].replace(":", "/")


def write_platform_index(layout, platforms):
    """Each image has one file, named after its platform. Only the index states the variants."""
    manifests = []
    for name in platforms:
        members = dict(zip(("architecture", "variant"), name.split("-")), os="linux")
        manifest = write_manifest(layout, [{name: "1"}], architecture=members["architecture"])
        manifests.append({**manifest, "platform": members})
    write_index(layout, {"v1": write_blob(layout, "index.v1+json", {"manifests": manifests})})
    return manifests


def publish_and_list(cluster, source, *options):
    cluster.publish(source, "image", *options)
    return list_paths(cluster)


def remove_directory_mtimes(tree):
    """umoci gives the current time to directories that have no member."""
    return {path: fields[:3] if fields[4] is None else fields for path, fields in tree.items()}


def assert_published_like_umoci(cluster, path, layout):
    bundle = layout.with_suffix(".bundle")
    subprocess.run(["umoci", "unpack", "--image", f"{layout}:v1", bundle], check=True)
    expected = remove_directory_mtimes(describe_tree(bundle / "rootfs"))
    assert remove_directory_mtimes(describe_published_tree(cluster, path)) == expected


def get_refusal(cluster, source, *options):
    revision = cluster.origin.get_revision()
    arguments = ["publish", source, "--path", "image", *options]
    message = cluster.run_publisher_command(*arguments, expected_exit_code=1).stderr
    assert cluster.origin.get_revision() == revision
    return message


def list_paths(cluster):
    return run_reader_command(cluster, "ls", "-R", "image").stdout.split()


@pytest.mark.parametrize("form", ["", "+gzip", "+zstd", "oci-archive", "docker-archive", "pipe"])
def test_image_equals_the_result_of_umoci(cluster, tmp_path, form):
    layout = write_image(tmp_path / "layout", LAYERS)
    source = tmp_path / "source"
    if form in COMPRESSORS:
        write_image(source, LAYERS, form)
    else:
        destination = f"{'docker-archive' if form == 'pipe' else form}:{source}:app:v1"
        subprocess.run(["skopeo", "copy", "-q", f"oci:{layout}:v1", destination], check=True)
    if form == "pipe":
        arguments = ["publish", "-", "--path", "image", "--image", "app:v1"]
        archive = gzip.compress(source.read_bytes())
        cluster.run_publisher_command(*arguments, input=archive, text=False)
    else:
        cluster.publish(source, "image")
    assert_published_like_umoci(cluster, "image", layout)


def test_random_layers_equal_the_result_of_umoci(cluster, tmp_path):
    generator = random.Random(2)
    names = ["x", "y", "z", ".wh.x", ".wh.y", ".wh.a", ".wh.b", ".wh..wh..opq"]

    def make_path():
        directories = generator.choices("ab", k=generator.randint(1, 4))
        return "/".join([*directories, generator.choice(names)])

    def make_members(content):
        paths = sorted({make_path() for _ in range(15)})
        return {path: "" if ".wh." in path else content for path in paths}

    for index in range(10):
        layout = write_image(tmp_path / f"layout{index}", list(map(make_members, "12345")))
        cluster.publish(layout, f"image{index}")
        assert_published_like_umoci(cluster, f"image{index}", layout)


def test_private_entries_are_omitted_unless_an_option_publishes_them(cluster, tmp_path):
    layer = {
        "etc/passwd": "public",
        "etc/shadow": {"content": "secret", "mode": 0o640},
        "root": {"type": tarfile.DIRTYPE, "mode": 0o700},
        "root/.config/token": "secret",
        "null": {"type": tarfile.CHRTYPE, "devmajor": 1, "devminor": 3},
    }
    layout = write_image(tmp_path / "layout", [layer])
    result = cluster.publish(layout, "image")
    assert result["omitted_private_entry_paths"] == ["/image/etc/shadow", "/image/root/.config"]
    assert result["skipped_special_file_paths"] == ["/image/null"]
    assert result["content_bytes"] == len("public")
    assert list_paths(cluster) == ["etc", "etc/passwd", "root"]
    for option, mode in (("--keep-modes", 0o100640), ("--world-readable", 0o100644)):
        assert cluster.publish(layout, "image", option)["omitted_private_entries"] == 0
        assert describe_published_tree(cluster, "image")[b"./etc/shadow"][0] == mode
        assert "root/.config/token" in list_paths(cluster)


def test_execute_only_program_is_not_omitted(cluster, tmp_path):
    layer = {"solver": {"content": "program", "mode": 0o711}, "shadow": {"mode": 0o600}, "a": "1"}
    layout = write_image(tmp_path / "layout", [layer])
    assert 'cannot read "/image/solver":' in get_refusal(cluster, layout)
    assert publish_and_list(cluster, layout, "--exclude=/solver") == ["a"]
    assert "solver" in publish_and_list(cluster, layout, "--keep-modes")


def test_image_that_needs_os_features_ranks_last(cluster, tmp_path):
    layout = tmp_path / "layout"
    host = {"os": "linux", "architecture": HOST_ARCHITECTURE}
    platforms = {"converted": {**host, "os.features": ["nydus.remoteimage.v1"]}, "ordinary": host}
    manifests = [{**write_manifest(layout, [{name: "1"}]), "platform": members}
                 for name, members in platforms.items()]
    write_index(layout, {"v1": write_blob(layout, "index.v1+json", {"manifests": manifests})})
    assert publish_and_list(cluster, layout) == ["ordinary"]


def test_first_of_two_manifests_for_one_platform_is_selected(cluster, tmp_path):
    layout = tmp_path / "layout"
    manifests = [write_manifest(layout, [{name: "1"}]) for name in ("gzip", "zstd")]
    write_index(layout, {"v1": write_blob(layout, "index.v1+json", {"manifests": manifests})})
    assert publish_and_list(cluster, layout) == ["gzip"]


def test_options_select_among_images_and_platforms(cluster, tmp_path):
    layout = tmp_path / "layout"
    manifests = [
        write_manifest(layout, [{architecture: "1"}], architecture=architecture)
        for architecture in ("s390x", HOST_ARCHITECTURE)
    ]
    manifests.append({"digest": "sha256:" + "0" * 64})
    index = write_blob(layout, "index.v1+json", {"manifests": manifests})
    write_index(layout, {"v1": write_manifest(layout, [{"first": "1"}]), "v2": index})
    for options in ([], ["--image=v3"], ["--image=v1", "--platform=linux/s390x"]):
        assert '"v2" for linux/s390x' in get_refusal(cluster, layout, *options)
    for option, name in (
        ("--image=v1", "first"),
        ("--image=v2", HOST_ARCHITECTURE),
        ("--platform=linux/s390x", "s390x"),
    ):
        cluster.publish(layout, "image", option)
        assert list_paths(cluster) == [name]
    assert "OCI layout" in get_refusal(cluster, layout / "blobs", "--image=v1")


def test_readable_files_below_traversable_directories_are_published(cluster, tmp_path):
    layer = {}
    for mode in (0o711, 0o751, 0o754):
        layer[f"{mode:o}"] = {"type": tarfile.DIRTYPE, "mode": mode}
        layer[f"{mode:o}/public"] = "1"
        layer[f"{mode:o}/private"] = {"content": "1", "mode": 0o600}
    paths = publish_and_list(cluster, write_image(tmp_path / "layout", [layer]))
    assert paths == ["711", "711/public", "751", "751/public", "754"]


def test_piped_image_may_remove_entries(cluster, tmp_path):
    files = {f"{name}/file": "1" for name in "abcde"}
    cluster.publish(write_image(tmp_path / "old", [{**files, "removed/file": "1"}]), "image")
    layout = write_image(tmp_path / "new", [files])
    archive = subprocess.check_output(["tar", "-C", layout, "-c", "."])
    cluster.run_publisher_command("publish", "-", "--path", "image", input=archive, text=False)
    assert "removed" not in list_paths(cluster)


def test_other_architecture_needs_the_platform_option(cluster, tmp_path):
    single, partial, mislabeled = (tmp_path / name for name in ("single", "partial", "mislabeled"))
    write_index(single, {"v1": write_manifest(single, [{"s390x": "1"}], architecture="s390x")})
    host_manifest, _ = write_platform_index(partial, [HOST_ARCHITECTURE, "s390x"])
    (partial / get_blob_path(host_manifest)).unlink()
    for layout in (single, partial):
        assert "linux/s390x" in get_refusal(cluster, layout)
        assert "linux/s390x" in get_refusal(cluster, layout, "--platform=linux")
        assert publish_and_list(cluster, layout, "--platform=linux/s390x") == ["s390x"]
    manifest = write_manifest(mislabeled, [{"file": "1"}], architecture="s390x")
    write_index(mislabeled, {"v1": {**manifest, "platform": host_manifest["platform"]}})
    assert "linux/s390x" in get_refusal(cluster, mislabeled)


@pytest.mark.parametrize("members", [{"variant": None}, {"architecture": "", "os": ""}])
def test_null_or_empty_platform_members_are_ignored(cluster, tmp_path, members):
    layout = tmp_path / "layout"
    write_index(layout, {"v1": write_manifest(layout, [{"file": "1"}], **members)})
    assert publish_and_list(cluster, layout) == ["file"]


def test_default_platform_does_not_select_among_names(cluster, tmp_path):
    layout = tmp_path / "layout"
    foreign = write_manifest(layout, [{"tool": "1"}], architecture="s390x")
    write_index(layout, {"tool": foreign, "base": write_manifest(layout, [{"base": "1"}])})
    assert "exactly one" in get_refusal(cluster, layout)


def test_baseline_variant_is_the_default(cluster, tmp_path):
    layout = tmp_path / "layout"
    write_platform_index(layout, ["amd64-v2", "amd64", "arm64-v9", "arm64-v8", "arm-v6", "arm-v7"])
    assert publish_and_list(cluster, layout) in (["amd64"], ["arm64-v8"])
    for requested, expected in (
        ("amd64", "amd64"),
        ("amd64/v1", "amd64"),
        ("x86_64", "amd64"),
        ("amd64/v2", "amd64-v2"),
        ("arm64", "arm64-v8"),
    ):
        assert publish_and_list(cluster, layout, f"--platform=linux/{requested}") == [expected]
    for requested in ("arm", "amd64/v3"):
        assert "linux/arm/v7" in get_refusal(cluster, layout, f"--platform=linux/{requested}")


@pytest.mark.parametrize("name", ["python:3", "docker.io/library/python:3"])
def test_exact_name_precedes_a_suffix(cluster, tmp_path, name):
    layout = tmp_path / "layout"
    exact, other = (write_manifest(layout, [{file: "1"}]) for file in ("exact", "other"))
    write_index(layout, {"docker.io/vendor/python:3": other, name: exact})
    assert publish_and_list(cluster, layout, "--image=python:3") == ["exact"]
    assert publish_and_list(cluster, layout, "--image=vendor/python:3") == ["other"]
    assert "exactly one" in get_refusal(cluster, layout, "--image=3")


def test_artifacts_and_unselected_incomplete_images_are_ignored(cluster, tmp_path):
    layout = tmp_path / "layout"
    image = write_manifest(layout, [{"file": "1"}])
    document = write_blob(layout, "unknown+xml", b"<component/>")
    manifest = read_blob(layout, image)
    signature = {"config": write_blob(layout, "config.v1+json", {}), "layers": [document]}
    descriptors = {
        "v1": image,
        "latest": image,
        "document": document,
        "artifact": write_blob(layout, "manifest.v1+json", {**manifest, "config": document}),
        "signature": write_blob(layout, "manifest.v1+json", signature),
    }
    assert publish_and_list(cluster, write_index(layout, descriptors)) == ["file"]
    write_index(layout, {**descriptors, "absent": {"digest": "sha256:" + "0" * 64}})
    for name in ("v1", "latest"):
        assert publish_and_list(cluster, layout, f"--image={name}") == ["file"]


@pytest.mark.parametrize("defect", ["untagged", "unnamed", "no-layers", "misordered-layers"])
def test_docker_manifest_corrects_the_layout_of_docker_25(cluster, tmp_path, defect):
    layout = tmp_path / "layout"
    manifest = read_blob(layout, write_manifest(layout, [{"a": "1"}, {".wh.a": "", "b": "2"}], ""))
    layer_paths = [get_blob_path(layer) for layer in manifest["layers"]]
    tags, options = (["app:1"], ["--image=app:1"]) if defect == "unnamed" else (None, [])
    entry = {"Config": get_blob_path(manifest["config"]), "RepoTags": tags, "Layers": layer_paths}
    write_tree(layout, {"manifest.json": json.dumps([entry])})
    manifest["layers"] = [] if defect == "no-layers" else manifest["layers"][::-1]
    descriptor = write_blob(layout, "manifest.v1+json", manifest)
    write_index(layout, {"v1": descriptor})
    if defect in ("untagged", "unnamed"):
        index = {"schemaVersion": 2, "manifests": [descriptor] if defect == "unnamed" else None}
        (layout / "index.json").write_text(json.dumps(index))
    assert publish_and_list(cluster, layout, *options) == ["b"]


def test_scripts_for_apptainer_reproduce_the_configuration_literally(cluster, tmp_path):
    layout = tmp_path / "layout"
    text = "it's \"$HOME\" `false` \\n\n *"
    config = {
        "Env": ["PATH=/opt/bin:/usr/bin:/bin", "TEXT=old", f"TEXT={text}", "a.b=1", "SET=image"],
        "Entrypoint": ["printf", "%s|", text],
        "Cmd": ["default argument", ""],
        "WorkingDir": "/data",
    }
    write_index(layout, {"v1": write_manifest(layout, [{"file": "1"}], config=config)})
    cluster.publish(layout, "image")
    directory = cluster.start_mount().path / "image/.singularity.d"
    assert json.loads((directory / "oci-config.json").read_text()) == config
    program = 'for script in env/*.sh; do . "$script"; done; printenv PATH TEXT SET'
    environment = {"PATH": "/bin", "SET": "user"}
    output = subprocess.check_output(["sh", "-ec", program], cwd=directory, env=environment)
    assert output.decode() == f"/opt/bin:/usr/bin:/bin\n{text}\nuser\n"
    for arguments, expected in (([], "default argument||"), (["$a b"], "$a b|")):
        output = subprocess.check_output([directory / "runscript", *arguments])
        assert output.decode() == f"{text}|{expected}"


@pytest.mark.parametrize("entrypoint", [None, [""]])
def test_arguments_replace_the_command_without_an_entrypoint(cluster, tmp_path, entrypoint):
    layout = tmp_path / "layout"
    config = {"Entrypoint": entrypoint, "Cmd": ["printf", "default"]}
    write_index(layout, {"v1": write_manifest(layout, [{"file": "1"}], config=config)})
    cluster.publish(layout, "image")
    runscript = cluster.start_mount().path / "image/.singularity.d/runscript"
    assert subprocess.check_output([runscript]) == b"default"
    assert subprocess.check_output([runscript, "printf", "given"]) == b"given"


def test_apptainer_runs_an_image_without_a_shell_as_configured(
        apptainer, start_worker_node, tmp_path):
    node = start_worker_node()
    text = "it's \"$HOME\" `false` \\n \\\n \r\n *"
    program = (
        "import json, os, sys; os.stat('/.singularity.d/libs/libdriver.so'); "
        "print(json.dumps([sys.argv[1:], dict(os.environ)]))"
    )
    config = {
        "Env": ["PATH=/usr/bin", f"TEXT={text}", "HOST_SET=image", "USER_SET=image", "UID=1"],
        "Entrypoint": ["python3", "-c", program, text],
        "Cmd": ["default argument", ""],
    }
    layer = {name: None for name in ("dev", "etc", "proc", "sys", "usr")}
    layer |= {name: Path("usr", name) for name in ("lib", "lib64")}
    layout = tmp_path / "layout"
    write_index(layout, {"v1": write_manifest(layout, [layer], config=config)})
    node.wait_for_revision(node.cluster.publish(layout, "image")["revision"])
    # The user may have no access to the source directory.
    node.run(f"mkdir /mnt/apptainer; mount --bind {apptainer} /mnt/apptainer; touch libdriver.so")
    for given, expected in (("", config["Cmd"]), ("-x '$a b'", ["-x", "$a b"])):
        node.run(
            "HOST_SET=host $AS_USER /mnt/apptainer/bin/apptainer --silent run --no-home "
            "--bind /usr --containlibs $PWD/libdriver.so --env USER_SET=user "
            f"/mnt/sw/image {given} >output.json"
        )
        arguments, environment = json.loads((node.shared_directory / "output.json").read_text())
        assert arguments == [text, *expected]
        assert [environment[name] for name in ("TEXT", "HOST_SET", "USER_SET")] == [
            text, "image", "user"
        ]
        assert environment["LD_LIBRARY_PATH"] == "/.singularity.d/libs"


@pytest.mark.parametrize("directory", [".singularity.d", ".singularity.d/env"])
def test_generated_files_do_not_open_a_private_directory(cluster, tmp_path, directory):
    layout = tmp_path / "layout"
    layer = {directory: {"type": tarfile.DIRTYPE, "mode": 0o700}, f"{directory}/secret": "1"}
    write_index(layout, {"v1": write_manifest(layout, [layer], config={"Cmd": ["true"]})})
    assert f"{directory}/secret" not in publish_and_list(cluster, layout)


@pytest.mark.parametrize("config", [{"Env": [1]}, {"Cmd": ["a\0b"]}, "text"])
def test_malformed_configuration_is_refused(cluster, tmp_path, config):
    layout = tmp_path / "layout"
    write_index(layout, {"v1": write_manifest(layout, [{"file": "1"}], config=config)})
    assert "cannot read the image" in get_refusal(cluster, layout)


@pytest.mark.parametrize("compression", COMPRESSORS)
def test_damaged_or_missing_blob_is_refused_by_name(cluster, tmp_path, compression):
    layout = write_image(tmp_path / "layout", LAYERS[:1], compression)
    for blob in list((layout / "blobs/sha256").iterdir()):
        content = blob.read_bytes()
        damaged = bytearray(content)
        damaged[len(content) // 2] ^= 1
        for replacement in (damaged, content[: len(content) // 2], b""):
            blob.write_bytes(replacement)
            assert blob.name in get_refusal(cluster, layout)
        blob.unlink()
        assert blob.name in get_refusal(cluster, layout)
        blob.write_bytes(content)


@pytest.mark.parametrize(
    "layer, message",
    [
        ({"../file": "1"}, ".."),
        ({"loop": Path("loop"), "loop/file": "1"}, "symlinks"),
        ({"file": "1", ".wh.": ""}, "names no entry"),
        ({"link": {"type": tarfile.LNKTYPE, "linkname": "absent"}}, "does not exist"),
    ],
)
def test_invalid_layer_is_refused(cluster, tmp_path, layer, message):
    assert message in get_refusal(cluster, write_image(tmp_path / "layout", [layer]))


def test_malformed_index_is_refused(cluster, tmp_path):
    layout = write_image(tmp_path / "layout", [{"file": "1"}])
    for text in ("", "[]", '{"manifests":[]}', '{"manifests":[{"digest":"sha256:../x"}]}'):
        (layout / "index.json").write_text(text)
        assert "cannot read the image" in get_refusal(cluster, layout)


def test_layer_needs_no_end_marker(cluster, tmp_path):
    layer = make_layer({"file": "content"}).rstrip(b"\0")
    cluster.publish(write_image(tmp_path / "layout", [layer]), "image")
    assert run_reader_command(cluster, "cat", "image/file").stdout == "content"


def test_overlay_of_one_layer_does_not_publish_its_whiteouts(cluster, tmp_path):
    cluster.publish({"file": "1"}, "image")
    (tmp_path / "layer.tar").write_bytes(make_layer({".wh.file": ""}))
    assert "whiteout" in get_refusal(cluster, tmp_path / "layer.tar", "--overlay")


def test_bubblewrap_runs_the_image_from_a_mount(cluster, tmp_path):
    program = shutil.which("ls")
    libraries = re.findall(r"/\S+", subprocess.check_output(["ldd", program], text=True))
    base = {path[1:]: {"content": Path(path).read_bytes(), "mode": 0o755}
            for path in (program, *libraries)}
    layers = [base, {"data/old": "1"}, {"data/.wh.old": "", "data/new": "2"}]
    cluster.publish(write_image(tmp_path / "layout", layers), "image")
    command = ["bwrap", "--ro-bind", cluster.start_mount().path / "image", "/"]
    assert subprocess.check_output([*command, program, "-A", "/data"]) == b"new\n"
