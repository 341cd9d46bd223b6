"""Publishes that remove or replace the path of a mount that the site has made inside the tree."""

import json
from pathlib import Path

import pytest

from harness import wait_until
from harness.fault_relay import FaultRelay
from harness.shell import Shell
from test_pinned_jobs import CALLERS, start_job

READ_SITE_FILE = "cat /mnt/sw/app/site/file"
MOUNT_SITE_DIRECTORY = "mount -t tmpfs tmpfs /mnt/sw/app/site; echo local >/mnt/sw/app/site/file"
LINKED_SITE_TREE = {"file": "two\n", "default/file": "default\n", "site": Path("default")}


def publish_blocked_revision(tree, *nodes):
    """Publishes `tree` at /app, and returns its revision once `nodes` have refused the switch."""
    revision = nodes[0].cluster.publish(tree, "/app", "--force")["revision"]
    for node in nodes:
        wait_until(lambda node=node: f"to {revision}: it changes" in json.loads(
            node.run("zenith status /mnt/sw --json"))["problem"])
        assert f"to {revision}: it changes" in node.run("zenith probe /mnt/sw")
    return revision


@pytest.mark.parametrize("covered_path, tree", [
    ("site/file", {"site/default": "default", "site/file": Path("default")}),
    ("site/file", LINKED_SITE_TREE),
    ("site/file", {"site/file/inner": ""}),
    ("site", LINKED_SITE_TREE),
    ("site", {"site": ""}),
], ids=["file_to_link", "parent_to_link", "file_to_directory", "directory_to_link",
        "directory_to_file"])
def test_conflicting_revision_is_skipped_unless_the_job_names_it(
        start_worker_node, covered_path, tree):
    node = start_worker_node()
    node.wait_for_revision(node.cluster.publish({"site/file": "default"}, "/app")["revision"])
    node.run(f"""
        mkdir /run/site; echo local >/run/site/file
        mount --bind /run/{covered_path} /mnt/sw/app/{covered_path}
    """)
    assert publish_blocked_revision(tree, node) == 3
    assert node.run(READ_SITE_FILE) == "local"
    conflict = f"revision 3 conflicts with the mount at /mnt/sw/app/{covered_path} "
    for caller in CALLERS.values():
        for arguments in ("/mnt/sw", "--all"):
            job = f"{caller} zenith run {arguments} -- {READ_SITE_FILE} /mnt/sw/.zenith/revision"
            assert node.run(f"{job} 2>errors") == "local 2"
            assert f"warning: new jobs get revision 2, because {conflict}" in node.run("cat errors")
        job = f"{caller} zenith run /mnt/sw --revision 3 -- true"
        assert conflict in node.run(job, expected_exit_code=1)
    node.run(f"umount /mnt/sw/app/{covered_path}")
    assert node.run("zenith pins") == "/mnt/sw 3"
    node.wait_for_revision(3)


def test_removal_of_a_mount_point_leaves_the_mount_to_jobs_on_older_revisions(start_worker_node):
    node = start_worker_node()
    node.run(MOUNT_SITE_DIRECTORY)
    publish_blocked_revision({"file": "two"}, node)
    assert node.run(f"zenith run /mnt/sw --tag stable -- {READ_SITE_FILE} 2>errors") == "local"
    assert node.run("zenith run /mnt/sw -- ls /mnt/sw/app") == "file"


def test_switch_keeps_a_mount_on_the_root_of_a_bound_directory(start_worker_node):
    node = start_worker_node()
    node.run("""
        mkdir /mnt/site; mount --bind --make-private /mnt/sw/app/site /mnt/site
        mount -t tmpfs tmpfs /mnt/site; echo local >/mnt/site/file
    """)
    publish_blocked_revision({"file": "two"}, node)
    assert node.run("zenith run /mnt/sw --revision 1 -- cat /mnt/site/file") == "local"


def test_payload_of_a_pilot_whose_own_mount_conflicts_gets_no_older_revision(start_worker_node):
    node = start_worker_node()
    with start_job(node, "") as pilot:
        pilot.run(MOUNT_SITE_DIRECTORY)
        node.wait_for_revision(node.cluster.publish(LINKED_SITE_TREE, "/app")["revision"])
        payload = f"{READ_SITE_FILE} 2>errors || echo refused"
        for arguments in ("/mnt/sw", "--all"):
            assert pilot.run(f"zenith run {arguments} -- {payload}") == "refused"
            errors = node.run("cat errors")
            assert "revision 2 conflicts with the mount at /mnt/sw/app/site" in errors
            assert "no job can start" not in errors
        assert pilot.run(f"zenith run /mnt/sw --revision 1 -- {payload}") == "local"


def test_job_gets_the_live_revision_while_the_catalogs_of_the_newest_are_missing(start_worker_node):
    node = start_worker_node()
    # With this many files, /app has its own catalog.
    files = {f"file{index}": str(index) for index in range(3000)}
    node.cluster.publish(files | {"site": None}, "/app")
    relay = FaultRelay(node.cluster.origin.port)
    node.run(f"""
        umount /mnt/sw
        zenith mount {relay.url} /mnt/sw --trust {node.cluster.trust_key} --cache /run/cache \\
          --cache-size 1G --timeout 3s
        {MOUNT_SITE_DIRECTORY}
    """)
    relay.is_cut = True
    node.cluster.publish(files | LINKED_SITE_TREE, "/app", "--force")
    manifest = node.cluster.origin.fetch("manifest").decode()
    relay.rewrite = lambda path, status, body: (
        503 if path.startswith("/objects/") and path[-62:] not in manifest else status, body)
    relay.is_cut = False
    wait_until(lambda: json.loads(node.run("zenith status /mnt/sw --json"))["job_revision"] == 3)
    job = f"zenith run /mnt/sw -- {READ_SITE_FILE} /mnt/sw/.zenith/revision 2>errors"
    assert node.run(job) == "local 2"
    assert "new jobs get revision 2" in node.run("cat errors")


@pytest.mark.parametrize("covered_path", ["site", "site/inner"])
def test_job_that_starts_in_an_outage_never_follows_a_link_past_the_site_s_mount(
        start_worker_node, covered_path):
    node = start_worker_node()
    # With this many files, each revision of the release has its own catalog.
    files = {f"file{index}": "" for index in range(3000)}
    files |= {"default/file": "default", "default/inner/file": "default", "default/other": "other"}
    node.cluster.publish(files | {"site": Path("default")}, "/release")
    node.cluster.publish(files | {"site/inner/file": "default"}, "/release", "--force")
    node.run("umount /mnt/sw")
    node.mount_repository(options="--timeout 4s")
    path = f"/mnt/sw/release/{covered_path}"
    node.run(f"""
        mount -t tmpfs tmpfs {path}; echo local >{path}/file
        cat /mnt/sw/.zenith/revisions/2/.zenith/revision
    """)
    node.cluster.origin.stop()
    with Shell(*node.command_prefix, *"zenith run /mnt/sw --revision 2 --".split()) as job:
        node.cluster.origin.start()
        wait_until(lambda: node.run(
            "cat /mnt/sw/.zenith/revisions/2/release/default/other 2>&1 || :") == "other")
        read_outside_job = "cat /mnt/sw/.zenith/revisions/2/release/site/other 2>&1 || :"
        assert "No such file" not in node.run(read_outside_job)
        output = job.run(f"cat {path}/file")
        assert output == "local" or covered_path != "site" and "Input/output error" in output
        node.run(f"umount {path}")
    assert node.run(read_outside_job) == "other"
