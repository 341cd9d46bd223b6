"""The check of revisions against their parents names the promise of each planted violation."""

import dataclasses

import pytest

from .check_releases import check_revision_graph
from .events import History, StoredIndex, Update
from .release_model import IMPORT_PATH, get_expected_digest, get_release_name, get_release_path
from .timeline import Counts, Timeline

RELEASE_NUMBERS = (1, 2, 3, 4)


def make_index(revision, parent, publish_id="", operations=(), **fields):
    """Returns the child of `parent` that differs from it in `fields`."""
    return dataclasses.replace(
        parent, revision=revision, publish_id=publish_id or f"id-{revision}",
        operations=list(operations),
        **{"retained_revisions": [*parent.retained_revisions, revision], **fields})


def make_command(time, operation, revision, number=5, confirmed=True, refused=False):
    publish_id = "" if operation in ("gc", "import", "publish") else f"{operation}-{number}"
    return Update(time, time + 1, operation, confirmed, revision, refused=refused,
                  release_number=number, publish_id=publish_id)


def make_correct_events():
    """Revision N adds and tags release N at 10 * N s. Revision 5 is a publish at 50 s."""
    events = [index := StoredIndex(0, "", [], [0], {}, {})]
    for number in RELEASE_NUMBERS:
        name = get_release_name(number)
        index = make_index(
            number, index, f"release-{number}", [f"set-tag {name}"],
            tags={**index.tags, name: number},
            releases={**index.releases,
                      get_release_path(number): get_expected_digest("release", number)})
        events += [make_command(10 * number, "release", number, number), index]
    return [*events, make_command(50, "publish", 5), make_index(5, index)]


*_, PARENT, _, HEAD = make_correct_events()


def make_child(*arguments, **fields):
    return make_index(6, HEAD, *arguments, **fields)


def omit_releases(*numbers):
    return {path: digest for path, digest in HEAD.releases.items()
            if path not in map(get_release_path, numbers)}


def omit_tag(number):
    return {name: revision for name, revision in HEAD.tags.items() if revision != number}


def add_import(number):
    return {**HEAD.releases, IMPORT_PATH: get_expected_digest("import", number)}


STRIPPED_RELEASES = {**HEAD.releases, get_release_path(4): get_expected_digest("strip", 4)}
UNTAGGED = make_child(tags=omit_tag(1))
PLANTED_VIOLATIONS = {
    "takeover that drops a confirmed revision": ("durable publish", [make_index(1005, PARENT)]),
    "confirmed removal that its revision lacks": ("durable publish", [
        make_command(60, "strip", 6), make_child()]),
    "confirmed import that its revision lacks": ("durable publish", [
        make_command(60, "import", 6), make_child()]),
    "confirmed tag that its revision lacks": ("durable publish", [
        Update(60, 61, "tag", True, 6, tagged_revision=3), make_child()]),
    "confirmed expire that removes nothing": ("durable publish", [make_command(60, "expire", 5)]),
    "publish id that is applied twice": ("atomic publish", [make_child("release-4")]),
    "compaction that changes a release": ("atomic publish", [
        make_child(releases=STRIPPED_RELEASES)]),
    "refused removal that took effect": ("atomic publish", [
        make_command(60, "strip", None, 4, confirmed=False, refused=True),
        make_child("strip-4", releases=STRIPPED_RELEASES)]),
    "expire that removes a recent release": ("atomic publish", [
        make_command(60, "expire", 6), make_child("expire-5", releases=omit_releases(1, 2))]),
    "import of a tree that no command submitted": ("atomic publish", [
        make_command(60, "import", None, confirmed=False),
        make_child("", ["put /imported"], releases=add_import(4))]),
    "rollback to another revision": ("atomic publish", [
        make_child("", ["copy / / 2"], releases=omit_releases(4))]),
    "two indexes under one number": ("unique revision", [dataclasses.replace(HEAD)]),
    "tag that expires early": ("retention", [
        make_command(46, "gc", 6), make_child(tags=omit_tag(4))]),
    "tag that moves without a command": ("retention", [
        make_child(tags={**HEAD.tags, get_release_name(1): 2})]),
    "tagged revision that expires": ("retention", [
        make_command(100, "gc", 6), make_child(retained_revisions=[2, 3, 4, 5, 6])]),
    "recent revision that expires": ("retention", [
        make_command(60, "publish", 6), make_child(), make_command(62, "gc", 7),
        make_index(7, HEAD, retained_revisions=[0, 1, 2, 3, 4, 6, 7])]),
    "recently tagged revision that expires": ("retention", [
        make_command(60, "publish", 6), UNTAGGED, make_command(62, "gc", 7),
        make_index(7, UNTAGGED, retained_revisions=[2, 3, 4, 5, 6, 7])]),
}
PERMITTED_BEHAVIOURS = {
    "nothing else": [],
    "takeover that drops an unconfirmed revision": [make_child(), make_index(1005, HEAD)],
    "takeover that drops a revision in which a command found nothing to change": [
        Update(60, 61, "format upgrade", True, 6, is_no_op=True), make_child(),
        make_index(1005, HEAD)],
    "removal": [make_command(60, "strip", 6, 4), make_child("strip-4", releases=STRIPPED_RELEASES)],
    "expire": [make_command(60, "expire", 6), make_child("expire-5", releases=omit_releases(1))],
    "import": [make_command(60, "import", 6),
               make_child("", ["put /imported"], releases=add_import(5))],
    "rollback": [make_child("", ["copy / / 3"], releases=omit_releases(4))],
    "expiry of a tag, and later of its revision": [
        make_command(60, "publish", 6), UNTAGGED, make_command(72, "gc", 7),
        make_index(7, UNTAGGED, retained_revisions=[2, 3, 4, 6, 7])],
}


def list_violated_promises(events):
    timeline = Timeline(History([*make_correct_events(), *events]))
    return {violation.promise for violation in check_revision_graph(timeline, Counts())}


@pytest.mark.parametrize("name", PLANTED_VIOLATIONS)
def test_reports_planted_violation(name):
    promise, events = PLANTED_VIOLATIONS[name]
    assert list_violated_promises(events) == {promise}


@pytest.mark.parametrize("name", PERMITTED_BEHAVIOURS)
def test_accepts_permitted_behaviour(name):
    assert list_violated_promises(PERMITTED_BEHAVIOURS[name]) == set()
