"""Usage: python3 scripts/check_skips.py STAGE [JUNIT_XML...]

Fails if a test was skipped and "STAGE TEST: REASON" matches no line of $ZENITH_EXPECTED_SKIPS,
which holds shell patterns.
"""

import fnmatch
import os
import re
import sys
from collections import Counter
from typing import Iterator
from xml.etree import ElementTree


def list_skipped_tests(report_path: str) -> Iterator[str]:
    """Yields "TEST: REASON" for each skipped test."""
    for case in ElementTree.parse(report_path).iter("testcase"):
        if (skip := case.find("skipped")) is not None:
            # CTest has the reason of GTEST_SKIP only in the test's output.
            match = re.search(r": Skipped\n(.*)", case.findtext("system-out", ""))
            reason = match[1] if match else skip.get("message")
            yield f"{case.get('classname')}::{case.get('name')}: {reason}"


def main(stage: str, *report_paths: str) -> int:
    patterns = os.environ["ZENITH_EXPECTED_SKIPS"].splitlines()
    exit_code = 0
    reason_counts: Counter[str] = Counter()
    for report_path in report_paths:
        for skip in list_skipped_tests(report_path):
            if any(fnmatch.fnmatchcase(f"{stage} {skip}", pattern) for pattern in patterns):
                reason_counts[skip.partition(": ")[2]] += 1
            else:
                print(f"unexpected skip in stage {stage}: {skip}")
                exit_code = 1
    for reason, test_count in reason_counts.items():
        print(f"expected skips in stage {stage}: {test_count}: {reason}")
    return exit_code


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
