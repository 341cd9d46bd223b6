"""Usage: python3 scripts/check_skips.py STAGE [JUNIT_XML...]

Fails if a test was skipped and "STAGE TEST: REASON" matches no line of $ZENITH_EXPECTED_SKIPS,
which holds shell patterns.
"""

import fnmatch
import os
import sys
from typing import Iterator
from xml.etree import ElementTree


def list_skipped_tests(report_path: str) -> Iterator[str]:
    """Yields "TEST: REASON" for each skipped test."""
    for case in ElementTree.parse(report_path).iter("testcase"):
        if (skip := case.find("skipped")) is not None:
            yield f"{case.get('classname')}::{case.get('name')}: {skip.get('message')}"


def main(stage: str, *report_paths: str) -> int:
    patterns = os.environ["ZENITH_EXPECTED_SKIPS"].splitlines()
    exit_code = 0
    for report_path in report_paths:
        for skip in list_skipped_tests(report_path):
            if not any(fnmatch.fnmatchcase(f"{stage} {skip}", pattern) for pattern in patterns):
                print(f"unexpected skip in stage {stage}: {skip}")
                exit_code = 1
    return exit_code


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
