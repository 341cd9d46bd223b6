"""Expected: if the installed program cannot take over a mount, the running one stays, and jobs
continue. (docs/workers.md: "If that fails, the old ones stay"; docs/installation.md, Downgrading,
step 4).

Trigger: a worker is downgraded to 0.3.0, and one of its repositories has format version 2, the
default of `zenith init`. 0.1.0 and 0.2.0 behave alike. `control` creates format version 1. Needs
scripts/build-old-versions."""

import os
import shutil
import subprocess
from pathlib import Path

from _upgrades import (
    IS_CONTROL,
    get_program,
    print_result,
    publish_files,
    run_version,
    start_deployment,
)
from cluster_harness import ZENITH, Mount, read_text, run_scenario


def run_test(cluster):
    start_deployment(cluster, replica_count=1, init_options=["--format-version", "1"] * IS_CONTROL)
    publish_files(cluster, "app/v1", {"data": "content\n"})
    program = Path(shutil.copy(ZENITH, cluster.root / "zenith"))
    mount = Mount(cluster, "mount", [cluster.replicas[0].url])
    mount.command[0] = program
    mount.start()
    job = subprocess.Popen(
        [
            ZENITH,
            "run",
            mount.path,
            "--",
            "sh",
            "-c",
            f"echo started; read line; cat {mount.path}/app/v1/data 2>&1",
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    assert job.stdout.readline() == "started\n"
    os.rename(shutil.copy(get_program("0.3.0"), cluster.root / "staged"), program)
    print_result("reload", run_version("0.3.0", "reload", mount.path))
    output = job.communicate("\n")[0]
    print(
        f"the job read {output!r}\nthe mount's log ends with:",
        *read_text(f"{mount.path}.log").splitlines()[-2:],
        sep="\n",
    )
    return "jobs that lost their mount", int(output != "content\n")


run_scenario(run_test)
