"""--if-changed downloads no layer and commits nothing if name, digest, platform and options are
unchanged (docs/release-managers.md). The command also has `--exclude ./.singularity.d`, which the
manual gives for omitting the configuration. Its repetitions must make no revision, or the
combination must be refused. With the argument `control`, it excludes another path. Needs skopeo."""

from _common import IS_CONTROL, Registry, print_result, run_change, start_servers
from cluster_harness import run_scenario


def check_repetitions(cluster):
    start_servers(cluster)
    reference = Registry(cluster).push_image("latest", {"version": "1"})
    revisions = set()
    for attempt in range(4):
        print_result(
            f"publish {attempt}",
            run_change(
                cluster,
                "publish",
                reference,
                "--path",
                "image",
                "-q",
                "--if-changed",
                "--exclude",
                "./tmp" if IS_CONTROL else "./.singularity.d",
            ),
        )
        revisions.add(cluster.origin.get_revision())
    return "revisions for an unchanged image", len(revisions) - 1


run_scenario(check_repetitions)
