"""Checks each revision against its parent: its releases, its tags and the revisions it retains."""

import bisect
import itertools
import math
from typing import Iterator, Optional

from . import release_model
from .administrator import MOVING_TAG, RETENTION_S
from .events import StoredIndex, Update
from .release_model import IMPORT_PATH, KEPT_RELEASE_COUNT, TAG_LIFETIME_S
from .timeline import Counts, Timeline, Violation, group_by

Releases = dict[str, str]


def _get_parent_revision(index: StoredIndex) -> int:
    return max((number for number in index.retained_revisions if number < index.revision),
               default=-1)


class RevisionGraph:
    """The stored indexes with their parents, and bounds on the time of each commit."""

    def __init__(self, timeline: Timeline) -> None:
        self.indexes = {index.revision: index for index in timeline.history.get_events(StoredIndex)}
        self.updates = timeline.history.get_events(Update)
        self.updates_by_id = group_by(self.updates, "publish_id")
        confirmed = sorted((update for update in self.updates
                            if update.confirmed and update.revision is not None
                            and not update.is_no_op),
                           key=lambda update: update.revision or 0)
        self.confirmed_revisions = [update.revision or 0 for update in confirmed]
        # Any other command may report a revision that was committed before its start.
        self._starts = [-math.inf, *itertools.accumulate(
            (update.start if update.operation == "publish" else -math.inf for update in confirmed),
            max)]
        self._ends = [*itertools.accumulate((update.end for update in reversed(confirmed)), min,
                                            initial=math.inf)][::-1]

    def get_parent(self, index: StoredIndex) -> Optional[StoredIndex]:
        """Returns None if a kill has prevented the record of the parent's manifest."""
        return self.indexes.get(_get_parent_revision(index))

    def list_ancestors(self, index: StoredIndex) -> Iterator[StoredIndex]:
        while parent := self.get_parent(index):
            yield parent
            index = parent

    def get_earliest_commit_time(self, revision: int) -> float:
        return self._starts[bisect.bisect_right(self.confirmed_revisions, revision)]

    def get_latest_commit_time(self, revision: int) -> float:
        return self._ends[bisect.bisect_left(self.confirmed_revisions, revision)]


def _check_ancestry(graph: RevisionGraph, index: StoredIndex) -> Iterator[Violation]:
    """Checks that `index` skips no confirmed revision, and repeats no publish id."""
    revisions = graph.confirmed_revisions
    if skipped := revisions[bisect.bisect_right(revisions, _get_parent_revision(index)):
                            bisect.bisect_left(revisions, index.revision)]:
        yield Violation("durable publish", f"revision {index.revision} does not descend from the "
                        f"confirmed revisions {skipped}")
    for number in index.retained_revisions:
        if (index.publish_id and number < index.revision and number in graph.indexes
                and graph.indexes[number].publish_id == index.publish_id):
            yield Violation("atomic publish", f"revisions {number} and {index.revision} both "
                            f"apply the publish id {index.publish_id}")


def _list_expired_paths(releases: Releases) -> list[str]:
    return sorted(releases.keys() - {IMPORT_PATH})[:-KEPT_RELEASE_COUNT]


def _list_permitted_releases(graph: RevisionGraph, index: StoredIndex,
                             parent: StoredIndex) -> Iterator[Releases]:
    """Yields each set of releases that the command of `index` can have made from `parent`."""
    commands = graph.updates_by_id.get(index.publish_id, []) if index.publish_id else []
    command = next((update for update in commands if not update.refused), None)
    root_copies = [line for line in index.operations if line.startswith("copy / / ")]
    if command and command.operation == "expire":
        # It selects the paths at its base revision.
        for base in graph.list_ancestors(index):
            expired_paths = _list_expired_paths(base.releases)
            yield {path: digest for path, digest in parent.releases.items()
                   if path not in expired_paths}
    elif command:
        yield {**parent.releases, release_model.get_release_path(command.release_number):
               release_model.get_expected_digest(command.operation, command.release_number)}
    elif f"put /{IMPORT_PATH}" in index.operations:
        for update in graph.updates:
            if update.operation == "import" and not update.refused:
                yield {**parent.releases, IMPORT_PATH:
                       release_model.get_expected_digest("import", update.release_number)}
    elif root_copies:
        yield graph.indexes.get(int(root_copies[0].split()[-1]), index).releases
    else:
        yield parent.releases


def _has_tag_command(graph: RevisionGraph, index: StoredIndex, name: str) -> bool:
    """Returns whether a command can have given the tag `name` its revision in `index`."""
    if name == MOVING_TAG:
        return any(update.tagged_revision == index.tags[name] and not update.refused
                   for update in graph.updates)
    return index.tags[name] == index.revision and f"set-tag {name}" in index.operations


def _check_tags(graph: RevisionGraph, index: StoredIndex, parent: StoredIndex,
                counts: Counts) -> Iterator[Violation]:
    """Checks that a tag changes only by a command that sets it, or after its lifetime.

    An import removes the tag of its checkpoints.
    """
    for name, _ in parent.tags.items() - index.tags.items():
        if name in index.tags and _has_tag_command(graph, index, name):
            continue
        if (name.endswith("-checkpoint") and name not in index.tags
                and {f"put /{IMPORT_PATH}", f"remove-tag {name}"} <= set(index.operations)):
            continue
        counts["expired_tags"] += 1
        start = min((update.start for update in graph.updates if update.operation == "release"
                     and release_model.get_release_name(update.release_number) == name),
                    default=None)
        if (start is None or name in index.tags
                or graph.get_latest_commit_time(index.revision) < start + TAG_LIFETIME_S):
            yield Violation("retention", f"revision {index.revision} removed or moved the tag "
                            f"{name} before the end of its lifetime")


def _check_retention(graph: RevisionGraph, index: StoredIndex, parent: StoredIndex,
                     counts: Counts) -> Iterator[Violation]:
    """Checks that `index` retains what was current or tagged within RETENTION_S."""
    expired_revisions = set(parent.retained_revisions).difference(index.retained_revisions)
    counts["expired_revisions"] += len(expired_revisions)
    required_revisions = set(index.tags.values())
    cutoff_time = graph.get_latest_commit_time(index.revision) - RETENTION_S
    successor = index
    for ancestor in graph.list_ancestors(index) if expired_revisions else ():
        if graph.get_earliest_commit_time(successor.revision) <= cutoff_time:
            break
        required_revisions |= {ancestor.revision, *ancestor.tags.values()}
        successor = ancestor
    if missing_revisions := required_revisions.difference(index.retained_revisions):
        yield Violation("retention", f"revision {index.revision} does not retain the tagged or "
                        f"recent revisions {sorted(missing_revisions)}")


def _has_effect(update: Update, index: StoredIndex) -> bool:
    """Returns whether `index`, whose revision the confirmed `update` reported, has its change."""
    if update.operation == "tag":
        return index.tags.get(MOVING_TAG) == update.tagged_revision
    if update.operation == "import":
        return index.releases.get(IMPORT_PATH) == release_model.get_expected_digest(
            "import", update.release_number)
    if update.operation == "expire":
        return index.publish_id == update.publish_id or not _list_expired_paths(index.releases)
    if update.operation == "release":
        tag = release_model.get_release_name(update.release_number)
        return index.publish_id == update.publish_id and index.tags.get(tag) == index.revision
    return not update.publish_id or index.publish_id == update.publish_id


def check_revision_graph(timeline: Timeline, counts: Counts) -> Iterator[Violation]:
    graph = RevisionGraph(timeline)
    for index in timeline.history.get_events(StoredIndex):
        if index is not graph.indexes[index.revision]:
            yield Violation("unique revision", f"revision {index.revision} has two indexes")
        yield from _check_ancestry(graph, index)
        if (parent := graph.get_parent(index)) is None:
            continue
        counts["revisions_compared_with_parent"] += 1
        if index.releases not in _list_permitted_releases(graph, index, parent):
            yield Violation("atomic publish", f"no command turns the releases {parent.releases} "
                            f"into {index.releases} of revision {index.revision} "
                            f"({index.publish_id}: {index.operations[:3]})")
        yield from _check_tags(graph, index, parent, counts)
        yield from _check_retention(graph, index, parent, counts)
    for update in graph.updates:
        if (update.confirmed and update.revision in graph.indexes
                and not _has_effect(update, graph.indexes[update.revision or 0])):
            yield Violation("durable publish", f"its revision lacks the confirmed {update}")
