"""A guard applies to every command that can cause its harm."""

import json
import re
import subprocess
from pathlib import Path

import pytest

from harness import ZENITH_BINARY, run_zenith
from harness.transactions import create_work_parent  # noqa: F401 (a fixture)
from harness.trees import write_tree
from test_publish_guards import RELEASE, get_refusal, list_names


@pytest.fixture(autouse=True)
def start_origin(cluster):
    cluster.start_origin()


def make_tree(*release_paths):
    return {f"{path}/{name}": text for path in release_paths for name, text in RELEASE.items()}


def run_shell(cluster, script):
    """In `script`, `zenith COMMAND ARGUMENTS...` gets the origin's URL and the key."""
    options = f"{cluster.origin.url} --key {cluster.publisher_key}"
    function = f'zenith() {{ "$0" $1 {options} "${{@:2}}"; }}'
    return subprocess.run(["bash", "-c", f"{function}; {script}", ZENITH_BINARY],
                          capture_output=True, text=True)


PIPED_COMMANDS = {
    "publish": ["{tar} | zenith publish - --path=sw/data", "zenith publish <({tar}) --path=sw/data",
                "{tar} | zenith publish --add sw/data=-", "zenith publish --add sw/data=<({tar})"],
    "transaction": ["{tar} | zenith transaction {mount}/sw --add sw/data=- -- true",
                    "zenith transaction {mount}/sw --add sw/data=<({tar}) -- true"],
}


def test_every_command_with_sources_has_the_pipe_guard(cluster, tmp_path):
    names = re.findall(r"^  ([a-z-]+) ", run_zenith("--help").stdout, flags=re.M)
    assert {name for name in names if "PATH=SOURCE" in run_zenith(name, "--help").stdout} == set(
        PIPED_COMMANDS)
    source = write_tree(tmp_path / "source", RELEASE)
    cluster.publish(source, "sw/data")
    values = {"tar": f"tar -c -C {source} bin missing", "mount": cluster.start_mount().path}
    for script in sum(PIPED_COMMANDS.values(), []):
        assert "(rule pipe-removal)" in run_shell(cluster, script.format(**values)).stderr, script
    assert cluster.origin.get_revision() == 1


def test_pipe_guard_needs_no_path_of_standard_input(cluster, tmp_path):
    source = write_tree(tmp_path / "source", RELEASE)
    cluster.publish(source, "data")
    script = 'mount -t tmpfs tmpfs /proc/$$/fd && exec "$@"'
    result = subprocess.run(
        ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh", ZENITH_BINARY,
         "publish", cluster.origin.url, "-", "--path=data", "--key", cluster.publisher_key],
        input=subprocess.check_output(["tar", "-c", "-C", source, "bin"]), capture_output=True)
    assert b"(rule pipe-removal)" in result.stderr


def test_no_command_removes_most_releases_of_a_deeper_directory(cluster, tmp_path):
    others = make_tree("arm/v1", "ppc/v1") | {"x86/.db/index": "1", "x86/modulefiles/app": "1"}
    cluster.publish(others | make_tree("x86/v4"), "app")
    cluster.run_publisher_command("cp", "app", "copy")
    cluster.publish(others | make_tree("x86/v1", "x86/v2", "x86/v3"), "app")
    directory = cluster.start_mount().path / "app"
    source = write_tree(tmp_path / "source", others | make_tree("x86/v4"))
    script = f"cd {directory}/x86; mv v3 v4; rm -r v1 v2"
    for arguments in (f"publish {source} --path=app", "cp copy app --allow=overwrite",
                      "rollback 1 --path=app", f"transaction {directory} -- sh -c '{script}'"):
        message = run_shell(cluster, f"zenith {arguments}").stderr
        assert 'releases in "/app/x86" (rule remove-subdirectories)' in message, arguments
    emptied = write_tree(tmp_path / "emptied", others | make_tree("x86/v3") | {
        "x86/v1": None, "x86/v2": None})
    assert "remove-subdirectories" in get_refusal(cluster, "publish", emptied, "--path=app")
    assert list_names(cluster, "app/x86") == [".db", "modulefiles", "v1", "v2", "v3"]
    cluster.publish(others | make_tree("x86/w1", "x86/w2", "x86/w3"), "app")
    cluster.publish(source, "app", "--allow=remove-subdirectories")


def test_no_command_removes_the_default_of_a_variant_symlink(cluster, tmp_path):
    links = {"selected": Path("build-$(BUILD:-1)"), "unset": Path("$(BUILD:-absent)")}
    cluster.publish(make_tree("build-1", "build-2") | links, "nightly")
    source = write_tree(tmp_path / "source", make_tree("build-2") | links)
    for arguments in (["rm", "nightly/build-1"], ["publish", source, "--path=nightly"],
                      ["publish", "--remove=nightly/build-1"]):
        assert "(rule broken-symlink)" in get_refusal(cluster, *arguments), arguments
    cluster.run_publisher_command("rm", "nightly/build-2")


@pytest.mark.parametrize("mount_point", ["/absent", "/absent/sw.example.org"])
def test_path_with_a_mount_point_of_other_machines_is_refused(cluster, tmp_path, mount_point):
    source = write_tree(tmp_path / "source", RELEASE)
    cluster.publish(source, "app/v1")
    path = f"{mount_point}/app/v2"
    for arguments in (["publish", source, "--path", path], ["publish", f"--add={path}={source}"],
                      ["publish", f"--symlink={path}=v1"], ["cp", "app/v1", path]):
        assert 'write "/app/v2", or' in get_refusal(cluster, *arguments), arguments
    cluster.run_publisher_command("cp", "/app/v1", "/backup/app/v1")
    cluster.run_publisher_command("rm", "backup")
    cluster.run_publisher_command("rollback", "2", "--path=/backup/app")
    cluster.publish(source, path[1:])
    cluster.publish(source, f"{mount_point}/app/v3")


def test_empty_source_of_a_copy_is_refused(cluster):
    cluster.publish(RELEASE, "app")
    assert "the path is empty" in get_refusal(cluster, "cp", "", "copy")
    result = cluster.run_publisher_command("cp", "/", "copy", "--json")
    assert json.loads(result.stdout)["changed"]
