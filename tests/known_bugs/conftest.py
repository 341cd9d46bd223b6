"""Every test here is expected to fail, and only in its last statement, which shows the bug.

So a fix, and a set-up that no longer reaches the trigger, both fail the run.
"""

import ast
import inspect
import textwrap
import traceback
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent


def get_last_statement_line(function):
    lines, first_line = inspect.getsourcelines(function)
    statement = ast.parse(textwrap.dedent("".join(lines))).body[0]
    while isinstance(statement, (ast.FunctionDef, ast.With, ast.Try)):
        statement = statement.body[-1]
    return first_line + statement.lineno - 1


def has_failed_in_last_statement(item, call):
    return any(frame.f_code is item.function.__code__
               and line >= get_last_statement_line(item.function)
               for frame, line in traceback.walk_tb(call.excinfo.tb))


def pytest_collection_modifyitems(items):
    for item in items:
        if DIRECTORY in item.path.parents:
            item.add_marker(pytest.mark.xfail(reason="listed in docs/known-issues.md", strict=True))


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if (hasattr(report, "wasxfail") and call.excinfo
            and not call.excinfo.errisinstance(pytest.xfail.Exception)
            and not has_failed_in_last_statement(item, call)):
        report.outcome = "failed"
        del report.wasxfail
