"""A short run of a site under faults."""

import os

import pytest

from ..events import load_history
from .checker import check_history
from .driver import Driver
from .events import EVENT_TYPES
from .site import RunOptions

FAULTS = [("proxy", "shift_body"), ("mount", "pause_daemon"), ("proxy", "empty_disk"),
          ("proxy", "pause"), ("mount", "kill_daemon"), ("proxy", "corrupt_body"),
          ("proxy", "kill"), ("mount", "reload"), ("plugin", "kill")]


@pytest.mark.skipif(os.geteuid() != 0, reason="pods and pilots need root for their mounts")
@pytest.mark.real_time
def test_promises_hold_at_a_site_under_faults(tmp_path):
    options = RunOptions(seed=1, directory=tmp_path, faults=FAULTS, mount_count=3, runs_gc=False)
    report = check_history(load_history([Driver(options).run()], EVENT_TYPES))
    assert not report.violations, str(report)
    for name in ("jobs: run", "correct results", "disk searches", "site reports", "exports"):
        assert report.counts[name] > 0, str(report)
