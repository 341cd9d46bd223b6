"""The interface of a system under test, and local disk as the reference."""

import abc
import dataclasses
from pathlib import Path

from .network import Network
from .processes import Command, ProcessGroup
from .trees import Tree


@dataclasses.dataclass
class Site:
    """One deployment. All its caches start empty."""
    group: ProcessGroup
    network: Network
    directory: Path
    proxy_count: int
    proxy_urls: list[str] = dataclasses.field(default_factory=list)


class System(abc.ABC):
    """Publishes a tree once, and deploys servers and mounts for it any number of times."""

    def __init__(self, label: str) -> None:
        self.label = label

    @abc.abstractmethod
    def publish_tree(self, tree: Tree) -> None:
        """Publishes `tree`, or selects the cached repository that holds it."""

    @abc.abstractmethod
    def start_servers(self, site: Site) -> None:
        """Starts every process but the mounts, and fills in `site.proxy_urls`."""

    @abc.abstractmethod
    def build_mount_command(self, proxy_urls: list[str], mount_point: Path,
                            state_directory: Path, cache_size_mb: int | None) -> Command:
        """Returns a command that exits once `mount_point` is usable."""

    @abc.abstractmethod
    def count_proxy_requests(self, site: Site) -> int:
        """Returns the number of requests that the proxies have received so far."""

    def get_job_launcher(self, mount_point: Path) -> Command:
        """Returns the words that precede the command of a job."""
        return []


class LocalDisk(System):
    """The source tree itself, in the page cache."""

    def publish_tree(self, tree: Tree) -> None:
        self._directory = tree.directory

    def start_servers(self, site: Site) -> None:
        """Local disk has no servers."""

    def build_mount_command(self, proxy_urls: list[str], mount_point: Path,
                            state_directory: Path, cache_size_mb: int | None) -> Command:
        return ["mount", "--bind", "--read-only", self._directory, mount_point]

    def count_proxy_requests(self, site: Site) -> int:
        return 0
