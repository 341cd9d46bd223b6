"""Runs and records the maintenance operations: rollback, tag, gc, repack and key rotation."""

import itertools
import random
import shutil
import threading
from pathlib import Path
from typing import Callable

from harness import run_zenith, wait_until

from . import model
from .events import EventLog
from .publisher import record_update

RETENTION_S = 10
GC_GRACE_S = 10
MOVING_TAG = "stable"
INTERVAL_RANGE_S = (0.5, 3.0)
# The origin is started with both files, so that one is listed while the other is replaced.
SIGNING_KEY_FILES = ("signing.key", "signing-next.key")


class Administrator:
    """`keys` is the directory that `zenith init` filled, and the origin reads its keys from it."""

    def __init__(self, origin_url: str, keys: Path, area_count: int, log: EventLog,
                 choose_revision: Callable[[random.Random], int]) -> None:
        """`choose_revision` returns a recent revision in which every area exists."""
        self._origin_url, self._keys = origin_url, keys
        self._area_count, self._log = area_count, log
        self._choose_revision = choose_revision
        self._publisher_key = keys / "publisher.key"
        self._root_key, self._signing_key = keys / "root.key", keys / SIGNING_KEY_FILES[0]
        self._key_count = self._signing_rotation_count = self._highest_tag_target = 0

    def run(self, stop: threading.Event, generator: random.Random) -> None:
        operations = [self._roll_back, self._collect_garbage, self._rotate_signing_key,
                      self._roll_back, self._collect_garbage, self._rotate_root_key, self._move_tag,
                      self._repack_area]
        for operation in itertools.cycle(generator.sample(operations, len(operations))):
            if stop.wait(generator.uniform(*INTERVAL_RANGE_S)):
                return
            operation(generator)

    def replace_replicas(self, old_urls: list[str], new_urls: list[str]) -> None:
        arguments: list[object] = [
            "replicas", "change", self._origin_url, "--add", ",".join(old_urls + new_urls),
            "--remove", ",".join(old_urls), "--key", self._root_key]
        wait_until(lambda: record_update(self._log, "replica change", arguments).confirmed,
                   "the confirmation of the new replicas")

    def _roll_back(self, generator: random.Random) -> None:
        target = self._choose_revision(generator)
        area = generator.choice([None, *range(self._area_count)])
        path = "/" if area is None else model.get_area_path(area)
        record_update(self._log, "rollback", ["rollback", self._origin_url, target, "--path", path,
                                              "--force", "--key", self._publisher_key],
                      area=area, target_revision=target)

    def _move_tag(self, generator: random.Random) -> None:
        target = self._choose_revision(generator)
        option = "--move-back" if target < self._highest_tag_target else "--force"
        self._highest_tag_target = max(self._highest_tag_target, target)
        record_update(self._log, "tag", ["tag", self._origin_url, MOVING_TAG, option, target,
                                         "--key", self._publisher_key], tagged_revision=target)

    def _repack_area(self, generator: random.Random) -> None:
        path = model.get_area_path(generator.randrange(self._area_count))
        record_update(self._log, "repack",
                      ["repack", self._origin_url, path, "--key", self._publisher_key])

    def _collect_garbage(self, generator: random.Random) -> None:
        record_update(self._log, "gc", ["gc", self._origin_url, "--key", self._publisher_key,
                                        "--keep", f"{RETENTION_S}s", "--grace", f"{GC_GRACE_S}s"])

    def _generate_key(self) -> Path:
        self._key_count += 1
        path = self._keys / f"generated-{self._key_count}.key"
        run_zenith("key", "generate", path)
        return path

    def _rotate_key(self, operation: str, old_key: Path, new_key: Path) -> None:
        """Repeats the command under one publish id until it is confirmed, as the docs advise."""
        arguments: list[object] = ["key", "rotate", self._origin_url, old_key, new_key,
                                   "--key", self._root_key, "--publish-id", new_key.stem]
        wait_until(lambda: record_update(self._log, operation, arguments).confirmed,
                   f"the confirmation of {operation} to {new_key.name}")

    def _rotate_signing_key(self, generator: random.Random) -> None:
        new_key = self._generate_key()
        self._signing_rotation_count += 1
        Path(shutil.copy(new_key, self._keys / "staged")).rename(
            self._keys / SIGNING_KEY_FILES[self._signing_rotation_count % 2])
        self._rotate_key("signing key rotation", self._signing_key, new_key)
        self._signing_key = new_key

    def _rotate_root_key(self, generator: random.Random) -> None:
        new_key = self._generate_key()
        self._rotate_key("root key rotation", self._root_key, new_key)
        self._root_key = new_key
