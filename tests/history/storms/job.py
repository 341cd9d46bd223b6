"""The program of a job: `python3 -m history.storms.job ROOT APPLICATION SEED`.

It reads files through the link ROOT/APPLICATION/latest, and prints the results as JSON.
"""

import errno
import json
import os
import random
import sys
import time
from pathlib import Path
from typing import Callable

from .model import FILE_SIZES, VARIANT_COUNT, compute_digest, list_data_names, list_variant_names

UNTRACED_FILE_COUNT = 3
PAUSES_S = (0, 0, 0, 0.5, 2)  # In a pause, publishes and purges overtake the job.


def call_or_name_errno(function: Callable[[], str]) -> str:
    try:
        return function()
    except OSError as error:
        return errno.errorcode[error.errno]


def main() -> None:
    root, generator = Path(sys.argv[1]), random.Random(int(sys.argv[3]))
    link = root / sys.argv[2] / "latest"
    names = list_variant_names(generator.randrange(VARIANT_COUNT))
    if generator.random() < 0.5:
        names += list_data_names(call_or_name_errno(lambda: os.readlink(link)))
    names += generator.sample(sorted(FILE_SIZES.keys() - names), UNTRACED_FILE_COUNT)
    split_index = generator.randrange(len(names))
    revisions, links, results = [], [], {}
    for part, pause_s in ((names[:split_index], 0),
                          (names[split_index:], generator.choice(PAUSES_S))):
        time.sleep(pause_s)
        revisions.append(call_or_name_errno((root / ".zenith/revision").read_text).strip())
        links.append(call_or_name_errno(lambda: os.readlink(link)))
        for name in part:
            results[name] = call_or_name_errno(lambda: compute_digest((link / name).read_bytes()))
    json.dump({"revisions": revisions, "links": links, "results": results}, sys.stdout)


if __name__ == "__main__":
    main()
