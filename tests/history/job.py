"""The program of a pinned job: `python3 -m history.job MOUNTPOINT AREA_COUNT DURATION_S`.

It runs every probe once, in random order and spread over DURATION_S so that switches of the live
mount fall inside the job, and prints the revisions that it read and the results as JSON.
"""

import json
import os
import random
import sys
import time

from .probes import list_probes, read_revision, run_probe

PAUSE_COUNT = 4


def main() -> None:
    root_fd = os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECTORY)
    probes = list_probes(int(sys.argv[2]))
    order = random.sample(range(len(probes)), len(probes))
    results = [""] * len(probes)
    revisions = [read_revision(root_fd)]
    for part_index in range(PAUSE_COUNT):
        time.sleep(float(sys.argv[3]) / PAUSE_COUNT)
        for index in order[part_index::PAUSE_COUNT]:
            probe = probes[index]
            results[index] = run_probe(probe.operation, root_fd, probe.get_full_path())
        revisions.append(read_revision(root_fd))
    json.dump({"revisions": revisions, "results": results}, sys.stdout)


if __name__ == "__main__":
    main()
