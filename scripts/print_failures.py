"""Usage: python3 scripts/print_failures.py STEP_DIRECTORY...

Prints the assertion of each failed test in the JUnit reports of the failed steps of scripts/test.
For a step without a failed test, it prints the end of the log.
"""

import re
import sys
from pathlib import Path
from typing import Iterator
from xml.etree import ElementTree

MAX_LINE_COUNT = 12
MAX_LINE_LENGTH = 300


def list_failed_tests(report_path: Path) -> Iterator[tuple[str, str]]:
    """Yields the name and the assertion of each failed test."""
    for case in ElementTree.parse(report_path).iter("testcase"):
        for failure in (*case.iter("failure"), *case.iter("error")):
            # pytest marks the assertion in its traceback. CTest has only the test's output.
            lines = re.findall(r"^[>E] .*|^\S+: Failure\n(?:.+\n){0,5}",
                               failure.text or case.findtext("system-out") or "", flags=re.M)
            assertion = "\n".join(lines) or failure.get("message") or ""
            yield f"{case.get('classname')}::{case.get('name')}", assertion


def print_lines(heading: str, lines: list[str]) -> None:
    print(f"== FAILED {heading}")
    for line in lines:
        print(f"  {line[:MAX_LINE_LENGTH]}")


def print_failures(step_directory: Path) -> None:
    failed_tests = [test for report_path in step_directory.rglob("*.xml")
                    for test in list_failed_tests(report_path)]
    for name, assertion in failed_tests:
        print_lines(f"{step_directory}: {name}", assertion.splitlines()[:MAX_LINE_COUNT])
    log_path = step_directory / "log"
    if not failed_tests and log_path.exists():
        log_lines = log_path.read_text(errors="replace").splitlines()
        print_lines(str(step_directory), log_lines[-MAX_LINE_COUNT:])


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        print_failures(Path(argument))
