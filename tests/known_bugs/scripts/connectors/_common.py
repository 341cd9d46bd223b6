"""Helpers for the scenarios of this directory."""
import os
import sys

IS_CONTROL = sys.argv[1:2] == ["control"]


def start_cluster(cluster, replica_count=1, lifetime="60s"):
    """Start the servers, and move the default cache and the second record into the temporary
    directory."""
    for variable, name in (("TMPDIR", "scratch"), ("XDG_STATE_HOME", "state")):
        (cluster.root / name).mkdir()
        (cluster.root / name).chmod(0o1777)
        os.environ[variable] = str(cluster.root / name)
    cluster.start_servers(replica_count, lifetime)
    cluster.url = cluster.replicas[0].url
    cluster.trust = ["--trust", cluster.keys / "root.pub"]
