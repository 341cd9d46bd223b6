"""The short fault run: every fault kind once on every role, with the whole history checked."""

import os
import threading

import pytest

from .checker import check_history
from .commands import HANG_TIMEOUT_S
from .driver import Driver, RunOptions
from .events import Fault, load_history
from .nodes import Node
from .schedule import PlannedFault, generate_rounds, list_fault_cases
from .takeovers import TAKEOVER_FAULTS

SEED = 1
CASES = list_fault_cases({"origin", "replica", "proxy", "mount"})


@pytest.mark.sanitizers
@pytest.mark.skipif(os.geteuid() != 0, reason="the disks of the nodes are tmpfs mounts")
@pytest.mark.real_time
def test_promises_hold_under_every_fault_on_every_role(tmp_path):
    directory = tmp_path / "run"
    Driver(RunOptions(SEED, directory, fault_count=len(CASES), switch_count=50)).run()
    history = load_history(directory.glob("*.jsonl"))
    report = check_history(history)
    assert not report.violations, str(report)
    injected = {(fault.node.split("-")[0], fault.kind) for fault in history.get_events(Fault)}
    assert injected >= {*CASES, ("links", "replica_move"), ("proxy", "site_proxy_loss")}
    for name in ("jobs", "live_probes", "manifest_audits", "manual_switches", "phases",
                 "reported_age_checks", "purged_files", "publish with deltas"):
        assert report.counts[name] > 0, str(report)


@pytest.mark.skipif(os.geteuid() != 0, reason="the disks of the nodes are tmpfs mounts")
@pytest.mark.real_time
def test_promises_hold_when_most_replicas_lose_their_disks(tmp_path, monkeypatch):
    faults = [PlannedFault(f"replica-{index}", "empty_disk", 0, 4, SEED) for index in range(2)]
    monkeypatch.setattr("history.driver.generate_rounds", lambda *_: iter([faults]))
    barrier, erase_disk = threading.Barrier(len(faults)), Node.erase_disk

    def erase_disks_together(node):
        """No replica starts again before all of `faults` have lost their disks."""
        erase_disk(node)
        if node.role == "replica":
            barrier.wait(HANG_TIMEOUT_S)

    monkeypatch.setattr(Node, "erase_disk", erase_disks_together)
    directory = tmp_path / "run"
    Driver(RunOptions(SEED, directory, fault_count=len(faults))).run()
    history = load_history(directory.glob("*.jsonl"))
    report = check_history(history)
    assert not report.violations, str(report)
    injected = {(fault.node, fault.kind) for fault in history.get_events(Fault)}
    assert ("origin", "terminate") in injected


@pytest.mark.skipif(os.geteuid() != 0, reason="the disks of the nodes are tmpfs mounts")
@pytest.mark.real_time
def test_promises_hold_across_takeovers(tmp_path, monkeypatch):
    monkeypatch.setattr(Driver, "_inject_faults", lambda _: None)
    directory = tmp_path / "run"
    Driver(RunOptions(SEED, directory, fault_count=0, takeover_count=len(TAKEOVER_FAULTS))).run()
    history = load_history(directory.glob("*.jsonl"))
    report = check_history(history)
    assert not report.violations, str(report)
    assert {fault.kind for fault in history.get_events(Fault)} >= set(TAKEOVER_FAULTS)


def test_schedule_depends_only_on_the_seed():
    roles = {"o": "origin", "r": "replica", "p": "proxy", "m": "mount"}

    def list_rounds(seed):
        rounds = generate_rounds(seed, roles, long_fault_probability=0.1)
        return [next(rounds) for _ in range(50)]

    assert list_rounds(1) == list_rounds(1) != list_rounds(2)
