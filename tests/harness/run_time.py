"""Lets run time pass at an origin, through the record in its state directory."""

import hashlib

from harness.cluster import Server

DAY_MS = 86_400_000


def read_head_age_ms(origin: Server) -> int:
    return int((origin.directory / "state/head-age").read_text().split()[1])


def add_run_time(origin: Server, day_count: int) -> None:
    """Restarts `origin` as if it had run for `day_count` further days without a commit."""
    origin.stop()
    path = origin.directory / "state/head-age"
    text = f"{path.read_text().split()[0]} {read_head_age_ms(origin) + day_count * DAY_MS}"
    path.write_text(f"{text} {hashlib.sha256(text.encode()).hexdigest()}\n")
    origin.start()
