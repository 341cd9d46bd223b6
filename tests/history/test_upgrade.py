"""A rolling upgrade under load from each earlier release, with mixed versions in every tier."""

import os

import pytest

from .checker import check_history
from .driver import Driver, RunOptions
from .events import Upgrade, load_history

SEED = 2


@pytest.mark.skipif(os.geteuid() != 0, reason="the disks of the nodes are tmpfs mounts")
@pytest.mark.real_time
def test_promises_hold_during_a_rolling_upgrade(tmp_path, old_binary):
    directory = tmp_path / "run"
    Driver(RunOptions(SEED, directory, fault_count=1, old_binary=old_binary)).run()
    history = load_history(directory.glob("*.jsonl"))
    report = check_history(history)
    assert not report.violations, str(report)
    roles = {event.node.split("-")[0] for event in history.get_events(Upgrade)}
    assert roles == {"publisher", "origin", "replica", "proxy", "mount"}
    for name in ("confirmed: publish", "freshness_checks", "jobs", "live_probes", "phases"):
        assert report.counts[name] > 0, str(report)
