"""--platform chooses an image of an index, also for docker:// (docs/release-managers.md, Container
images). The index lists linux/amd64 and linux/amd64/v2, and the configurations state no variant,
which is optional. `--platform linux/amd64/v2` must publish the second image. With the argument
`control`, the source is the same index as an OCI layout. Needs skopeo."""

from _common import IS_CONTROL, Registry, print_result, run_change, start_servers
from cluster_harness import run_scenario


def check_platform(cluster):
    start_servers(cluster)
    registry = Registry(cluster)
    layout = registry.layout
    registry.tags["latest"] = layout.add_index(
        [
            layout.add_labeled_image("baseline", "linux/amd64"),
            layout.add_labeled_image("v2", "linux/amd64/v2", "linux/amd64"),
        ]
    )
    layout.write_index([registry.tags["latest"]])
    source = layout.directory if IS_CONTROL else f"docker://{registry.host}/app:latest"
    print_result(
        "publish",
        run_change(
            cluster, "publish", source, "--path", "image", "--platform", "linux/amd64/v2", "-q"
        ),
    )
    label = cluster.read_published(cluster.origin, "image/label")
    print(f"/image/label is {label!r}, expected 'v2'")
    return "listed platforms that cannot be published", int(label != "v2")


run_scenario(check_platform)
