"""A commit whose reply is lost in a restart of the origin is never reported as refused."""

import json

import pytest

from harness import run_zenith, write_tree
from harness.repositories import wait_until_ready

from .publisher import UNKNOWN_OUTCOME_TEXT


@pytest.mark.parametrize("is_revision_expired", [False, True])
def test_commit_that_is_resent_to_a_restarted_origin(cluster, start_relay, tmp_path,
                                                     is_revision_expired):
    origin = cluster.start_origin()
    relay = start_relay(origin)
    base_revision = origin.get_revision()

    # As after a power loss, the connection is reset only when the origin is running again.
    def restart_origin_after_commit(exchange):
        if exchange.method != "POST" or origin.get_revision() == base_revision:
            return
        relay.reply_filters.clear()
        wait_until_ready(origin.restart())
        if is_revision_expired:
            cluster.publish({"file": "later"}, "other")
            cluster.run_publisher_command("gc", "--keep", "0", "--grace", "0")
            wait_until_ready(origin.restart())
        raise ConnectionResetError("the origin has restarted")

    relay.reply_filters.append(restart_origin_after_commit)
    write_tree(tmp_path / "source", {"file": "committed"})
    result = run_zenith(
        "publish", relay.url, tmp_path / "source", "--path", "release", "--json",
        "--key", cluster.publisher_key, expected_exit_code=1 if is_revision_expired else 0)
    if is_revision_expired:
        assert UNKNOWN_OUTCOME_TEXT in result.stderr
        assert "nothing was committed" not in result.stderr
    else:
        reply = json.loads(result.stdout)
        assert (reply["revision"], reply["already_applied"]) == (base_revision + 1, False)
