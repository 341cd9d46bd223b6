"""A reader of a repository directory that shares no code with the product."""

import functools
import hashlib
import os
from pathlib import Path
from typing import Iterator, Optional

from . import model
from .catalog_format import (
    DIRECTORY, SYMLINK, Block, Decoder, Entry, Extent, FormatError, Listing, Reference, decompress,
    require,
)
from .signed_format import SignedText, parse_key_list

TypedReference = tuple[str, Reference]

# Both caches are keyed by verified content, so all repositories in a process can share them.
_references_by_object: dict[Reference, list[TypedReference]] = {}
_digests_by_file: dict[tuple[object, ...], str] = {}


class MissingObjectError(FormatError):
    """An object is absent, or its bytes do not match its reference."""


@functools.lru_cache(maxsize=256)
def _decode_catalog(data: bytes) -> tuple[Listing, list[TypedReference]]:
    decoder = Decoder(data, b"ZCAT")
    return decoder.decode_catalog(), decoder.references


class Repository:
    """Reads and verifies the objects in `directory`. Not thread-safe."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._verified_files: dict[Reference, tuple[int, int, int]] = {}

    def get_object_path(self, object_hash: str) -> str:
        return f"{self.directory}/objects/{object_hash[:2]}/{object_hash[2:]}"

    def load_object(self, reference: Reference) -> bytes:
        try:
            data = Path(self.get_object_path(reference.hash)).read_bytes()
        except FileNotFoundError as error:
            raise MissingObjectError(reference.hash) from error
        if Reference(hashlib.sha256(data).hexdigest(), len(data)) != reference:
            raise MissingObjectError(reference.hash)
        return data

    def verify_object(self, reference: Reference) -> None:
        """Like `load_object`, but does not hash a file again while its inode is unchanged."""
        try:
            status = os.stat(self.get_object_path(reference.hash))
        except FileNotFoundError as error:
            raise MissingObjectError(reference.hash) from error
        identity = (status.st_ino, status.st_ctime_ns, status.st_size)
        if self._verified_files.get(reference) != identity:
            self.load_object(reference)
            self._verified_files[reference] = identity

    def _list_references(self, kind: str, reference: Reference) -> list[TypedReference]:
        if kind == "pack":
            return []
        if reference not in _references_by_object:
            data = self.load_object(reference)
            if kind == "catalog":
                references = _decode_catalog(data)[1]
            elif kind == "extent page":
                decoder = Decoder(data, b"ZEXT")
                decoder.decode_extent_page()
                references = decoder.references
            else:
                key_list = parse_key_list(data)
                references = ([("key list", key_list.get_reference("previous"))]
                              if key_list.get_number("number") > 1 else [])
            _references_by_object[reference] = references
        return _references_by_object[reference]

    def list_missing_objects(self, manifest: SignedText,
                             visited: Optional[set[Reference]] = None) -> list[str]:
        """Returns the hashes of the absent or damaged objects that `manifest` reaches.

        Objects in `visited` are skipped with all that they reach; the others are added to it.
        """
        visited = set() if visited is None else visited
        pending = [("key list", manifest.get_reference("key-list")),
                   ("catalog", manifest.get_reference("revision-index")),
                   ("catalog", manifest.get_reference("root"))]
        missing = []
        while pending:
            kind, reference = pending.pop()
            if reference not in visited:
                visited.add(reference)
                try:
                    self.verify_object(reference)
                    pending += self._list_references(kind, reference)
                except MissingObjectError:
                    missing.append(reference.hash)
        return missing

    def audit_objects(self, manifest: SignedText, visited: set[Reference], start: float,
                      end: float) -> list[str]:
        """Like `list_missing_objects`, for a manifest that was served between `start` and `end`.

        This class sees only the present, so the audit must end within the grace period of gc.
        """
        return self.list_missing_objects(manifest, visited)

    def list_manifests(self) -> list[bytes]:
        return [(self.directory / "manifest").read_bytes()]

    def load_catalog(self, reference: Reference) -> Listing:
        return _decode_catalog(self.load_object(reference))[0]

    def load_root(self, reference: Reference) -> Entry:
        entries = self.load_catalog(reference).entries
        require([entry.name for entry in entries] == [b"root"], f"{reference} is no root catalog")
        return entries[0]

    def list_entries(self, listing: Listing, first_name: bytes = b"") -> Iterator[Entry]:
        """Yields the entries of a directory in order, from `first_name` on."""
        yield from (entry for entry in listing.entries if entry.name >= first_name)
        for shard in listing.shards:
            if shard.last_name >= first_name:
                yield from self.list_entries(self.load_catalog(shard.catalog), first_name)

    def find_entry(self, directory: Entry, path: str) -> Optional[Entry]:
        for name in os.fsencode(path).split(b"/"):
            entry = next(self.list_entries(directory.listing, name), None)
            if entry is None or entry.name != name:
                return None
            directory = entry
        return directory

    def list_revisions(self, manifest: SignedText, first: int = 0) -> dict[int, Reference]:
        """Returns the root catalog of each retained revision from `first` on."""
        index = self.load_root(manifest.get_reference("revision-index"))
        revisions = self.find_entry(index, "revisions")
        assert revisions is not None
        roots = {}
        for entry in self.list_entries(revisions.listing, b"%020d" % first):
            tree = self.find_entry(entry, "tree")
            assert tree is not None and len(tree.listing.shards) == 1
            roots[int(entry.name)] = tree.listing.shards[0].catalog
        return roots

    def list_purged_packs(self, manifest: SignedText) -> set[str]:
        if not manifest.list_values("purge-list"):
            return set()
        root = self.load_root(manifest.get_reference("purge-list"))
        return {entry.name.decode() for entry in self.list_entries(root.listing)}

    def _load_block(self, block: Block) -> bytes:
        stored = self.load_object(block.pack)[block.pack_offset:][:block.stored_size]
        require(hashlib.sha256(stored).hexdigest() == block.hash, f"wrong hash in {block}")
        return decompress(stored, block.content_size)

    def _list_extents(self, entry: Entry) -> Iterator[Extent]:
        yield from entry.extents
        for page, _ in entry.pages:
            yield from Decoder(self.load_object(page), b"ZEXT").decode_extent_page()

    def read_file(self, entry: Entry) -> bytes:
        content = b"".join(
            bytes(length) if block is None else self._load_block(block)[offset:offset + length]
            for block, offset, length in self._list_extents(entry))
        require(len(content) == entry.size, f"{entry.name!r} has the wrong size")
        require(hashlib.sha256(content).hexdigest() == entry.content_hash,
                f"{entry.name!r} does not match its content hash")
        return content

    def describe_tree(self, entry: Entry, path: str = "") -> Iterator[tuple[str, str]]:
        """Yields (path, description) of `entry` and all below it, as `model.describe_node`."""
        kind = {DIRECTORY: "d", SYMLINK: "l"}.get(entry.kind, "f")
        payload = os.fsdecode(entry.target)
        if kind == "f":
            key = (entry.content_hash, entry.extents, entry.pages)
            if key not in _digests_by_file:
                _digests_by_file[key] = model.compute_digest(self.read_file(entry))
            payload = _digests_by_file[key]
        metadata = model.describe_metadata(kind, entry.mode, entry.mtime_ns, entry.size)
        yield path, f"{metadata} {payload}"
        for child in self.list_entries(entry.listing):
            yield from self.describe_tree(child, os.path.join(path, os.fsdecode(child.name)))
