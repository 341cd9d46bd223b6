"""Expected: once a lost key change is repeated and confirmed, `zenith export` extends an existing
store again, as mounts adopt revisions again.

The confirming replicas lose their route to the origin, which commits `zenith replicas change`. A
site's periodic export takes that revision from its mirror. The standby takes over, and the operator
repeats the change. `control` omits that one export."""
from _standby_cluster import IS_CONTROL, set_origin_partition, start_standby_cluster
from cluster_harness import Mount, Server, run_scenario, run_zenith, wait_until


def run_exports(cluster):
    def export_store(*options):
        result = run_zenith(
            "export",
            mirror.url,
            "app",
            *cluster.trust,
            "--format",
            "store",
            "--output",
            store_path,
            "--json",
            *options,
        )
        print(
            f"export {' '.join(options)} exited with {result.returncode}:"
            f" {result.stdout.strip() or result.stderr.strip()}"
        )
        return result.returncode

    def change_replicas():
        return run_zenith(
            "replicas",
            "change",
            cluster.origin_urls,
            "--add",
            cluster.replicas[0].url,
            "--key",
            cluster.keys / "root.key",
            "--confirm-timeout",
            "1s",
        )

    start_standby_cluster(cluster, takeover_timeout="5s")
    mirror = Server(
        cluster,
        "replica",
        "mirror",
        [
            *cluster.trust,
            "--upstream",
            cluster.origin.url,
            "--upstream",
            cluster.standby.url,
            "--sync-interval",
            "1s",
        ],
    ).start()
    store_path, revision = cluster.root / "store", cluster.publish_tree("app", {"version": "1"})
    assert wait_until(lambda: mirror.get_revision() >= revision) and export_store() == 0
    mount = Mount(cluster, "mount", [mirror.url], ["--pin-replicas"]).start()
    set_origin_partition(cluster, True)
    assert change_replicas().returncode == 3 and wait_until(
        lambda: mount.get_revision() > revision
    ), "the change was not left unconfirmed"
    assert IS_CONTROL or export_store() == 0
    assert wait_until(cluster.standby.is_healthy), "the standby did not take over"
    set_origin_partition(cluster, False)
    assert wait_until(
        lambda: change_replicas().returncode == 0, 40
    ), "the repetition was not confirmed"
    revision = cluster.publish_tree("app", {"version": "2"}, url=cluster.origin_urls)
    assert wait_until(
        lambda: mount.get_revision() >= revision
    ), "the ordinary mount did not recover"
    if export_store() != 0:
        export_store("--prune")
    version = run_zenith("cat", f"file://{store_path}", "app/version", *cluster.trust).stdout
    print(
        f"the mount shows version {(mount.path / 'app/version').read_text()}, and the store version"
        f" {version}"
    )
    return "stores that cannot be updated", int(version != "2")


run_scenario(run_exports)
