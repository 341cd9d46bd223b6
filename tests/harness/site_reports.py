"""Reports of sites that do not exist."""

import urllib.error
import urllib.request

import zstandard

from harness.processes import TIMEOUT_SECONDS
from harness.traces import encode_varints


def encode_text(text):
    data = text if isinstance(text, bytes) else text.encode()
    return encode_varints(len(data)) + data


def encode_site_report(name, revision, proxy="proxy", record_id=0, worker_count=0, problem="",
                       io_error_count=0, start_counts=(0,) * 9, pushes=(), uses=(),
                       usage_age_seconds=0):
    """`uses` are pairs of a usage key and its age in seconds. Each push is complete."""
    content = b"".join([
        encode_text(name), encode_text(proxy), encode_text("0.5.0"),
        encode_varints(600_000, revision), encode_text(""),
        encode_varints(worker_count, bool(problem), revision), encode_text(problem),
        encode_varints(io_error_count, 0, *start_counts, 0, len(pushes)),
        *(encode_text(release) + encode_varints(1, 1 << 30, 1 << 30) for release in pushes),
        encode_varints(record_id, usage_age_seconds, 0, len(uses)),
        *(encode_text(key) + encode_varints(age, 0) for key, age in uses),
    ])
    return b"ZGS1" + zstandard.compress(content)


def post_site_report(server, body):
    """Returns the HTTP status and the body of the response."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(server.url + "/sites", body, timeout=TIMEOUT_SECONDS) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
