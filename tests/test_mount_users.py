"""Mounts and pinned jobs of root, of an ordinary user and in a user namespace."""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import ZENITH_BINARY, write_tree
from test_mount_memory import create_memory_cgroup

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root to change users")

AS_USER = "setpriv --reuid 65534 --regid 65534 --clear-groups"

# Containers often restrict /dev/fuse to root. This gives the test's own mount namespace a device
# node with the mode that distributions use, and leaves nothing mounted when the script ends.
PROLOGUE = """
set -eu
mount -t tmpfs -o dev tmpfs devices
mknod -m 666 devices/fuse c 10 229
mount --bind devices/fuse /dev/fuse
trap 'umount --force --lazy mount 2>/dev/null || true' EXIT
"""


@pytest.fixture
def run_script(cluster, tmp_path):
    """Runs a shell script as root in a directory that the ordinary user owns."""
    cluster.start_origin()
    source = write_tree(tmp_path / "source", {"file": "one\n", "private": "private\n"})
    (source / "private").chmod(0o600)
    cluster.publish(source, "/tree", "--keep-modes")
    cluster.publish({"file": "two\n"}, "/later")
    with tempfile.TemporaryDirectory() as name:
        directory = write_tree(Path(name), {"mount": None, "devices": None})
        directory.chmod(0o755)
        shutil.copy(ZENITH_BINARY, directory / "zenith")
        shutil.copy(cluster.trust_key, directory / "root.pub")
        for path in (directory, directory / "mount"):
            os.chown(path, 65534, 65534)
        environment = {
            **os.environ,
            "AS_USER": AS_USER,
            "MOUNT": f"./zenith mount {cluster.origin.url} mount --trust root.pub --cache cache",
        }

        def run(script):
            command = ["unshare", "--mount", "sh", "-c", PROLOGUE + script]
            result = subprocess.run(
                command, cwd=directory, env=environment, capture_output=True, text=True, timeout=300
            )
            assert result.returncode == 0, result.stderr
            return result.stdout.splitlines()

        yield run


def test_other_users_read_and_pin_but_do_not_control_a_root_mount(run_script):
    output = run_script("""
        PATH=/nonexistent $MOUNT
        $AS_USER cat mount/tree/file
        $AS_USER cat mount/tree/private 2>&1 || true
        $AS_USER ./zenith probe mount
        $AS_USER ./zenith run mount --revision 1 -- sh -c 'id -u; ls mount'
        $AS_USER ./zenith switch mount 2>&1 || true
        $AS_USER ./zenith reload mount 2>&1 || true
    """)
    assert output == [
        "one",
        "cat: mount/tree/private: Permission denied",
        "OK: revision 2",
        "65534",
        "tree",
        "zenith switch: permission denied: user 65534 may not switch a mount of user 0",
        "zenith reload: permission denied: user 65534 may not reload a mount of user 0",
    ]


@pytest.mark.skipif(not shutil.which("fusermount3"), reason="needs fusermount3")
def test_ordinary_user_mounts_through_fusermount(run_script):
    output = run_script("""
        $AS_USER $MOUNT
        $AS_USER cat mount/tree/file
        $AS_USER stat -c %u:%g mount/tree/private
        $AS_USER cat mount/tree/private 2>&1 || true
        $AS_USER ./zenith switch mount
        $AS_USER ./zenith run mount --revision 1 -- ls mount
        kill $($AS_USER ./zenith status mount | awk '/^supervisor pid/ {print $3}')
        while grep -q "$PWD/mount " /proc/self/mountinfo; do sleep 0.05; done
    """)
    assert output == ["one", "0:0", "cat: mount/tree/private: Permission denied",
                      "already at revision 2", "tree"]


@pytest.mark.skipif(not shutil.which("fusermount3"), reason="needs fusermount3")
def test_thread_that_hidepid_hides_follows_no_live_symlink(run_script, cluster):
    cluster.publish({"file": "linked\n", "link": Path("file")}, "/links")
    output = run_script("""
        mount -t proc -o hidepid=2 proc /proc
        $AS_USER $MOUNT
        $AS_USER cat mount/links/link
        $AS_USER /usr/bin/python3 -c 'import ctypes
ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)  # PR_SET_DUMPABLE
print(open("mount/links/file").read(), end="")
try:
    open("mount/links/link")
except OSError as error:
    print(error.strerror)'
    """)
    assert output == ["linked", "linked", "Input/output error"]


@pytest.mark.skipif(not shutil.which("fusermount3"), reason="needs fusermount3")
def test_transaction_on_a_mount_through_fusermount_keeps_owners(run_script, cluster):
    output = run_script(f"""
        $AS_USER $MOUNT
        install -o 65534 -m 600 {cluster.publisher_key} key
        TMPDIR=. $AS_USER ./zenith transaction {cluster.origin.url} mount/tree --key key \\
            --keep-modes -- sh -ec '
            cd mount/tree; echo more >>file; umask 077; echo own >new
            if cat private; then exit 1; fi' >&2
        $AS_USER ./zenith switch mount >&2
        $AS_USER sh -ec 'cd mount/tree; stat -c "%n %u %a %s" file private new; cat new'
    """)
    assert output == ["file 0 644 9", "private 0 600 8", "new 65534 600 4", "own"]


@pytest.mark.skipif(not shutil.which("fusermount3"), reason="needs fusermount3")
def test_mount_through_fusermount_drops_inodes_under_a_memory_limit(run_script, cluster):
    if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 18):
        pytest.skip("needs Linux 6.18")
    check_inode_limit_through_fusermount(run_script, cluster)


def check_inode_limit_through_fusermount(run_script, cluster):
    cluster.publish({f"{index // 100}/{index}": "" for index in range(20_000)}, "/nightly/0")
    for index in range(1, 24):
        cluster.run_publisher_command("cp", "nightly/0", f"nightly/{index}")
    with create_memory_cgroup() as cgroup:
        entry_count, inode_count, directory = run_script(f"""
            sh -c "echo \\$\\$ >{cgroup}/cgroup.procs; exec $AS_USER $MOUNT"
            $AS_USER sh -ec '
                top=$PWD; cd mount/nightly/0/0; du -a $top/mount/nightly | wc -l
                $top/zenith status $top/mount --metrics | sed -n "s/^zenith_mount_inodes //p"
                /bin/pwd -P'
        """)
    assert int(entry_count) == 24 * 20_201 + 1 and float(inode_count) < 330_000
    assert directory.endswith("/mount/nightly/0/0")


def test_ordinary_user_mounts_in_a_user_namespace(run_script):
    output = run_script("""
        $AS_USER unshare --map-root-user --mount sh -ec '
            PATH=/nonexistent $MOUNT
            cat mount/tree/private
            ./zenith run mount --revision 1 -- ls mount
            umount mount'
    """)
    assert output == ["private", "tree"]


def test_ordinary_user_changes_a_release_of_root_in_a_transaction(run_script, cluster):
    cluster.publish({"bin/tool": "1\n", "lib/library": "1\n", "share/old": "1\n"}, "/app")
    output = run_script(f"""
        PATH=/nonexistent $MOUNT
        install -o 65534 -m 600 {cluster.publisher_key} key
        TMPDIR=. $AS_USER ./zenith transaction {cluster.origin.url} mount/app --key key -- sh -ec '
            id -u; cat mount/tree/private 2>&1 || cd mount/app
            echo 2 >>bin/tool; mv lib lib64; rm -r share; mkdir share; cp -p bin/tool share/new'
        ./zenith switch mount
        cd mount/app && cat bin/tool && stat -c '%n %u' */*
    """)
    assert output[:2] == ["65534", "cat: mount/tree/private: Permission denied"]
    assert output[-5:] == ["1", "2", "bin/tool 0", "lib64/library 0", "share/new 65534"]


def publish_private_release(cluster, tmp_path, names, script):
    """Publishes the files `names` at /app, with the owners and modes that `script` sets."""
    source = write_tree(tmp_path / "app", dict.fromkeys(names, "1\n"))
    subprocess.run(["sh", "-ec", script], cwd=source, check=True)
    cluster.publish(source, "/app", "--keep-modes")


def test_ordinary_user_keeps_groups_in_a_transaction(run_script, cluster, tmp_path):
    publish_private_release(cluster, tmp_path, ["shared/config", "other/config"],
                            "chown -R 2001:3000 .; chmod 2750 shared; chmod 640 */config")
    output = run_script(f"""
        PATH=/nonexistent $MOUNT
        install -o 2001 -m 600 {cluster.publisher_key} key
        install -o 2001 -g 3000 -d work source source/copy
        run_transaction() {{
            TMPDIR=work setpriv --reuid 2001 --regid 2001 --groups 3000 ./zenith transaction \
                {cluster.origin.url} mount/app --key key "$@" 2>&1 && ./zenith switch mount
        }}
        run_transaction --keep-modes -- sed -i s/1/2/ mount/app/other/config | grep 'another group'
        run_transaction --keep-modes -- cp -a mount/app/shared mount/app/2 | grep 'another group'
        run_transaction -- sh -c 'chgrp 3000 mount/app' | grep -o 'sg GROUP'
        run_transaction --keep-modes -- sed -i s/1/2/ mount/app/shared/config
        run_transaction -- rsync -a source/ mount/app/new
        cd mount/app && stat -c '%n %g' shared/config new/copy
    """)
    assert output[-2:] == ["shared/config 3000", "new/copy 2001"]


def test_ordinary_user_changes_a_group_or_publishes_nothing(run_script, cluster, tmp_path):
    publish_private_release(cluster, tmp_path, ["solver/program", "shared/data/file"],
                            "chown -R 2001:100 .; chmod 2755 shared; chmod 750 shared/data")
    output = run_script(f"""
        PATH=/nonexistent $MOUNT
        install -o 2001 -m 600 {cluster.publisher_key} key
        install -o 2001 -d work
        run_transaction() {{
            TMPDIR=work setpriv --reuid 2001 --regid 3000 --groups 100 ./zenith transaction \
                {cluster.origin.url} mount/app --key key --keep-modes -- sh -ec "cd mount/app; $1" \
                2>&1 && ./zenith switch mount
        }}
        run_transaction 'cp -a shared/data copy' | grep 'another group'
        run_transaction 'mkdir -m 750 shared/new; chgrp 3000 shared/new' | grep 'another group'
        run_transaction 'chown --reference=solver shared/data' | grep 'another group'
        run_transaction 'chown 2001:3000 solver; chmod 710 solver' | grep 'another group'
        run_transaction 'chown 2001:3000 shared; umask 027; >shared/new' | grep 'another group'
        run_transaction 'cp -a shared/data shared/copy; chown --reference=solver shared'
        run_transaction 'chgrp -R 3000 solver; chmod -R o= solver'
        cd mount/app && stat -c '%n %g' shared shared/copy solver solver/program
    """)
    assert output[-4:] == ["shared 100", "shared/copy 100", "solver 3000", "solver/program 3000"]


def test_ordinary_user_mount_preloads_files_that_no_job_has_opened(cluster, run_script):
    files = {f"lib/{index}": f"{index:200000}" for index in range(20)}
    profile = "zenith-profile 1\n" + "".join(f"0 200000 200000 {name}\n" for name in files)
    cluster.publish({**files, ".zenith-profiles/job": profile}, "/app")
    output = run_script("""
        $AS_USER $MOUNT
        $AS_USER cat mount/app/lib/0 mount/app/lib/1 >/dev/null
        timeout 60 $AS_USER sh -c 'until ./zenith status mount --metrics |
            grep -qE "preloaded_bytes_total ([5-9][0-9]{5}|[0-9]{7})"; do sleep 0.05; done'
        $AS_USER cat mount/app/lib/5
        $AS_USER fusermount3 -u mount
    """)
    assert output == [files["lib/5"]]
