"""Expected: a healthy standby fires no alert of packaging/prometheus/alerts.yml
(docs/monitoring.md, Alerts).

Trigger: a takeover, after which the former origin returns as a standby. Its metrics are sampled for
10 s, and promtool evaluates the installed rules on their extrapolation to 30 minutes. `control`
examines the standby before the takeover. Needs promtool."""

import json
import os
import subprocess
import time

from _upgrades import IS_CONTROL, get_metric, publish_files, start_deployment
from cluster_harness import Server, fetch_text, run_scenario, wait_until

SAMPLE_SECONDS, MINUTE_COUNT = 10, 30


def list_samples(server):
    lines = [
        line.rsplit(" ", 1)
        for line in fetch_text(server.url + "/metrics").splitlines()
        if not line.startswith("#")
    ]
    return {name: float(value) for name, value in lines if "{" not in name}


def evaluate_alert(cluster, server):
    """Return whether ZenithTimestampStale fires. A timestamp that advanced while sampling keeps its
    age, and any other its value."""
    first_samples = list_samples(server)
    time.sleep(SAMPLE_SECONDS)
    samples, now = list_samples(server), time.time()
    series = []
    for name, value in samples.items():
        step = 0
        if name.endswith("_timestamp_seconds"):
            step, value = 60 * (value > first_samples.get(name, value)), value - now
            print(f"{name} is {-value:.0f} s old, and {'advances' if step else 'does not advance'}")
        series.append(
            {
                "series": name + '{job="zenith",instance="standby"}',
                "values": f"{value:.0f}+{step}x{MINUTE_COUNT}",
            }
        )
    test = {
        "rule_files": [os.path.abspath("packaging/prometheus/alerts.yml")],
        "tests": [
            {
                "interval": "1m",
                "input_series": series,
                "alert_rule_test": [
                    {"eval_time": f"{MINUTE_COUNT}m", "alertname": "ZenithTimestampStale"}
                ],
            }
        ],
    }
    (cluster.root / "test.yml").write_text(json.dumps(test))
    result = subprocess.run(
        ["promtool", "test", "rules", cluster.root / "test.yml"], capture_output=True, text=True
    )
    output = result.stdout + result.stderr
    assert result.returncode == 0 or "ZenithTimestampStale" in output, output
    print(output.strip())
    return result.returncode != 0


def run_test(cluster):
    start_deployment(cluster)
    origin = cluster.origin
    standby = Server(
        cluster,
        "origin",
        "standby",
        [*origin.options, "--standby", "--takeover-timeout", "3s", *cluster.trust],
    ).start()
    publish_files(cluster, "app/v1", {"bin/app": "v1"})
    assert wait_until(lambda: get_metric(standby.url, "zenith_origin_standby") == 1)
    if not IS_CONTROL:
        origin.stop()
        assert wait_until(standby.is_healthy, 40), "the standby did not take over"
        standby = origin.start()
        assert wait_until(
            lambda: get_metric(standby.url, "zenith_origin_standby") == 1, 40
        ), "the former origin is no standby"
    return "alerts for a healthy standby", int(evaluate_alert(cluster, standby))


run_scenario(run_test)
