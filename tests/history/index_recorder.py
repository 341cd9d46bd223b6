"""Decodes the revision index and the releases of every manifest that a server has stored."""

import functools
import os
from typing import Iterable, Optional

from . import release_model
from .catalog_format import Entry, Reference
from .events import EventLog, StoredIndex
from .repository import Repository
from .signed_format import SignedText, parse_manifest


def _list_children(repository: Repository, directory: Optional[Entry],
                   path: str) -> dict[str, Entry]:
    parent = repository.find_entry(directory, path) if directory else None
    return {os.fsdecode(entry.name): entry
            for entry in repository.list_entries(parent.listing)} if parent else {}


@functools.lru_cache(maxsize=1)
def _describe_releases(repository: Repository, root_catalog: Reference) -> dict[str, str]:
    root = repository.load_root(root_catalog)
    releases = {f"{release_model.NIGHTLY_PATH}/{name}": entry for name, entry
                in _list_children(repository, root, release_model.NIGHTLY_PATH).items()}
    imported_names = _list_children(repository, root, release_model.IMPORT_PATH).keys()
    if imported_names - {release_model.IMPORT_CHECKPOINT_NAME}:
        releases[release_model.IMPORT_PATH] = repository.find_entry(root, release_model.IMPORT_PATH)
    return {path: release_model.describe_files(
        (name, description.split()[-1]) for name, description in repository.describe_tree(entry)
        if description.startswith("f ")) for path, entry in releases.items()}


def _decode_index(repository: Repository, manifest: SignedText) -> StoredIndex:
    index = repository.load_root(manifest.get_reference("revision-index"))
    revisions = {int(name): entry
                 for name, entry in _list_children(repository, index, "revisions").items()}
    head = revisions[manifest.get_number("revision")]
    details = repository.find_entry(head, "details")
    assert details is not None
    return StoredIndex(
        manifest.get_number("revision"), details.target.decode().split(",")[1],
        b"".join(entry.target for entry in _list_children(repository, head, "operations").values())
        .decode().splitlines(), list(revisions),
        {name: int(entry.target)
         for name, entry in _list_children(repository, index, "tags").items()},
        _describe_releases(repository, manifest.get_reference("root")))


def record_indexes(repositories: Iterable[Repository], log: EventLog) -> None:
    """Records each distinct index once. `repositories` must still have all of its objects."""
    recorded = set()
    for repository in repositories:
        for manifest in map(parse_manifest, repository.list_manifests()):
            if (reference := manifest.get_reference("revision-index")) not in recorded:
                recorded.add(reference)
                log.append(_decode_index(repository, manifest))
