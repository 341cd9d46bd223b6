"""The content of each release, and the files that jobs read of it.

Version N is a release of APPLICATIONS[N % 2]. It replaces a quarter of its predecessor's files,
and changes a few bytes of the others, so that a publish stores those as deltas.
"""

import functools
import hashlib
import random

APPLICATIONS = ("alpha", "beta")
UNUSED_RELEASE = "/unused/v1"
# The first shares its block with other files. The second is a delta, and the base of the next.
SECRET_NAMES = ("etc/licence", "lib/licensed.so")
FILE_SIZES = {
    "bin/tool": 20_000, "etc/first.conf": 3000, "etc/licence": 100, "etc/site.conf": 3000,
    "lib/licensed.so": 150_000,
    **{f"lib/module{index:02}.py": 30_000 for index in range(48)},
    **{f"lib/shared{index:02}.so": 300_000 for index in range(16)},
    **{f"share/{index}/data": 3000 for index in range(200)},
}
DATA_FILE_COUNT = 70  # From 48 reads without a trace, a job asks for a live trace.
VARIANT_COUNT = 3
REPLACEMENT_PERIOD = 4


def get_application(version: int) -> str:
    return APPLICATIONS[version % len(APPLICATIONS)]


def get_release_path(version: int) -> str:
    return f"/{get_application(version)}/v{version}"


def get_marker(version: int, name: str) -> str:
    """Returns a text that only this file of this version contains."""
    return hashlib.sha256(f"{version} {name}".encode()).hexdigest()[:32]


def generate_file(version: int, name: str) -> bytes:
    """The result is incompressible, so that servers store its marker as it is."""
    sequence_number = version // len(APPLICATIONS) + list(FILE_SIZES).index(name)
    seed = f"{get_application(version)} {name} {sequence_number // REPLACEMENT_PERIOD}"
    content = random.Random(seed).randbytes(FILE_SIZES[name])
    offset = len(content) // 3
    return content[:offset] + get_marker(version, name).encode() + content[offset:]


def generate_release(version: int) -> dict[str, bytes]:
    return {name: generate_file(version, name) for name in FILE_SIZES}


def compute_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:16]


@functools.cache
def get_expected_digest(version: int, name: str) -> str:
    return compute_digest(generate_file(version, name))


def list_variant_names(variant: int) -> list[str]:
    """Returns the files that one program reads, in its order. All programs share most of them."""
    names = list(FILE_SIZES)
    libraries = [name for name in names[5:] if name.startswith("lib/")]
    selected = [*libraries[::4], *libraries[1 + variant::12]]
    return names[:5] + random.Random(variant).sample(selected, len(selected))


def list_data_names(release_name: str) -> list[str]:
    """Returns files that differ for each release, so that no inherited trace predicts them."""
    names = [name for name in FILE_SIZES if name.startswith("share/")]
    return random.Random(release_name).sample(names, DATA_FILE_COUNT)
