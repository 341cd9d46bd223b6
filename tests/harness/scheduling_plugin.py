"""A pytest plugin that keeps all xdist workers busy until the last test."""

import itertools
from pathlib import Path

import pytest

# A worker starts a test only once it knows the next one.
QUEUED_TEST_COUNT = 2


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Starts the longest tests first and in different workers."""
    names = (Path(__file__).parent / "longest_tests.txt").read_text().split()
    long_items = [item for name in names for item in items if item.originalname == name]
    short_items = [item for item in items if item.originalname not in names]
    items[:] = filter(None, itertools.chain(*itertools.zip_longest(long_items, short_items)))


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_make_scheduler(config, log):
    from xdist.scheduler import LoadScheduling

    class ShortQueueScheduling(LoadScheduling):
        def _send_tests(self, node, count):
            super()._send_tests(node, min(count, QUEUED_TEST_COUNT - len(self.node2pending[node])))

        def check_schedule(self, node, duration=0):
            if len(self.node2pending[node]) < QUEUED_TEST_COUNT or not self.pending:
                super().check_schedule(node, duration)

    return ShortQueueScheduling(config, log)
