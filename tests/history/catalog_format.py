"""A decoder of catalogs and extent pages, written from docs/format.md alone."""

from dataclasses import dataclass, field
from typing import NamedTuple, Optional

import zstandard

HASH_SIZE = 32
COLUMN_COUNT = 7
FILE, DIRECTORY, SYMLINK, PAGED_FILE = range(4)


class FormatError(Exception):
    """Stored bytes contradict docs/format.md."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise FormatError(message)


class Reference(NamedTuple):
    hash: str
    size: int


class Block(NamedTuple):
    pack: Reference
    pack_offset: int
    stored_size: int
    content_size: int
    hash: str


class Extent(NamedTuple):
    block: Optional[Block]  # None for a run of zeros.
    offset: int
    length: int


class Shard(NamedTuple):
    catalog: Reference
    level: int
    first_name: bytes
    last_name: bytes
    name_count: int
    entry_count: int
    byte_count: int


@dataclass
class Listing:
    entries: list["Entry"] = field(default_factory=list)
    shards: list[Shard] = field(default_factory=list)


@dataclass
class Entry:
    name: bytes
    kind: int
    mode: int
    uid: int
    gid: int
    mtime_ns: int
    size: int = 0
    content_hash: str = ""
    extents: tuple[Extent, ...] = ()
    pages: tuple[tuple[Reference, int], ...] = ()
    target: bytes = b""
    listing: Listing = field(default_factory=Listing)
    hard_link: tuple[int, ...] = ()
    attributes: tuple[tuple[bytes, bytes], ...] = ()


def decompress(stored: bytes, content_size: int) -> bytes:
    if len(stored) == content_size:
        return stored
    content: bytes = zstandard.ZstdDecompressor().decompress(stored, max_output_size=content_size)
    require(len(content) == content_size, f"a frame holds {len(content)}, not {content_size} bytes")
    return content


class Column:
    """Reads values from the front of a byte string."""

    def __init__(self, data: bytes) -> None:
        self._data, self._offset = data, 0

    def read_bytes(self, size: int) -> bytes:
        self._offset += size
        require(self._offset <= len(self._data), "a column ends inside a value")
        return self._data[self._offset - size:self._offset]

    def read_varint(self) -> int:
        value = 0
        for shift in range(0, 64, 7):
            byte = self.read_bytes(1)[0]
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                return value
        raise FormatError("a varint has more than 64 bits")

    def read_svarint(self) -> int:
        value = self.read_varint()
        return (value >> 1) ^ -(value & 1)

    def read_text(self) -> bytes:
        return self.read_bytes(self._data.index(0, self._offset) + 1 - self._offset)[:-1]

    def read_hash(self) -> str:
        return self.read_bytes(HASH_SIZE).hex()

    def is_consumed(self) -> bool:
        return self._offset == len(self._data)


class Decoder:
    """Decodes one object. `references` collects the (kind, reference) pairs that it contains."""

    def __init__(self, data: bytes, magic: bytes) -> None:
        container = Column(data)
        require(container.read_bytes(4) == magic, f"the magic is not {magic!r}")
        self._version = container.read_varint()
        require(self._version in (1, 2), "the container version is neither 1 nor 2")
        self._columns = []
        for _ in range(COLUMN_COUNT):
            size = container.read_varint()
            stored = container.read_bytes(container.read_varint())
            self._columns.append(Column(decompress(stored, size)))
        require(container.is_consumed(), "bytes follow the last column")
        (self._structure, self._text, self._sizes, self._times, self._extents, self._blocks,
         self._hashes) = self._columns
        self._mtime_seconds = self._mtime_nanoseconds = 0
        self._packs: list[Reference] = []
        self._pack_ends: list[int] = []
        self._defined_blocks: list[Block] = []
        self._block_ends: list[int] = []
        self._last_block_index = -1
        self.references: list[tuple[str, Reference]] = []

    def decode_catalog(self) -> Listing:
        listing = self._read_listing()
        require(listing.entries or listing.shards, "a catalog is empty")
        self._require_consumed()
        return listing

    def decode_extent_page(self) -> tuple[Extent, ...]:
        extents = self._read_extents(self._sizes.read_varint())
        self._require_consumed()
        return extents

    def _require_consumed(self) -> None:
        require(all(column.is_consumed() for column in self._columns), "a column has unread bytes")

    def _read_reference(self, kind: str) -> Reference:
        reference = Reference(self._hashes.read_hash(), self._blocks.read_varint())
        self.references.append((kind, reference))
        return reference

    def _read_listing(self) -> Listing:
        count, has_shards = divmod(self._structure.read_varint(), 2)
        if not has_shards:
            return Listing(entries=[self._read_entry() for _ in range(count)])
        level = self._structure.read_varint()
        return Listing(shards=[
            Shard(self._read_reference("catalog"), level, self._text.read_text(),
                  self._text.read_text(), self._sizes.read_varint(), self._sizes.read_varint(),
                  self._sizes.read_varint())
            for _ in range(count)])

    def _read_entry(self) -> Entry:
        name = self._text.read_text()
        mode, kind = divmod(self._structure.read_varint(), 4)
        uid, gid = self._structure.read_varint(), self._structure.read_varint()
        self._mtime_seconds += self._times.read_svarint()
        self._mtime_nanoseconds += self._times.read_svarint()
        seconds = (self._mtime_seconds + 2**63) % 2**64 - 2**63
        entry = Entry(name, kind, mode, uid, gid, seconds * 10**9 + self._mtime_nanoseconds)
        flags = self._structure.read_varint() if self._version == 2 else 0
        if flags & 1:
            entry.hard_link = (self._structure.read_varint(), self._structure.read_varint(),
                               self._sizes.read_varint())
        if flags & 2:
            entry.attributes = tuple(
                (self._text.read_text(), self._text.read_bytes(self._sizes.read_varint()))
                for _ in range(self._structure.read_varint()))
        if kind == DIRECTORY:
            entry.listing = self._read_listing()
        elif kind == SYMLINK:
            entry.target = self._text.read_text()
            entry.size = len(entry.target)
        else:
            entry.size, entry.content_hash = self._sizes.read_varint(), self._hashes.read_hash()
            if kind == FILE:
                entry.extents = self._read_extents(entry.size)
            while kind == PAGED_FILE and sum(length for _, length in entry.pages) < entry.size:
                entry.pages += ((self._read_reference("extent page"), self._sizes.read_varint()),)
        return entry

    def _read_extents(self, remaining: int) -> tuple[Extent, ...]:
        extents = []
        while remaining > 0:
            selector = self._extents.read_varint()
            block, offset, limit = None, 0, remaining
            if selector != 0:
                if selector != 1:
                    self._last_block_index = self._define_block() if selector == 2 else selector - 3
                block = self._defined_blocks[self._last_block_index]
                offset = self._block_ends[self._last_block_index] + self._extents.read_svarint()
                require(0 <= offset < block.content_size, f"offset {offset} is outside {block}")
                limit = min(limit, block.content_size - offset)
            length = self._extents.read_varint() or limit
            require(length <= limit, f"extent length {length} exceeds {limit}")
            if block is not None:
                self._block_ends[self._last_block_index] = offset + length
            extents.append(Extent(block, offset, length))
            remaining -= length
        return tuple(extents)

    def _define_block(self) -> int:
        distance = self._extents.read_varint()
        if distance == 0:
            self._packs.append(self._read_reference("pack"))
            self._pack_ends.append(0)
        pack_index = -(distance or 1)
        pack_offset = self._pack_ends[pack_index] + self._extents.read_svarint()
        block = Block(self._packs[pack_index], pack_offset, self._blocks.read_varint(),
                      self._blocks.read_varint(), self._hashes.read_hash())
        self._pack_ends[pack_index] = pack_offset + block.stored_size
        self._defined_blocks.append(block)
        self._block_ends.append(0)
        return len(self._defined_blocks) - 1
