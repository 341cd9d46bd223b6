"""Switch points of the live mount, and pinned jobs."""

import mmap
import os
import signal
import subprocess
import threading
from pathlib import Path

import pytest

from harness import ZENITH_BINARY, run_zenith, wait_until
from harness.cluster import sum_metric
from harness.fault_relay import FaultRelay
from harness.processes import TIMEOUT_SECONDS
from harness.shell import Shell

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root for bind mounts")


def publish_and_wait(cluster, mount, contents, *options):
    revision = cluster.publish(contents, "/tree", *options)["revision"]
    mount.wait_for_revision(revision)


@pytest.mark.sanitizers
def test_manual_mount_and_its_jobs_move_only_on_switch(running_cluster):
    running_cluster.publish({"file": "one"}, "/tree")
    mount = running_cluster.start_mount("--switch", "manual")
    path = mount.path / "tree/file"
    running_cluster.publish({"file": "two"}, "/tree")
    wait_until(lambda: mount.get_status()["adopted_revision"] == 2)
    assert (path.read_text(), mount.get_status()["revision"]) == ("one", 1)
    assert run_zenith("run", mount.path, "--", "cat", path).stdout == "one"
    assert run_zenith("run", mount.path, "--revision=2", "--", "cat", path).stdout == "two"
    running_cluster.publish({"file": "three"}, "/tree")
    assert run_zenith("switch", mount.path).stdout == "switched from revision 1 to revision 3\n"
    assert path.read_text() == run_zenith("run", mount.path, "--", "cat", path).stdout == "three"
    assert run_zenith("switch", mount.path).stdout == "already at revision 3\n"
    assert "switched from revision 1 to 3" in mount.read_log()


@pytest.mark.parametrize("options", [[], ["--tag", "production"]])
def test_interrupted_switch_changes_nothing(cluster, options):
    def publish_release(content):
        # The new `lib` has a nested catalog, which a switch fetches for a name that was absent.
        count = 6000 if content == "new" else 0
        files = {"file": content, "lib": None, **{f"lib/{index}": "" for index in range(count)}}
        return cluster.publish(files, "/tree", "--tag", "production", "--move-tag")["revision"]

    is_held, is_released = threading.Event(), threading.Event()

    def hold_objects(path, status, body):
        if "/objects/" in path:
            is_held.set()
            is_released.wait(TIMEOUT_SECONDS)
        return status, body

    with FaultRelay(cluster.start_origin().port) as relay:
        old_revision = publish_release("old")
        mount = cluster.start_mount("--switch", "manual", "--no-prefetch", *options,
                                    sources=[relay])
        assert (mount.path / "tree/file").read_text() == "old"
        assert not (mount.path / "tree/lib/3000").exists()
        publish_release("new")
        # Caches the revision index, so that only the switch fetches objects.
        run_zenith("run", mount.path, "--tag", "production", "--", "true")
        relay.rewrite = hold_objects
        # A shell's background job inherits an ignored SIGINT.
        arguments = ["env", "--default-signal=INT", ZENITH_BINARY, "switch", mount.path]
        with subprocess.Popen(arguments) as command:
            assert is_held.wait(TIMEOUT_SECONDS)
            command.send_signal(signal.SIGINT)
        is_released.set()
        wait_until(lambda: "has ended" in mount.read_log() or mount.get_revision() > old_revision)
        assert (mount.path / "tree/file").read_text() == "old"
        cluster.run_publisher_command("tag", "production", old_revision, "--move-back")
        run_zenith("switch", mount.path)
        assert (mount.get_revision() == old_revision) == bool(options)


def test_mapped_file_keeps_its_bytes_when_replaced_with_equal_size_and_mtime(
    running_cluster, tmp_path
):
    source = tmp_path / "source"
    source.mkdir()
    mount = running_cluster.start_mount()
    mappings = []
    for version in range(1, 4):
        (source / "libc.so").write_bytes(bytes([version]) * 2_000_000)
        os.utime(source / "libc.so", (1, 1))
        publish_and_wait(running_cluster, mount, source)
        with open(mount.path / "tree/libc.so", "rb") as file:
            mappings.append(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
    for version, mapping in enumerate(mappings, 1):
        assert mapping[:] == bytes([version]) * 2_000_000
        mapping.close()


def test_readlink_alone_sees_a_longer_target(running_cluster):
    running_cluster.publish({"latest": Path("1")}, "/tree")
    link = running_cluster.start_mount().path / "tree/latest"
    assert os.readlink(link) == "1"
    running_cluster.publish({"latest": Path("1.0.0-longer")}, "/tree")
    wait_until(lambda: os.readlink(link) != "1")
    assert os.readlink(link) == "1.0.0-longer"


@needs_root
def test_working_directory_and_stacked_mounts_survive_switches(running_cluster, tmp_path):
    running_cluster.publish({"work/file": "1", "covered": None}, "/tree")
    mount = running_cluster.start_mount()
    work = mount.path / "tree/work"
    with Shell("unshare", "--mount", cwd=work) as shell:
        shell.run(f"mkdir {tmp_path}/bind && mount --bind {work} {tmp_path}/bind")
        shell.run("mount -t tmpfs tmpfs ../covered && touch ../covered/marker")
        for version in range(2, 5):
            contents = {"work/file": str(version), f"covered/{version}": ""}
            publish_and_wait(running_cluster, mount, contents)
            assert shell.run("/bin/pwd; cat file") == f"{work} {version}"
            assert shell.run(f"cat {tmp_path}/bind/file") == str(version)
            assert shell.run("ls ../covered") == "marker"
        publish_and_wait(running_cluster, mount, {"other": ""}, "--force")
        assert "No such file" in shell.run("cat file")


@pytest.mark.sanitizers
@needs_root
def test_job_does_not_start_in_a_removed_directory_of_the_live_tree(running_cluster):
    """Once its path is published again, that directory would show the job every new revision."""
    mount = running_cluster.start_mount()
    publish_and_wait(running_cluster, mount, {"nightly/file": "one", "other": ""})
    with Shell(cwd=mount.path / "tree/nightly") as shell:
        publish_and_wait(running_cluster, mount, {"other": ""})
        publish_and_wait(running_cluster, mount, {"nightly/file": "three", "other": ""})
        output = shell.run(f"{ZENITH_BINARY} run {mount.path} --revision 1 -- cat file")
        assert "working directory" in output


@needs_root
def test_job_starts_beside_bind_mounts_of_replaced_entries(running_cluster, tmp_path):
    mount = running_cluster.start_mount()
    publish_and_wait(running_cluster, mount, {"nightly/file": "a", "setup": "b"})
    with Shell("unshare", "--mount", cwd=tmp_path) as shell:
        assert shell.run("mount --make-rshared /; mkdir nightly; touch setup") == ""
        assert shell.run("for name in nightly setup; "
                         f"do mount --bind {mount.path}/tree/$name $name; done") == ""
        publish_and_wait(running_cluster, mount, {"setup": ""})
        publish_and_wait(running_cluster, mount, {"nightly/file": "c", "setup": "d"})
        assert shell.run(f"{ZENITH_BINARY} run {mount.path} -- cat nightly/file setup") == "cb"
        assert shell.run(f"{ZENITH_BINARY} run {mount.path} --revision 1 -- cat nightly/*") == "a"
        assert shell.run(f"{ZENITH_BINARY} run {mount.path} --revision 2 -- ls nightly") == ""
        assert shell.run(f"grep -c {tmp_path}/nightly /proc/self/mountinfo") == "1"


@needs_root
def test_job_never_sees_what_a_bind_mount_of_a_removed_directory_covers(running_cluster, tmp_path):
    mount = running_cluster.start_mount()
    other_files = {"first/file": "", "second/file": "", "third/file": ""}
    files = {"nightly/.zenith/revisions/published": "", **other_files}
    publish_and_wait(running_cluster, mount, files)
    (tmp_path / "nightly/.zenith/revisions/covered").mkdir(parents=True)
    run_job = f"{ZENITH_BINARY} run {mount.path} --revision 1 --"
    with Shell("unshare", "--mount", cwd=tmp_path) as shell:
        assert shell.run(f"mount --bind {mount.path}/tree/nightly nightly") == ""
        publish_and_wait(running_cluster, mount, other_files)
        publish_and_wait(running_cluster, mount, files)
        assert shell.run(f"{run_job} ls nightly/.zenith/revisions") == "published"


@pytest.mark.sanitizers
def test_pinned_job_sees_one_revision_and_no_other(running_cluster):
    running_cluster.publish({"file": "one", "removed/file": "kept"}, "/tree")
    mount = running_cluster.start_mount()
    tree = mount.path / "tree"
    with Shell(ZENITH_BINARY, "run", mount.path, "--", cwd=tree) as job:
        publish_and_wait(running_cluster, mount, {"file": "two", "added": ""})
        assert job.run(f"ls; cat file {tree}/removed/file") == "file removed onekept"
        assert job.run("/bin/pwd; realpath file") == f"{tree} {tree}/file"
        assert job.run("echo $ZENITH_REVISION; ls ../.zenith; cat ../.zenith/*") == "1 revision 1"
        assert job.run(f"{ZENITH_BINARY} status {mount.path} | head -1") == (
            f"OK: {mount.path} serves revision 1"
        )
        assert job.run(f"{ZENITH_BINARY} run {mount.path} -- cat file; cat file") == "twoone"
        assert "pinned to revision 1" in job.run(f"{ZENITH_BINARY} switch {mount.path}")
        assert (tree / "file").read_text() == "two"


def test_run_selects_revisions_and_passes_on_the_exit_code(running_cluster):
    running_cluster.publish({"file": "one", "same": "x" * 100000}, "/tree", "--tag", "stable")
    mount = running_cluster.start_mount()
    running_cluster.publish({"file": "two"}, "/other")
    for selector, revision in {"--tag=stable": 1, "--revision=0": 0, "--revision=2": 2}.items():
        result = run_zenith("run", mount.path, selector, "--", "printenv", "ZENITH_REVISION")
        assert result.stdout == f"{revision}\n"
    for selector in ("--revision=1", "--revision=2"):
        run_zenith("run", mount.path, selector, "--", "cat", mount.path / "tree/same")
    metrics = run_zenith("status", mount.path, "--metrics").stdout
    assert sum_metric(metrics, "zenith_mount_read_bytes_total") == 100000

    run_zenith("run", mount.path, "--", "sh", "-c", "exit 42", expected_exit_code=42)
    run_zenith("run", mount.path, "--", "/nonexistent", expected_exit_code=127)
    run_zenith("run", mount.path, "--tag=a", "--revision=1", "--", "true", expected_exit_code=2)
    for arguments, message in {
        (mount.path, "--revision=9"): "no revision 9",
        (mount.path, "--tag=absent"): "no tag",
        (mount.path / "tree",): "must be a mount point",
        ("/",): "not a Zenith mount",
    }.items():
        assert message in run_zenith("run", *arguments, "--", "true", expected_exit_code=1).stderr


def test_unused_pinned_revisions_are_dropped_and_a_running_job_keeps_its_own(running_cluster):
    running_cluster.publish({f"{index}/file": "" for index in range(50)}, "/tree")
    mount = running_cluster.start_mount()
    with Shell(ZENITH_BINARY, "run", mount.path, "--", cwd=mount.path) as job:
        for index in range(40):
            revision = running_cluster.publish({"file": str(index)}, "/other")["revision"]
            run_zenith("run", mount.path, f"--revision={revision}", "--", "ls", "-lR", mount.path)
        wait_until(lambda: mount.get_status()["inode_count"] < 20 * 55)
        assert job.run("/bin/pwd; ls") == f"{mount.path} tree"


def test_mount_again_while_a_job_holds_the_unmounted_one(running_cluster):
    running_cluster.publish({"file": "one"}, "/tree")
    mount = running_cluster.start_mount()
    with Shell(ZENITH_BINARY, "run", mount.path, "--") as job:
        subprocess.run(["umount", "--lazy", mount.path], check=True)
        old_process = mount.process
        mount.start()
        assert (mount.path / "tree/file").read_text() == "one"
        assert job.run(f"cat {mount.path}/tree/file") == "one"
    assert old_process.wait(60) == 0
    assert (mount.path / "tree/file").read_text() == "one"


@pytest.mark.parametrize("number", [2**64 - 2, 10839530715563148753])
def test_revision_number_with_the_key_of_another_node_is_absent(running_cluster, number):
    mount = running_cluster.start_mount()
    for version in "123":
        with pytest.raises(FileNotFoundError):
            os.stat(mount.path / f".zenith/revisions/{number}")
        publish_and_wait(running_cluster, mount, {"file": version})
        assert (mount.path / "tree/file").read_text() == version


@needs_root
def test_switch_does_not_detach_a_file_that_covers_a_published_one(running_cluster, tmp_path):
    running_cluster.publish({"site.conf": "default", "file": "old"}, "/tree")
    mount = running_cluster.start_mount()
    path = mount.path / "tree/site.conf"
    (tmp_path / "local").write_text("local")
    subprocess.run(["mount", "--bind", tmp_path / "local", path], check=True)
    publish_and_wait(running_cluster, mount, {"file": "new"}, "--overlay")
    revision = running_cluster.publish({"site.conf": "changed"}, "/tree", "--overlay")["revision"]
    wait_until(lambda: "would detach" in mount.get_status()["problem"]
               or mount.get_revision() == revision)
    assert path.read_text() == run_zenith("run", mount.path, "--", "cat", path).stdout == "local"
    subprocess.run(["umount", path], check=True)
    mount.wait_for_revision(revision)


@needs_root
@pytest.mark.parametrize("replacement", [{}, {"site.conf": Path("file")}, {"site.conf/file": ""}],
                         ids=["removed", "symlink", "directory"])
def test_switch_keeps_a_covering_file_whose_path_is_removed(cluster, tmp_path, replacement):
    cluster.start_origin()
    cluster.publish({"site.conf": "default", "file": ""}, "/tree")
    mount = cluster.start_mount("--switch", "manual")
    path = mount.path / "tree/site.conf"
    (tmp_path / "local").write_text("local")
    subprocess.run(["mount", "--bind", tmp_path / "local", path], check=True)
    cluster.publish({"file": "", **replacement}, "/tree", "--force")
    assert "would detach" in run_zenith("switch", mount.path, expected_exit_code=1).stderr
    assert path.read_text() == "local"
    cluster.run_publisher_command("rm", "tree", "--force")
    assert "would detach" in run_zenith("switch", mount.path, expected_exit_code=1).stderr
    assert path.read_text() == "local"
    subprocess.run(["umount", path], check=True)
    run_zenith("switch", mount.path)
    assert not path.parent.exists()


@needs_root
def test_failed_manual_switch_leaves_the_mount_healthy(running_cluster):
    running_cluster.publish({"file": "old"}, "/tree")
    mount = running_cluster.start_mount("--switch", "manual")
    subprocess.run(["mount", "--bind", __file__, mount.path / "tree/file"], check=True)
    running_cluster.publish({"file": "new"}, "/tree")
    run_zenith("switch", mount.path, expected_exit_code=1)
    subprocess.run(["umount", mount.path / "tree/file"], check=True)
    run_zenith("probe", mount.path)


def test_revision_file_has_no_hole(running_cluster):
    with open(running_cluster.start_mount().path / ".zenith/revision") as file:
        assert os.lseek(file.fileno(), 0, os.SEEK_DATA) == 0
        assert os.lseek(file.fileno(), 0, os.SEEK_HOLE) == os.fstat(file.fileno()).st_size


def test_switch_warns_if_only_a_lagging_replica_answers(cluster):
    with FaultRelay(cluster.start_origin().port) as relay:
        mirror = cluster.start_replica(upstreams=[relay])
        cluster.publish({"file": "old"}, "/tree")
        mount = cluster.start_mount("--switch", "manual", sources=[cluster.origin, mirror])
        relay.is_cut = True
        cluster.publish({"file": "new"}, "/tree", wait=False)
        cluster.origin.stop()
        assert "a newer revision may exist" in run_zenith("switch", mount.path).stderr
