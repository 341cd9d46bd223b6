"""Pinning beside bind mounts that are nested, stale, or copied into a container."""

import pytest

from test_pinned_jobs import CALLERS, for_each_caller, publish_file, start_job


@for_each_caller
def test_bind_mount_of_a_removed_directory_is_replaced_only_for_the_job(start_worker_node, caller):
    node = start_worker_node()
    node.wait_for_revision(node.cluster.publish({"file": "old"}, "/nightly")["revision"])
    node.run("mkdir /mnt/nightly; mount --bind /mnt/sw/nightly /mnt/nightly")
    node.cluster.run_publisher_command("rm", "/nightly")
    node.wait_for_revision(3)
    command = f"{caller} zenith run /mnt/sw --revision 2 -- cat /mnt/nightly/file"
    if caller == CALLERS["user_namespace"]:  # It cannot detach an inherited mount.
        assert "unmount it" in node.run(command, expected_exit_code=1)
    else:
        assert node.run(command) == "old"
    assert node.run("grep -c ' /mnt/nightly ' /proc/self/mountinfo") == "1"


@pytest.mark.parametrize("caller", ["root", "launcher"])
def test_running_job_keeps_a_bound_directory_that_a_switch_removes(start_worker_node, caller):
    node = start_worker_node()
    revision = node.cluster.publish({"lib/file": "old\n", "lib/site": None}, "/nightly")["revision"]
    node.wait_for_revision(revision)
    node.run("""
        cd /mnt; mkdir single double
        for path in single double double sw/app/site; do
          mount --bind sw/nightly/lib $path; mount --make-private $path
        done
        mount -t tmpfs tmpfs single/site; echo local >single/site/file
    """)
    read = "cd /mnt; cat single/file double/file sw/app/site/file"
    host_mounts = node.run("cut -d ' ' -f 1,5 /proc/self/mountinfo")
    with start_job(node, CALLERS[caller]) as job:
        assert node.run("cut -d ' ' -f 1,5 /proc/self/mountinfo") == host_mounts
        node.run("umount /mnt/single/site")  # The switch waits for this.
        node.cluster.run_publisher_command("rm", "/nightly")
        node.wait_for_revision(revision + 1)
        assert job.run(f"{read} single/site/file") == "old old old local"
        node.cluster.publish({"lib/file": "new\n"}, "/nightly")
        publish_file(node, "two")
        assert job.run(read) == "old old old"
        assert job.run(f"zenith run /mnt/sw -- sh -c '{read}'") == "new new new"


def test_user_namespace_beside_a_bound_directory_needs_a_pinned_caller(start_worker_node):
    node, caller = start_worker_node(), CALLERS["user_namespace"]
    node.wait_for_revision(node.cluster.publish({"file": "old\n"}, "/nightly")["revision"])
    node.run("mkdir /mnt/nightly; mount --bind /mnt/sw/nightly /mnt/nightly")
    assert "unmount it" in node.run(f"{caller} zenith run /mnt/sw -- true", expected_exit_code=1)
    with start_job(node, f"zenith run /mnt/sw -- {caller}") as job:
        node.cluster.run_publisher_command("rm", "/nightly")
        node.wait_for_revision(3)
        node.wait_for_revision(node.cluster.publish({"file": "new\n"}, "/nightly")["revision"])
        assert job.run("cat /mnt/nightly/file") == "old"


@pytest.mark.parametrize("caller", ["root", "launcher"])
def test_bind_mount_inside_a_bound_directory_is_pinned_at_both_paths(start_worker_node, caller):
    node = start_worker_node()

    def publish_sites(content):
        tree = {"geneva/file": content, "local/file": content}
        node.wait_for_revision(node.cluster.publish(tree, "/site")["revision"])

    publish_sites("old\n")
    node.run("""
        mkdir /run/site; mount --bind /mnt/sw/site /run/site
        mount --bind /mnt/sw/site/geneva /mnt/sw/site/local
    """)
    publish_sites("new\n")
    # The result must not depend on the mount IDs that the kernel reuses.
    job = f"{CALLERS[caller]} zenith run /mnt/sw --revision 2 --"
    read = f"{job} cat /mnt/sw/site/local/file /run/site/local/file"
    assert node.run(f"for _ in $(seq 20); do {read}; done").split() == ["old"] * 40


@for_each_caller
def test_job_does_not_start_beside_a_bind_mount_of_a_previous_mount(start_worker_node, caller):
    node = start_worker_node()
    node.run("mkdir /mnt/app; mount --bind /mnt/sw/app /mnt/app; umount /mnt/sw")
    node.mount_repository()
    for arguments in ("--all", "/mnt/sw"):
        output = node.run(f"{caller} zenith run {arguments} -- true", expected_exit_code=1)
        assert '"/mnt/app" is unavailable' in output
    node.run(f"umount /mnt/app; {caller} zenith run --all -- true")


@pytest.mark.parametrize("arguments", ["--all", "/mnt/sw"])
def test_payload_in_a_container_gets_one_new_revision_or_is_refused(start_worker_node, arguments):
    node = start_worker_node()
    node.run("mkdir /mnt/app /mnt/fixed; mount --bind /mnt/sw/.zenith/revisions/1/app /mnt/fixed")
    payload = f"zenith run {arguments} -- cat /mnt/sw/app/file"
    # Like a container runtime, this copies only the top mount at each path.
    node.write_script("container", """
        mkdir -p /run/copy; mount -t tmpfs tmpfs /run/copy; mkdir /run/copy/sw /run/copy/app
        mount --rbind /mnt/sw /run/copy/sw; [ $1 = whole ] || mount --bind /mnt/sw/app /run/copy/app
        cd /; umount --lazy /mnt; mount --rbind /run/copy /mnt; umount --lazy /run/copy
        shift; exec "$@"
    """)
    with start_job(node, "", "--all") as pilot:
        assert pilot.run(f"unshare --mount ./container parts {payload} /mnt/app/file") == "one one"
        publish_file(node, "two")
        assert pilot.run(f"{payload} /mnt/fixed/file") == "two one"
        assert pilot.run(f"unshare --mount ./container whole {payload}") == "two"
        output = pilot.run(f"unshare --mount ./container parts {payload}")
        assert output.startswith("zenith run: /mnt/app would keep the caller's revision 1")


def test_job_keeps_a_whole_mount_that_lies_on_a_removed_bound_directory(start_worker_node):
    node = start_worker_node()
    node.run("cd /mnt; mkdir both; mount --bind sw/app/site both; mount --make-private both")
    node.run("mount --bind /mnt/sw /mnt/both")
    with start_job(node, CALLERS["launcher"]) as job:
        node.wait_for_revision(node.cluster.publish({"file": "two\n"}, "/app")["revision"])
        assert job.run("cat /mnt/both/app/file") == "one"


@pytest.mark.parametrize("covered_source", ["sw", "sw/app/site"])
def test_job_reads_a_numbered_bind_mount_that_covers_a_live_one(start_worker_node, covered_source):
    node = start_worker_node()
    node.run(f"""
        cd /mnt; mkdir both; mount --bind --make-private {covered_source} both
        mount --bind sw/.zenith/revisions/1/app both
    """)
    publish_file(node, "two")
    job = "zenith run --all -- cat /mnt/both/file /mnt/sw/app/file"
    assert node.run(job) == "one two"
    assert node.run(f"$AS_USER zenith run /mnt/sw --revision 1 -- {job}") == "one two"


def test_relative_path_is_pinned_in_a_job_that_shares_its_mounts(start_worker_node):
    node = start_worker_node()
    node.run("mkdir -p /mnt/opt/app; mount --bind /mnt/sw/app /mnt/opt/app")
    publish_file(node, "two")
    job = "zenith run --share-mounts /mnt/opt /mnt/sw --revision 1 -- cat app/file"
    assert node.run(f"cd /mnt/opt; {job}") == "one"


def test_job_does_not_start_beside_an_overlay_of_the_live_tree(start_worker_node):
    node = start_worker_node()
    mount = "mount -t overlay overlay /mnt/app -o lowerdir=/run/site:/mnt/sw"
    node.run(f"mkdir /run/site /mnt/app; {mount}/app")
    for arguments in ("--all", "/mnt/sw"):
        output = node.run(f"zenith run {arguments} -- true", expected_exit_code=1)
        assert "an overlay of the live directory" in output
    node.run(f"umount /mnt/app; {mount}/.zenith/revisions/1/app")
    assert node.run("zenith run --all -- cat /mnt/app/file") == "one"


@pytest.mark.parametrize("lower_directory, mount_point", [
    ("app", "/mnt/app"), ("/mnt/link/app", "/mnt/app"), ("/mnt/sw/app", "/mnt/sw/app"),
    ("/mnt/sw", "/mnt/sw"),
], ids=["relative", "symlink", "own_mount_point", "whole_mount"])
def test_overlay_is_found_under_any_name_of_its_lower_directory(
        start_worker_node, lower_directory, mount_point):
    node = start_worker_node()
    node.mount_repository("/mnt/other")
    node.run(f"""
        mkdir /run/site /mnt/app; ln -s sw /mnt/link; cd /mnt/sw
        mount -t overlay overlay {mount_point} -o lowerdir=/run/site:{lower_directory}
    """)
    for arguments in ["--all"] if mount_point == "/mnt/sw" else ["--all", "/mnt/sw"]:
        output = node.run(f"$AS_USER zenith run {arguments} -- true", expected_exit_code=1)
        assert "an overlay of the live directory" in output
    assert node.run("zenith run /mnt/other -- cat /mnt/other/app/file") == "one"


def test_job_starts_beside_an_overlay_of_a_relative_path_in_a_revision(start_worker_node):
    assert start_worker_node().run("""
        mkdir /run/site /mnt/app; cd /mnt/sw/.zenith/revisions/1
        mount -t overlay overlay /mnt/app -o lowerdir=/run/site:app
        cd /mnt/sw; zenith run --all -- cat /mnt/app/file
    """) == "one"


@pytest.mark.parametrize("caller, lower_directory", [("root", "app"), ("launcher", "/mnt/sw/app")])
def test_job_does_not_start_beside_a_fuse_overlay_of_the_live_tree(
        start_worker_node, caller, lower_directory):
    node = start_worker_node()
    mount = "fuse-overlayfs >/dev/null 2>&1 -o lowerdir=/run/site"
    job = f"{CALLERS[caller]} zenith run --all -- cat /mnt/fixed/file"
    assert node.run(f"""
        mkdir -m 700 /run/engine; mkdir /run/site /run/engine/merged /mnt/app /mnt/fixed
        {mount}:/mnt/sw/app /run/engine/merged/
        {mount}:/mnt/sw/.zenith/revisions/1/app /mnt/fixed; {job}
    """) == "one"
    node.run(f"cd /mnt/sw; {mount}:{lower_directory} /mnt/app")
    assert '"/mnt/app" is unavailable: it is an overlay' in node.run(job, expected_exit_code=1)


@pytest.mark.parametrize("command", [
    "cd /mnt/shared; $mount ../app",
    "cd /mnt/app; $mount .",
    "$mount /run/engine/merged; mount --bind /run/engine/merged /mnt/app",
], ids=["parent_relative", "working_directory", "bind_mount"])
def test_fuse_overlay_is_found_under_any_name_of_its_mount_point(start_worker_node, command):
    node = start_worker_node()
    node.run(f"""
        mkdir -m 700 /run/engine; mkdir /run/site /run/engine/merged /mnt/app
        mount="fuse-overlayfs -o lowerdir=/run/site:/mnt/sw/app"
        ({command}) >/dev/null 2>&1
    """)
    output = node.run("zenith run --all -- true", expected_exit_code=1)
    assert '"/mnt/app" is unavailable: it is an overlay' in output


@pytest.mark.parametrize("lower_directory", ["app", "/run/site"], ids=["live", "unrelated"])
def test_job_is_refused_while_a_layer_of_an_overlay_hangs(start_worker_node, lower_directory):
    node = start_worker_node()
    job = "zenith run --all --timeout 100s -- cat /mnt/sw/app/file"
    output = node.run(f"""
        mkdir -m 700 /run/private; mkdir /run/private/hung /run/site /run/export /mnt/project
        fuse-overlayfs -o lowerdir=/run/export /run/private/hung >/dev/null 2>&1
        cd /mnt/sw
        mount -t overlay overlay /mnt/project -o lowerdir=/run/private/hung:{lower_directory}
        pid=$(pidof fuse-overlayfs); trap "kill -CONT $pid" EXIT; kill -STOP $pid
        until grep -q '^State:.T' /proc/$pid/status; do sleep 0.05; done
        cd /; {job}
    """, expected_exit_code=1)
    assert 'no job can start, because "/mnt/project" is unavailable' in output
    assert "did not answer" in output and output.endswith("repair its layers, or unmount it")
    if lower_directory == "app":
        assert "an overlay of the live directory" in node.run(job, expected_exit_code=1)
    else:
        assert node.run(job) == "one"


def test_job_is_refused_beside_an_overlay_with_a_dead_layer(start_worker_node):
    output = start_worker_node().run("""
        mkdir -m 700 /run/private; mkdir /run/private/dead /run/site /run/export /mnt/project
        fuse-overlayfs -o lowerdir=/run/export /run/private/dead >/dev/null 2>&1
        cd /mnt/sw
        mount -t overlay overlay /mnt/project -o lowerdir=/run/site:/run/private/dead:app
        umount --force /run/private/dead
        zenith run --all -- true
    """, expected_exit_code=1)
    assert "may have a layer in the live tree" in output and "not connected" in output


def test_user_s_job_is_refused_beside_a_fuse_overlay_of_a_relative_path(start_worker_node):
    output = start_worker_node().run("""
        mkdir /run/site /mnt/app; cd /mnt/sw
        fuse-overlayfs -o lowerdir=/run/site:app /mnt/app >/dev/null 2>&1
        $AS_USER zenith run --all -- cat /mnt/app/file
    """, expected_exit_code=1)
    assert '"/mnt/app" is unavailable' in output
    assert 'cannot resolve its layer "app"); mount it with absolute paths' in output


def test_job_starts_beside_the_private_overlay_of_a_container(start_worker_node):
    node = start_worker_node()
    assert node.run("""
        mkdir -m 700 /run/engine; mkdir /run/engine/layer /run/engine/merged
        mount -t overlay overlay /run/engine/merged -o lowerdir=/run/engine/layer:/mnt/sw/app
        zenith run --all -- cat /mnt/sw/app/file
    """) == "one"


def test_nested_job_never_reads_an_inner_file_of_its_caller(start_worker_node):
    node = start_worker_node()
    node.wait_for_revision(node.cluster.publish({"geneva": "", "local": ""}, "/site")["revision"])
    node.run("mount --bind /mnt/sw/site/geneva /mnt/sw/site/local")
    with start_job(node, "") as pilot:
        publish_file(node, "two")
        assert "would keep the caller's revision" in pilot.run("zenith run /mnt/sw -- true")


def test_file_of_a_numbered_revision_or_a_previous_mount_stops_no_job(start_worker_node):
    node = start_worker_node()
    publish_file(node, "two")
    job = "zenith run --all -- cat /mnt/sw/app/file /run/file"
    node.run("touch /run/file; mount --bind /mnt/sw/.zenith/revisions/1/app/file /run/file")
    assert node.run(f"zenith run /mnt/sw --revision 1 -- {job}") == "two one"
    node.run("umount /run/file; mount --bind /mnt/sw/app/file /run/file; umount /mnt/sw")
    node.mount_repository()
    assert node.run(job) == "two two"
