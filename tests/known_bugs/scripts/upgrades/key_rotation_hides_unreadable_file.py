"""Expected: "Replace the signing key" (docs/origin.md) works as written on an origin that runs as
its own user, as docs/installation.md sets it up, or else the error or the origin's log names the
file that it cannot read.

Trigger: root runs `key generate next.key`, and moves that file over the origin's --key. `control`
also changes its owner."""

import json
import os
import shutil
import subprocess

from _upgrades import IS_CONTROL, isolate_host_state, print_result, run_checked
from cluster_harness import ZENITH, Server, read_text, run_scenario, run_zenith, wait_until

SERVER_USER_ID = 4200


def run_test(cluster):
    isolate_host_state(cluster)
    origin, key_path = Server(cluster, "origin", "origin"), cluster.root / "signing.key"
    run_checked("init", origin.directory, "--name", "test", "--keys", cluster.keys)
    shutil.copy(cluster.keys / "signing.key", key_path)
    subprocess.run(["chown", "-R", str(SERVER_USER_ID), origin.directory, key_path], check=True)
    command = [
        shutil.copy(ZENITH, cluster.root / "zenith"),
        "origin",
        origin.directory,
        "--key",
        key_path,
        "--listen",
        f"127.0.0.1:{origin.port}",
    ]
    with open(f"{origin.directory}.log", "w") as log:
        origin.process = subprocess.Popen(
            command,
            stdout=log,
            stderr=log,
            user=SERVER_USER_ID,
            group=SERVER_USER_ID,
            extra_groups=[],
        )
    assert wait_until(origin.is_healthy), read_text(f"{origin.directory}.log")

    run_checked("key", "generate", cluster.keys / "next.key")
    os.rename(cluster.keys / "next.key", key_path)
    if IS_CONTROL:
        os.chown(key_path, SERVER_USER_ID, -1)
    result = print_result(
        "key rotate",
        run_zenith(
            "key",
            "rotate",
            origin.url,
            cluster.keys / "signing.pub",
            cluster.keys / "next.pub",
            "--key",
            cluster.keys / "root.key",
        ),
    )
    messages = (
        result.stderr + read_text(f"{origin.directory}.log") + json.dumps(origin.get_status())
    )
    return "failed rotations without their cause", int(
        result.returncode != 0 and key_path.name not in messages
    )


run_scenario(run_test)
