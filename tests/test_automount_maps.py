"""Pinned jobs beside each form of an autofs map. This runs only under scripts/test-kernel."""

import pytest

from harness import wait_until
from harness.worker_node import AS_USER
from test_automount import pytestmark  # noqa: F401
from test_pinned_jobs import publish_file, start_job


@pytest.fixture
def node(start_worker_node):
    return start_worker_node()


def start_automounter(node, master_lines, maps):
    """In `maps`, which holds the files of /etc by name, {options} and {url} are replaced."""
    options = f"trust={node.cluster.trust_key},cache-size=64M"
    url = ":" + node.cluster.origin.url.replace(":", "\\:")
    for name, text in {"auto.master": "\n".join(master_lines), **maps}.items():
        path = node.shared_directory / name
        path.write_text(text.format(options=f"{options},cache=/run/{name}", url=url) + "\n")
        path.chmod(0o755 if text.startswith("#!") else 0o644)
    node.run("""
        cp --preserve=mode auto.* /etc/; echo automount: files >>/etc/nsswitch.conf
        setsid automount --foreground --dont-check-daemon --verbose >automount.log 2>&1 &
    """)
    count_triggers = "grep -c ' - autofs ' /proc/self/mountinfo || true"
    wait_until(lambda: int(node.run(count_triggers)) >= len(master_lines))


def test_entry_is_pinned_in_every_form_of_map_file_and_refused_in_a_program_map(node):
    node.run("ln -s sw /mnt/software")
    entry = "-fstype=zenith,{options} {url}"
    start_automounter(node, [
        "/- auto.relative", "/mnt/typeless /etc/auto.typeless -fstype=zenith",
        "/mnt/including /etc/auto.including", "/mnt/multi /etc/auto.multi",
        "/mnt/bind /etc/auto.bind", "/mnt/program /etc/auto.program",
    ], {
        "auto.relative": f"/mnt/relative {entry}",
        "auto.typeless": "sw -{options} {url}",
        "auto.including": "+/etc/auto.included",
        "auto.included": f"sw {entry}",
        "auto.multi": f"grid /sw {entry}",
        "auto.bind": "app -fstype=bind :/mnt/software/app",
        "auto.program": "#!/bin/sh\ncase $1 in\n"
                        f"sw) printf %s '{entry}' ;;\ndata) echo :/etc ;;\nesac",
    })
    mount_points = ["relative", "typeless/sw", "including/sw", "multi/grid/sw"]
    files = [f"/mnt/{path}/app/file" for path in mount_points] + ["/mnt/bind/app/file"]
    with start_job(node, "", "--all") as job:
        publish_file(node, "two")
        wait_until(lambda: node.run("cat " + " ".join(files)).split() == ["two"] * len(files))
        assert job.run("cat " + " ".join(files)).split() == ["one"] * len(files)
        assert job.run("cat /mnt/program/sw/app/file").startswith("cat: ")
        assert "jobs cannot be pinned" in node.run("cat automount.log")
        assert job.run("ls /mnt/program/data/passwd") == "/mnt/program/data/passwd"


def test_entries_that_no_map_file_names_at_the_job_s_start_are_refused_to_it(node):
    start_automounter(node, ["/mnt/program /etc/auto.program", "/mnt/home /etc/auto.home"], {
        "auto.program": "#!/bin/sh\necho :/mnt/sw/app",
        "auto.home": "etc :/etc",
        "auto.added": "app :/mnt/sw/app\nsw -fstype=zenith,{options} {url}",
    })
    with start_job(node, AS_USER, "--all") as job:
        publish_file(node, "two")
        node.run("cat /etc/auto.added >>/etc/auto.home")
        for directory in ("program/app", "home/app", "home/sw/app"):
            assert job.run(f"cat /mnt/{directory}/file").endswith("Input/output error")
            assert node.run(f"cat /mnt/{directory}/file") == "two"
        assert job.run("cat /mnt/sw/app/file; ls /mnt/home/etc/hosts") == "one /mnt/home/etc/hosts"
