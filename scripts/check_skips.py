"""Usage: python3 scripts/check_skips.py STAGE [JUNIT_XML...]

Fails if a test was skipped and "STAGE TEST" matches no line of $ZENITH_EXPECTED_SKIPS, which holds
shell patterns.
"""

import fnmatch
import os
import sys
from typing import Iterator
from xml.etree import ElementTree


def list_skipped_tests(report_path: str) -> Iterator[tuple[str, str]]:
    """Yields the name of each skipped test, and the reason."""
    for case in ElementTree.parse(report_path).iter("testcase"):
        if (skip := case.find("skipped")) is not None:
            yield f"{case.get('classname')}::{case.get('name')}", skip.get("message", "")


def main(stage: str, *report_paths: str) -> int:
    patterns = os.environ["ZENITH_EXPECTED_SKIPS"].splitlines()
    exit_code = 0
    for report_path in report_paths:
        for name, reason in list_skipped_tests(report_path):
            if not any(fnmatch.fnmatchcase(f"{stage} {name}", pattern) for pattern in patterns):
                print(f"unexpected skip in stage {stage}: {name}: {reason}")
                exit_code = 1
    return exit_code


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
