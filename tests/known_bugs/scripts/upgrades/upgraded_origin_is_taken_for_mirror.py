"""Expected: a healthy origin of 0.4.0 keeps confirming after its upgrade, with a warning until it
has the replica key (docs/replicas.md, The replica key; CHANGELOG.md, Upgrade steps).

Trigger: under 0.4.0, the origin lost its disk, and was recovered on the directory of a mirror that
had been seeded with a copy of a confirming replica. `control` recovers it on a plain copy of that
replica. Needs scripts/build-old-versions."""
import signal
import subprocess

from _upgrades import IS_CONTROL, publish_files, restart_server, start_deployment, start_server
from cluster_harness import Server, read_text, run_scenario, wait_until


def run_test(cluster):
    start_deployment(cluster, version="0.4.0")
    origin = cluster.origin
    publish_files(cluster, "app/v1", {"bin/app": "v1"}, version="0.4.0")
    mirror = Server(cluster, "replica", "mirror", [*cluster.trust, "--upstream", origin.url])
    assert wait_until(lambda: cluster.replicas[0].get_revision() == 1)
    cluster.replicas[0].stop(signal.SIGTERM)
    subprocess.run(["cp", "-a", cluster.replicas[0].directory, mirror.directory], check=True)
    start_server(cluster.replicas[0], "0.4.0")
    assert wait_until(cluster.is_ready)
    if not IS_CONTROL:
        start_server(mirror, "0.4.0")
        assert wait_until(
            lambda: "so it is a mirror" in read_text(f"{mirror.directory}.log"), 40
        ), "the copy did not become a mirror"
        mirror.stop(signal.SIGTERM)

    origin.stop()
    origin.erase_disk()
    mirror.directory.rename(origin.directory)
    start_server(origin, "0.4.0")
    publish_files(cluster, "app/v2", {"bin/app": "v2"}, version="0.4.0")
    restart_server(origin, "0.4.0")
    publish_files(cluster, "app/v3", {"bin/app": "v3"}, version="0.4.0")

    restart_server(origin)
    is_confirmed = cluster.try_publish("app/v4", {"bin/app": "v4"}, "--retry-timeout", "15s")
    print(f"the upgraded origin serves revision {origin.get_revision()}")
    return "upgraded origins that accept no publish", int(not is_confirmed)


run_scenario(run_test)
