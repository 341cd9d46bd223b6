"""No mode is widened unless the publisher asks for it."""

import tarfile

import pytest

from test_publish_guards import RELEASE, create_source_factory, get_modes, get_refusal  # noqa: F401
from test_publish_image import make_layer, write_image


@pytest.fixture(autouse=True)
def start_origin(cluster):
    cluster.start_origin()


@pytest.mark.parametrize("mode", [0o700, 0o750])
def test_private_top_directory_needs_an_option(cluster, make_source, mode):
    source = make_source(RELEASE, {".": mode})
    for arguments in ([source, "--path=app"], [source, "--path=app", "--overlay"],
                      [f"--add=app={source}", "--force"]):
        message = get_refusal(cluster, "publish", *arguments)
        for expected in ('read "/app"', "--world-readable", "--keep-modes", "--readable-top"):
            assert expected in message
    for option, expected_mode in (("keep-modes", mode), ("world-readable", 0o755),
                                  ("readable-top", 0o755)):
        result = cluster.run_publisher_command("publish", source, "--path", option, f"--{option}")
        assert get_modes(cluster, option)["."] == expected_mode
        assert ("only the owner can read" in result.stderr) == (expected_mode == 0o700)


def test_readable_top_opens_no_other_entry(cluster, make_source):
    source = make_source(RELEASE, {".": 0o700, "lib": 0o700})
    message = get_refusal(cluster, "publish", source, "--path=app", "--readable-top")
    assert 'cannot read "/app/lib":' in message
    cluster.publish(source, "app", "--readable-top", "--keep-modes")
    modes = get_modes(cluster, "app")
    assert (modes["."], modes["./lib"]) == (0o755, 0o700)


def test_owner_only_top_directory_replaces_a_readable_one_only_with_force(cluster, make_source):
    cluster.publish(RELEASE, "app")
    source = make_source(RELEASE, {".": 0o700})
    for path in ("app", "/"):
        message = get_refusal(cluster, "publish", source, "--path", path, "--keep-modes")
        assert "would get mode 0700" in message
    cluster.publish(source, "app", "--keep-modes", "--force")
    cluster.publish(source, "app", "--keep-modes")
    assert get_modes(cluster, "app")["."] == 0o700


@pytest.mark.parametrize("name, published_mode, source_mode",
                         [(".", 0o755, 0o750), ("lib", 0o755, 0o700), ("lib", 0o750, 0o700)])
def test_overlay_with_kept_modes_opens_no_private_directory(
        cluster, make_source, name, published_mode, source_mode):
    cluster.publish(make_source(RELEASE, {name: published_mode}), "app", "--keep-modes")
    source = make_source({"lib/licensed": "1"}, {name: source_mode})
    message = get_refusal(cluster, "publish", source, "--path=app", "--overlay", "--keep-modes")
    assert "keeps the wider mode" in message
    cluster.publish(make_source({"lib/licensed": "1"}, {name: published_mode}), "app", "--overlay")


def test_overlay_from_an_owner_only_top_directory_needs_an_option(cluster, make_source):
    cluster.publish(RELEASE, "app")
    expected_modes = {**get_modes(cluster, "app"), "./licensed": 0o644}
    source = make_source({"licensed": "1"}, {".": 0o700})
    for options in ([], ["--keep-modes"]):
        message = get_refusal(cluster, "publish", source, "--path=app", "--overlay", *options)
        assert "keeps the wider mode" in message and "--readable-top" in message
    cluster.publish(source, "app", "--overlay", "--readable-top")
    assert get_modes(cluster, "app") == expected_modes


def test_directory_without_an_archive_member_stays_private(cluster, make_source, tmp_path):
    cluster.publish(make_source(RELEASE, {".": 0o750, "lib": 0o700}), "app", "--keep-modes")
    expected_modes = get_modes(cluster, "app")
    archive = tmp_path / "files.tar"
    archive.write_bytes(make_layer(RELEASE))
    cluster.publish(archive, "app")
    assert get_modes(cluster, "app") == expected_modes
    cluster.publish(archive, "app", "--world-readable")
    assert get_modes(cluster, "app") == {**expected_modes, ".": 0o755, "./lib": 0o755}


def test_private_root_of_an_image_needs_an_option(cluster, tmp_path):
    layer = {".": {"type": tarfile.DIRTYPE, "mode": 0o750}, "tool": "1", "shadow": {"mode": 0o600}}
    layout = write_image(tmp_path / "layout", [layer])
    assert 'cannot read "/image":' in get_refusal(cluster, "publish", layout, "--path=image")
    cluster.publish(layout, "image", "--readable-top")
    assert get_modes(cluster, "image") == {".": 0o755, "./tool": 0o644}


def test_private_directory_is_not_created_again_as_a_public_parent(cluster, make_source):
    private = make_source({"v1/solver": "1"}, {".": 0o750})
    cluster.publish(private, "sw/licensed", "--keep-modes")
    addition = f"--add=sw/licensed/v2={make_source(RELEASE)}"
    expected = 'private directory "/sw/licensed"'
    assert expected in get_refusal(cluster, "publish", "--remove=sw", addition)
    cluster.publish(private, "sw/licensed", "--keep-modes", "--remove=sw", addition)
    cluster.run_publisher_command("rm", "sw")
    assert expected in get_refusal(cluster, "rollback", "1", "--path=sw/licensed/v1")
    cluster.run_publisher_command("rollback", "1", "--path=sw/licensed")
    assert get_modes(cluster, "sw/licensed")["."] == 0o750
