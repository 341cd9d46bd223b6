"""The model predicts what the probes return on a local filesystem."""

import os

from . import model
from .probes import list_probes, run_probe
from .publisher import write_tree

AREA_COUNT = 2
VERSION_COUNT = 21  # Every combination of the cycling file type and the release name.


def test_model_agrees_with_local_filesystem(tmp_path):
    root_fd = os.open(tmp_path, os.O_RDONLY)
    for version in range(VERSION_COUNT):
        for area in range(AREA_COUNT):
            write_tree(tmp_path / model.get_area_path(area),
                       model.build_tree(area, max(0, version - 1)), model.build_tree(area, version))
        for probe in list_probes(AREA_COUNT):
            result = run_probe(probe.operation, root_fd, probe.get_full_path())
            assert result == probe.get_expected_result([version] * AREA_COUNT), (probe, version)
    os.close(root_fd)
