"""Records the manifests that a server serves, and audits its directory after each one."""

import http.client
import threading
from pathlib import Path
from typing import Callable, Optional

from . import model
from .catalog_format import FormatError, Reference
from .events import EventLog, ServedManifest, StoredRevision, get_time
from .repository import MissingObjectError, Repository
from .signed_format import SignedText, parse_manifest, read_public_key, verify_manifest

RETRY_INTERVAL_S = 0.02
FULL_AUDIT_INTERVAL_S = 3.0
LONG_POLL_S = 1
REQUEST_TIMEOUT_S = 30

Address = tuple[str, int]

_decoded_areas: dict[Reference, tuple[list[int], list[str], list[int]]] = {}


def _decode_areas(repository: Repository, root: Reference,
                  area_count: int) -> tuple[list[int], list[str], list[int]]:
    """Returns the per-area fields of StoredRevision for the root catalog `root`."""
    if root not in _decoded_areas:
        versions, digests, mtimes_ns = [], [], []
        for area in range(area_count):
            directory = repository.find_entry(repository.load_root(root), model.get_area_path(area))
            file = repository.find_entry(directory, "version") if directory else None
            versions.append(model.parse_version(repository.read_file(file)) if file else 0)
            digests.append(model.describe_collection(repository.describe_tree(directory))
                           if directory else "ENOENT")
            names = repository.find_entry(directory, "names") if directory else None
            mtimes_ns.append(names.mtime_ns if names else 0)
        _decoded_areas[root] = versions, digests, mtimes_ns
    return _decoded_areas[root]


def _get_purge_revision(manifest: SignedText) -> int:
    return manifest.get_number("purge-revision") if manifest.list_values("purge-revision") else 0


class Auditor:
    """Audits one origin or replica, whose directory must be on this machine.

    The directory is read directly, because a replica that is asked for a missing object over HTTP
    fetches it first, which would hide a premature manifest.
    """

    def __init__(self, name: str, is_replica: bool, repository: Repository, trust_key: Path,
                 area_count: int, log: EventLog) -> None:
        self._name, self._is_replica = name, is_replica
        self._trusted_key = read_public_key(trust_key)
        self._area_count, self._log = area_count, log
        self.repository = repository
        self._recorded: set[tuple[int, Reference, int]] = set()
        self._visited: set[Reference] = set()
        self._lock = threading.Lock()
        self._full_audit_time = 0.0
        self.served_manifests: list[bytes] = []
        self.last_served: Optional[ServedManifest] = None

    def run(self, get_address: Callable[[], Optional[Address]], stop: threading.Event) -> None:
        while not stop.wait(RETRY_INTERVAL_S):
            if address := get_address():
                connection = http.client.HTTPConnection(*address, timeout=REQUEST_TIMEOUT_S)
                try:
                    self._follow_manifests(connection, stop)
                except (OSError, http.client.HTTPException):
                    continue
                finally:
                    connection.close()

    def request_full_audit(self) -> None:
        """Makes the audit of the next requested manifest visit every object."""
        self._full_audit_time = 0.0

    def record_stored_revisions(self) -> None:
        """Records the revisions of the stored manifests, including those that no audit saw."""
        with self._lock:
            for data in self.repository.list_manifests():
                self._record_revisions(parse_manifest(data), 0)

    def _follow_manifests(self, connection: http.client.HTTPConnection,
                          stop: threading.Event) -> None:
        """Returns when the server refuses its manifest, and raises when the connection breaks."""
        query, first_revision, previous = "", 0, b""
        while not stop.is_set():
            start = get_time()
            if is_full_audit := not previous or start > self._full_audit_time:
                self._full_audit_time = start + FULL_AUDIT_INTERVAL_S
            connection.request("GET", f"/manifest{query}")
            reply = connection.getresponse()
            data, end = reply.read(), get_time()
            if reply.status != 200:
                return
            if is_full_audit:
                self._visited.clear()
                first_revision = 0
            elif data == previous:
                stop.wait(RETRY_INTERVAL_S)
                continue
            with self._lock:
                served = self.audit_manifest(data, start, end, first_revision)
            self._log.append(served)
            self.served_manifests.append(data)
            self.last_served, previous, first_revision = served, data, max(0, served.revision)
            query = f"?after={first_revision}&wait={LONG_POLL_S}"

    def audit_manifest(self, data: bytes, start: float, end: float,
                       first_revision: int = 0) -> ServedManifest:
        """Audits the manifest `data`, which the server returned between `start` and `end`."""
        served = ServedManifest(self._name, self._is_replica, start, end, end, revision=-1,
                                is_full_audit=not self._visited)
        try:
            manifest = parse_manifest(data)
            served.revision = manifest.get_number("revision")
            if missing := self.repository.audit_objects(manifest, self._visited, start, end):
                served.missing_objects = sorted(
                    set(missing) - set(self._map_later_purges(manifest)))
            self._verify_revisions(manifest, first_revision)
        except MissingObjectError as error:
            served.missing_objects.append(str(error))
        except FormatError as error:
            served.verification_error = str(error)
        if served.missing_objects:
            self._visited.clear()
        served.audit_end = get_time()
        return served

    def _verify_revisions(self, manifest: SignedText, first_revision: int) -> None:
        """If a purge aborts the verification, repeats it for all revisions that the purge left."""
        verify_manifest(manifest, self._trusted_key, self.repository.load_object)
        try:
            self._record_revisions(manifest, first_revision)
        except MissingObjectError as error:
            if (purge := self._map_later_purges(manifest).get(str(error))) is None:
                raise
            self._verify_revisions(purge, 0)

    def _map_later_purges(self, manifest: SignedText) -> dict[str, SignedText]:
        """Returns, by pack, a later manifest that lets the server delete the pack at once."""
        purges = {tuple(later.get_values("purge-list")): later
                  for later in map(parse_manifest, reversed(self.repository.list_manifests()))
                  if _get_purge_revision(later) > manifest.get_number("revision")}
        return {pack: purge for purge in purges.values()
                for pack in self.repository.list_purged_packs(purge)}

    def _record_revisions(self, manifest: SignedText, first_revision: int) -> None:
        purge_revision = _get_purge_revision(manifest)
        roots = list(self.repository.list_revisions(manifest, first_revision).items())
        roots.append((manifest.get_number("revision"), manifest.get_reference("root")))
        for revision, root in roots:
            later_purge = purge_revision if purge_revision > revision else 0
            if (revision, root, later_purge) not in self._recorded:
                areas = _decode_areas(self.repository, root, self._area_count)
                self._log.append(
                    StoredRevision(self._name, revision, root.hash, *areas, later_purge))
                self._recorded.add((revision, root, later_purge))
