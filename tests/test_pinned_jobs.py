"""`zenith run` on a worker that has the package: the life of a pin, nesting, and the launcher."""

import subprocess
import time
from pathlib import Path

import pytest

from harness import wait_until
from harness.processes import PROJECT_ROOT
from harness.shell import Shell
from harness.worker_node import AS_USER, publish_during_job

LAUNCHER = "/usr/libexec/zenith/zenith-launcher"
NO_REVISION = 2**64 - 1
CALLERS = {"root": "", "launcher": AS_USER, "user_namespace": f"{AS_USER} --no-new-privs"}
for_each_caller = pytest.mark.parametrize("caller", CALLERS.values(), ids=CALLERS)
MOUNT_HUNG_FILE_SYSTEM = """
mkdir /mnt/hung; exec 3<>/dev/fuse
mount -i -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 hung /mnt/hung
"""


@pytest.fixture
def node(start_worker_node):
    return start_worker_node()


def start_job(node, caller, arguments="/mnt/sw"):
    return Shell(*node.command_prefix, *f"{caller} zenith run {arguments} --".split())


def publish_file(node, content):
    revision = node.cluster.publish({"file": f"{content}\n", "site": None}, "/app")["revision"]
    node.wait_for_revision(revision)


@for_each_caller
def test_mount_is_busy_exactly_while_a_job_runs(node, caller):
    with start_job(node, caller):
        assert "busy" in node.run("umount /mnt/sw", expected_exit_code=32)
    node.run(f"{caller} zenith run /mnt/sw -- true; umount /mnt/sw; rmdir /mnt/sw")


def test_mount_stays_busy_after_the_job_closes_its_descriptors(node):
    program = "import os; os.closerange(3, 1024); os.execlp('sh', 'sh')"
    command = [*f"{AS_USER} zenith run /mnt/sw -- python3 -c".split(), program]
    list_held_files = "for pid in $(pgrep -x zenith-hold); do readlink /proc/$pid/fd/* || :; done"
    with Shell(*node.command_prefix, *command):
        wait_until(lambda: "/mnt/sw" in node.run(list_held_files))
        assert "busy" in node.run("umount /mnt/sw", expected_exit_code=32)
    wait_until(lambda: node.run("umount /mnt/sw || true") == "")


@for_each_caller
def test_job_never_reads_the_mount_that_replaces_a_forcibly_removed_one(node, caller):
    with start_job(node, caller) as job:
        publish_file(node, "two")
        node.run("umount --lazy /mnt/sw")
        assert job.run("cat /mnt/sw/app/file") == "one"
        node.run("rmdir /mnt/sw")
        node.mount_repository()
        assert "No such file" in job.run("cat /mnt/sw/app/file")


@for_each_caller
def test_payloads_of_a_pilot_get_the_newest_or_the_named_revision(node, caller):
    read = "cat /mnt/sw/app/file"
    host_mounts = node.run("grep /mnt/sw /proc/self/mountinfo")
    with start_job(node, caller) as pilot:
        node.cluster.publish({"file": "two\n"}, "/app", "--tag", "next")
        publish_file(node, "three")
        assert pilot.run("cd /mnt/sw/app; zenith run /mnt/sw -- cat file") == "three"
        assert pilot.run(f"zenith run --all -- {read}") == "three"
        assert pilot.run(f"zenith run /mnt/sw --tag next -- {read}") == "two"
        payload = f"zenith run /mnt/sw --revision 1 -- {read}"
        assert pilot.run(f"zenith run /mnt/sw -- {payload}") == "one"
        assert pilot.run(f"{read}; echo $ZENITH_REVISION") == "one 1"
        assert node.run("grep /mnt/sw /proc/self/mountinfo") == host_mounts


@for_each_caller
def test_all_mounts_and_their_bind_mounts_are_pinned_and_inner_mounts_stay(node, caller):
    publish_file(node, "two")
    node.mount_repository("'/mnt/other sw'")
    node.run("""
        cd /mnt; mkdir alias app fixed
        mount --bind sw alias; mount --bind sw/app app; mount --bind sw/.zenith/revisions/1 fixed
        mount -t tmpfs tmpfs sw/app/site; echo local >sw/app/site/file
    """)
    if caller == CALLERS["user_namespace"]:  # It starts only if a subdirectory's mount is pinned.
        caller = f"zenith run --all -- {caller}"
    assert node.run("zenith pins") == r"/mnt/other\040sw 2 /mnt/sw 2"
    read = "cat sw/app/file other*/app/file alias/app/file app/file fixed/app/file sw/app/site/file"
    with start_job(node, caller, "--all") as job:
        publish_file(node, "three")
        node.wait_for_revision(3, "'/mnt/other sw'")
        assert job.run(f"cd /mnt; {read}") == "two two two two one local"
        assert job.run(f"cd /mnt; zenith run --all -- {read}") == "three " * 4 + "one local"


@for_each_caller
def test_bind_mounts_keep_their_flags_and_are_empty_if_the_revision_lacks_their_path(node, caller):
    node.wait_for_revision(node.cluster.publish({"file": "new"}, "/added")["revision"])
    node.run("""
        cd /mnt; mkdir added data; touch file
        mount --bind sw/added added; mount --bind sw/added/file file
        mount --bind -o ro,noexec sw/app data
    """)
    if caller == CALLERS["user_namespace"]:
        caller = f"zenith run --all -- {caller}"
    with start_job(node, caller, "/mnt/sw --revision 1") as job:
        assert job.run("ls -A /mnt/added") == ""
        assert job.run("zenith run /mnt/sw -- cat /mnt/added/file") == "new"
        assert "noexec" in job.run("grep '/revisions/1/app /mnt/data ' /proc/self/mountinfo")


@for_each_caller
def test_job_does_not_start_beside_a_dead_mount(node, caller):
    node.mount_repository("/mnt/dead")
    node.run("cd /mnt/dead; umount --force /mnt/dead", expected_exit_code=32)
    output = node.run(f"{caller} zenith run --all -- touch started", expected_exit_code=1)
    assert '"/mnt/dead" is unavailable' in output
    assert not (node.shared_directory / "started").exists()
    assert node.run(f"{caller} zenith run /mnt/sw -- cat /mnt/sw/app/file") == "one"


def test_withheld_mount_is_unreadable_for_a_job_that_cannot_open_the_fuse_device(node):
    node.run("mount --bind /dev/null /dev/fuse")
    job = f"$AS_USER {LAUNCHER} 8388608 0 0 /mnt/sw {NO_REVISION} -- /bin/cat /mnt/sw/app/file"
    assert node.run(job, expected_exit_code=1).endswith("Permission denied")


def test_mount_that_follows_the_selection_of_all_revisions_is_unreadable(node):
    job = f"$AS_USER {LAUNCHER} 8388608 0 0 --all -- /bin/cat /mnt/sw/app/file"
    assert node.run(job, expected_exit_code=1).endswith("not connected")


@for_each_caller
@pytest.mark.parametrize("arguments", ["--all", "/mnt/sw"])
def test_job_receives_no_later_mount_of_a_live_tree(node, caller, arguments):
    node.run("mkdir /run/app /dev/shm/whole")
    with start_job(node, caller, arguments) as job:
        node.run("mount --bind /mnt/sw/app /run/app; mount --bind /mnt/sw /dev/shm/whole")
        node.mount_repository("/run/late")
        assert job.run("find /run/app /dev/shm/whole /run/late -mindepth 1") == ""


@for_each_caller
def test_job_that_starts_without_a_mount_receives_no_later_one(node, caller):
    node.run("umount /mnt/sw")
    with start_job(node, caller, "--all") as job:
        node.mount_repository()
        assert job.run("ls -A /mnt/sw") == ""


@for_each_caller
def test_nested_job_never_reads_the_files_below_an_inner_mount(node, caller):
    node.wait_for_revision(node.cluster.publish({"file": "published"}, "/added")["revision"])
    node.run("mount -t tmpfs tmpfs /mnt/sw/added")
    with start_job(node, caller, "/mnt/sw --tag stable") as job:
        assert "hides the mount at /mnt/sw/added" in job.run("zenith run /mnt/sw -- true")
        assert job.run("zenith run /mnt/sw --revision 1 -- cat /mnt/sw/app/file") == "one"


def test_root_without_cap_sys_admin_starts_a_job_with_sigchld_ignored(node):
    prefix = "setpriv --bounding-set -sys_admin env --ignore-signal=CHLD"
    show = "grep SigIgn /proc/self/status"
    assert node.run(f"{prefix} zenith run /mnt/sw -- {show}") == node.run(f"{prefix} {show}")


def test_job_starts_although_the_source_of_an_unrelated_bind_entry_hangs(node):
    assert node.run(f"""
        {MOUNT_HUNG_FILE_SYSTEM}
        echo '/mnt/hung/project /mnt/project none bind' >/etc/fstab
        zenith run --all -- cat /mnt/sw/app/file
    """) == "one"


@pytest.mark.parametrize("arguments", ["--all", "/mnt/sw"])
def test_job_is_refused_if_the_source_of_an_on_demand_bind_entry_hangs(node, arguments):
    output = node.run(f"""
        {MOUNT_HUNG_FILE_SYSTEM}
        echo '/mnt/hung/project /mnt/project none bind,x-systemd.automount' >/etc/fstab
        zenith run {arguments} --timeout 1s -- true
    """, expected_exit_code=1)
    assert "no job can start" in output and "did not answer within 1 s" in output


def test_job_without_a_namespace_is_refused_on_a_machine_without_mounts(node):
    # The kernel refuses user namespaces inside a chroot.
    node.run("umount /mnt/sw; mkdir /mnt/root; mount --rbind / /mnt/root")
    job = "chroot /mnt/root $AS_USER --no-new-privs zenith run --all -- touch /mnt/shared/started"
    output = node.run(job, expected_exit_code=1)
    assert "no job can start, because a job without a mount namespace" in output
    assert "set-user-ID launcher" in output and "/etc/zenith/no-job-pinning" in output
    assert not (node.shared_directory / "started").exists()


def test_failed_lookup_keeps_the_site_s_mount_in_a_job_that_started_in_an_outage(node):
    # With this many files, each revision of the release has its own catalog.
    files = {f"file{index}": str(index) for index in range(3000)} | {"etc/config": "published"}
    node.cluster.publish(files, "/release")
    node.cluster.publish(files | {"etc/added": ""}, "/release")
    node.run("umount /mnt/sw")
    node.mount_repository(options="--timeout 4s")
    node.run("""
        cd /mnt/sw; mount -t tmpfs tmpfs release/etc; echo site >release/etc/config
        cat .zenith/revisions/2/.zenith/revision
    """)
    node.cluster.origin.stop()
    job = "zenith run /mnt/sw --revision 2 -- cat /mnt/sw/release/etc/config"
    assert node.run(job) == "site"


def test_mount_point_may_be_the_path_of_a_descriptor(node):
    assert node.run("zenith run /dev/fd/7 -- ls /mnt/sw/.zenith 7</mnt/sw") == "revision"


def test_empty_tag_is_refused(node):
    assert "--tag" in node.run("zenith run /mnt/sw --tag '' -- true", expected_exit_code=2)


def test_job_waits_for_a_stopped_mount_and_then_reads_it(node):
    daemon_pid = node.run("zenith status /mnt/sw --json | grep -Po '\"worker_pid\": *\\K\\d+'")
    node.run(f"kill -STOP {daemon_pid}")
    try:
        jobs = [node.start(f"{caller} zenith run --all -- cat /mnt/sw/app/file")
                for caller in CALLERS.values()]
        time.sleep(15)
    finally:
        node.run(f"kill -CONT {daemon_pid}")
    for job in jobs:
        assert job.communicate()[0] == "one\n"


def test_daemon_in_its_own_pid_namespace_drops_only_unused_trees(node):
    node.cluster.publish({f"{index}/file": "" for index in range(50)}, "/tree")
    outside_pid_namespace = [word for word in node.command_prefix if not word.startswith("--pid")]
    command = "unshare --mount-proc zenith run /mnt/sw --revision 1 -- env --chdir=/mnt/sw"
    with Shell(*outside_pid_namespace, *command.split()) as job:
        job.run("mount -t tmpfs tmpfs app/site; touch app/site/marker")
        for index in range(33):
            revision = node.cluster.publish({"file": str(index)}, "/other")["revision"]
            node.run(f"zenith run /mnt/sw --revision {revision} -- ls -lR /mnt/sw")
        count_inodes = "zenith status /mnt/sw --json | grep -Po '\"inode_count\": *\\K[0-9]+'"
        wait_until(lambda: int(node.run(count_inodes)) < 500)
        assert job.run("/bin/pwd; cat app/file; ls app/site") == "/mnt/sw one marker"


def test_launcher_keeps_identity_environment_and_limits(node):
    node.write_script("describe", """
        grep -E '^(Uid|Gid|Groups|Cap|Umask|Sig(Blk|Ign)|NoNewPrivs)' /proc/self/status
        cat /proc/self/limits /proc/self/personality
        readlink /proc/self/ns/user
        stat -c %U /etc/passwd /proc/$$/environ
        touch output; chgrp batch output; chgrp physics output
        tr '\\0' '\\n' </proc/$$/environ | grep -v '^ZENITH_REVISION='
    """)
    prologue = """
        ulimit -s unlimited; ulimit -Sn 300; umask 027; trap '' PIPE HUP XFSZ
        $AS_USER setarch -R env LD_LIBRARY_PATH=/mnt/sw/app LD_PRELOAD=libm.so.6 TMPDIR=/dev/shm \
            GLIBC_TUNABLES=glibc.malloc.check=1 MALLOC_TRACE=x LOCPATH=/x +PLUS=1 EMPTY="""
    expected = node.run(f"{prologue} ./describe")
    assert "LD_LIBRARY_PATH=/mnt/sw/app" in expected and "Groups: 4100 4101" in expected
    assert node.run(f"{prologue} zenith run /mnt/sw -- ./describe") == expected
    dump = node.run("$AS_USER --pdeathsig TERM zenith run /mnt/sw -- setpriv --dump")
    assert "Parent death signal: TERM" in dump


def test_launcher_works_without_user_namespaces_and_with_another_libstdcxx(node):
    # The kernel refuses user namespaces inside a chroot.
    node.run("mkdir /mnt/root; echo broken >libstdc++.so.6; cp libstdc++.so.6 libgcc_s.so.1")
    node.write_script("confine", 'mount --rbind / /mnt/root; chroot /mnt/root $AS_USER "$@"')
    confine = "unshare --mount ./confine env LD_LIBRARY_PATH=/mnt/shared"
    assert "not permitted" in node.run(f"{confine} unshare --user true", expected_exit_code=1)
    publish_file(node, "two")
    assert node.run(f"{confine} zenith run /mnt/sw --tag stable -- cat /mnt/sw/app/file") == "one"


def test_mount_of_an_ordinary_user_is_pinned_only_in_that_user_s_jobs(node):
    node.run(f"""
        $AS_USER mkdir own; install -m 644 {node.cluster.trust_key} root.pub
        $AS_USER zenith mount {node.cluster.origin.url} own --trust root.pub --cache cache
    """)
    assert node.run("zenith pins") == "/mnt/sw 1"
    script = "ls own/.zenith; stat -c %U /etc/passwd"
    assert node.run(f"$AS_USER zenith run --all -- sh -c '{script}'") == "revision root"


def test_stopped_mount_of_a_user_below_1000_does_not_block_other_jobs(node):
    as_owner = "setpriv --reuid 600 --regid 600 --clear-groups"
    node.run(f"""
        echo user_allow_other >>/etc/fuse.conf; echo legacy:x:600:600::/:/bin/sh >>/etc/passwd
        {as_owner} mkdir own; install -m 644 {node.cluster.trust_key} root.pub
        {as_owner} zenith mount {node.cluster.origin.url} own --trust root.pub --cache cache \\
            --allow-other
    """)
    assert node.run("echo UID_MIN 601 >/etc/login.defs; zenith pins | wc -l") == "2"
    daemon_pid = node.run("zenith status own --json | grep -Po '\"worker_pid\": *\\K[0-9]+'")
    node.run(f"echo UID_MIN 500 >/etc/login.defs; kill -STOP {daemon_pid}")
    try:
        for caller in CALLERS.values():
            assert node.run(f"{caller} zenith run --all -- cat /mnt/sw/app/file") == "one"
    finally:
        node.run(f"kill -CONT {daemon_pid}")


@for_each_caller
def test_unmounted_fstab_entry_stops_a_job_unless_it_has_noauto(node, caller):
    node.run("""
        ln -s sw /mnt/link; mkdir /run/absent
        echo 'url /mnt/link/ zenith defaults' >/etc/fstab
        echo 'url /mnt/own zenith user,noauto' >>/etc/fstab
    """)
    assert node.run(f"{caller} zenith pins") == "/mnt/sw 1"
    node.run("echo 'url /run/absent fuse.zenith nofail' >>/etc/fstab")
    output = node.run(f"{caller} zenith run --all -- true", expected_exit_code=1)
    assert "/etc/fstab is not mounted" in output
    node.run("sed -i s/nofail/noauto/ /etc/fstab")
    node.write_script("job", "wait_for_publish; ls -A /run/absent; cat /mnt/sw/app/file")
    job = node.start(f"{caller} zenith run --all -- ./job 2>errors")
    wait_until(lambda: (node.shared_directory / "waiting").exists() or job.poll() is not None)
    node.mount_repository("/run/absent")
    publish_during_job(node, process=job)
    assert job.communicate()[0] == "one\n"
    assert "/etc/fstab is not mounted" in node.run("cat errors")


def test_traced_job_is_pinned_without_capabilities(node):
    publish_file(node, "two")
    assert node.run("""
        $AS_USER strace -f -o /dev/null zenith run /mnt/sw --tag stable -- \\
            grep -h -e one -e CapPrm /mnt/sw/app/file /proc/self/status
    """) == "one CapPrm: " + "0" * 16


def test_job_changes_to_the_revisions_of_another_node(node):
    publish_file(node, "two")
    with start_job(node, AS_USER) as job:
        assert job.run("zenith pins --own") == "/mnt/sw 2"
        run = "zenith run --pins '/mnt/sw {} /elsewhere 1' --"
        assert job.run(run.format(1) + " cat /mnt/sw/app/file") == "one"
        assert job.run(run.format(2) + " printenv ZENITH_REVISION") == "2"
        assert "could not read it" in job.run(run.format("none") + " true")
        for pins in ("none", "'/elsewhere 1'", "'/mnt/sw none /elsewhere 1'"):
            output = job.run(f"zenith run --pins {pins} -- ls -A /mnt/sw")
            assert output.endswith("'/mnt/sw': Transport endpoint is not connected")
    node.run("mkdir /mnt/alias; mount --bind /mnt/sw /mnt/alias")
    with start_job(node, AS_USER) as job:
        assert job.run(run.format(1) + " cat /mnt/sw/app/file /mnt/alias/app/file") == "one one"


def test_launcher_is_static_and_refuses_bad_arguments(node):
    assert node.run(f"stat -c '%a %U' {LAUNCHER}") == "4755 root"
    assert "INTERP" not in node.run(f"readelf --program-headers {LAUNCHER}")
    node.run("ln -s /mnt/sw link; mkdir -m 700 /mnt/private")
    node.run("mount -t tmpfs tmpfs /mnt/sw/.zenith/revisions/0")
    node.mount_repository("/mnt/private/sw")
    for arguments, message in {
        "/etc 1 -- true": "/etc is not a Zenith mount",
        "/mnt/sw/app 1 -- true": "must be a mount point",
        "/mnt/shared/link 1 -- true": "symbolic links",
        "/mnt/private/sw 1 -- true": "Permission denied",
        "/mnt/sw ../.. -- true": "is not a number",
        f"/etc {NO_REVISION} -- true": "/etc is not a Zenith mount",
        f"/mnt/sw/app {NO_REVISION} -- true": "must be a mount point",
        f"/mnt/sw {NO_REVISION + 1} -- true": "is not a number",
        "/mnt/sw -1 -- true": "is not a number",
        "/mnt/sw/.. 1 -- true": "is not a Zenith mount",
        "../sw 1 -- true": "must be a mount point",
        "/proc/self/root/mnt/sw 1 -- true": "symbolic links",
        "'' 1 -- true": "No such file",
        f"/{'x' * 5000} 1 -- true": "too long",
        "$(seq 2050) -- true": "more than 1024",
        "/mnt/sw 0 -- true": "another file system covers",
        "/mnt/sw 9 -- true": "No such file",
        "/mnt/sw 1 --": "no command",
        "": "no command",
    }.items():
        command = f"$AS_USER {LAUNCHER} 8388608 0 0 {arguments}"
        assert message in node.run(command, expected_exit_code=1)
    node.run("$AS_USER zenith run /mnt/sw -- /nonexistent", expected_exit_code=127)
    node.run("$AS_USER zenith run /mnt/sw -- sh -c 'exit 42'", expected_exit_code=42)


def test_mpi_ranks_that_are_pinned_separately_read_each_other_s_memory(node):
    source = PROJECT_ROOT / "tests/mpi_exchange.c"
    subprocess.check_call(["mpicc", source, "-o", node.shared_directory / "exchange"])
    publish_file(node, "two")
    assert node.run("""
        TMPDIR=/dev/shm $AS_USER mpirun -n 2 --oversubscribe --bind-to none --mca pml ob1 \
            --mca oob_tcp_if_include lo --mca btl self,vader \
            --mca btl_vader_single_copy_mechanism cma \
            zenith run /mnt/sw --tag stable -- ./exchange /mnt/sw/app/file
    """) == "one one"


def test_apptainer_container_sees_the_revision_of_its_job(apptainer, node):
    # The user may have no access to the source directory.
    node.run(f"mkdir /mnt/apptainer; mount --bind {apptainer} /mnt/apptainer")
    image = {name: None for name in ("dev", "etc", "mnt/shared", "mnt/sw", "proc", "sys", "usr")}
    links = {name: Path("usr", name) for name in ("bin", "lib", "lib64")}
    node.wait_for_revision(node.cluster.publish({**image, **links}, "/image")["revision"])
    node.write_script("job", "wait_for_publish; cat /mnt/sw/app/file; echo $APPTAINER_CONTAINER")
    container = node.start(
        "$AS_USER zenith run --all -- /mnt/apptainer/bin/apptainer --silent exec --no-home "
        "--bind /usr,/mnt/sw,/mnt/shared /mnt/sw/image /mnt/shared/job"
    )
    publish_during_job(node, process=container)
    assert container.communicate()[0].split() == ["one", "/mnt/sw/image"]
