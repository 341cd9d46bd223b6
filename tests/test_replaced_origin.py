"""Commands that commit nothing do not exit with 0 at an origin that may have been replaced."""

from harness.replication import EXIT_UNCONFIRMED, publish, start_relayed_group
from harness.traces import list_reads, post_report, wait_for_release
from test_trace_learning import OLD, delete_traces


def test_purge_report_needs_the_current_origin(cluster):
    with start_relayed_group(cluster) as relay:
        publish(cluster, "first")
        cluster.run_publisher_command("purge")
        relay.is_cut = True
        result = cluster.run_publisher_command("purge", "--timeout=1s",
                                               expected_exit_code=EXIT_UNCONFIRMED)
        assert "a standby may have replaced it" in result.stderr


def test_deletion_of_traces_needs_the_current_origin(cluster):
    with start_relayed_group(cluster) as relay:
        for path in ("sw/app/v1", "sw/other/v1"):
            cluster.publish(OLD, path)
            assert post_report(cluster.origin, list_reads(path, OLD))[0] == 202
            wait_for_release(cluster, f"/{path}")
        delete_traces(cluster, "/sw/app", "--all")
        relay.is_cut = True
        result = delete_traces(cluster, "/sw/other", "--all", expected_exit_code=EXIT_UNCONFIRMED)
        assert "a standby may have replaced it" in result.stderr
