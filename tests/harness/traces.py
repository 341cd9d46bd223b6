"""Posts synthetic trace reports (docs/trace-protocol.md), and reads what was learned."""

import http.client
import json
import random

import zstandard

from harness.processes import TIMEOUT_SECONDS, run_zenith, wait_until

READ, LOOKUP, ABSENT, LISTING = range(4)


def encode_varints(*values):
    output = bytearray()
    for value in values:
        while value >= 0x80:
            output.append(value & 0x7F | 0x80)
            value >>= 7
        output.append(value)
    return bytes(output)


def encode_report(steps, report_id=None, is_exact=True):
    """Each step is (path, kind, file size). A read covers its whole file."""
    sizes = dict(sorted((path, size) for path, _, size in steps))
    indexes = {path: index for index, path in enumerate(sizes)}
    content = encode_varints(report_id or random.getrandbits(63)) + bytes(32)
    content += encode_varints(1, len(sizes))
    content += b"".join(
        encode_varints(0, len(path)) + path.encode() + encode_varints(size)
        for path, size in sizes.items()
    )
    numbers = [1, 1, 0, is_exact, len(steps)]
    previous_index = 0
    for path, kind, _ in steps:
        value = (indexes[path] - previous_index) * 4 + kind
        numbers += [value * 2 if value >= 0 else -value * 2 - 1, *[0, 0] * (kind == READ)]
        previous_index = indexes[path]
    content += encode_varints(*numbers)
    return b"ZTRR" + encode_varints(1, len(content)) + zstandard.compress(content)


def list_reads(release, contents, names=None):
    """Returns the steps of a job that reads `names`, or all of a dict for write_tree."""
    return [(f"{release}/{name}".lstrip("/"), READ, len(contents[name]))
            for name in names or contents]


def post_report(server, body, proxy=None):
    """`body` is bytes or a list of steps. Returns the HTTP status and the response's text."""
    connection = http.client.HTTPConnection("127.0.0.1", (proxy or server).port, TIMEOUT_SECONDS)
    try:
        connection.request("POST", f"{server.url if proxy else ''}/traces",
                           body if isinstance(body, bytes) else encode_report(body))
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def list_releases(cluster, server=None):
    """Returns the output of `zenith profile list` by release."""
    url = (server or cluster.origin).url
    output = run_zenith("profile", "list", url, "--trust", cluster.trust_key, "--json").stdout
    return {item["release"]: item for item in json.loads(output)}


def wait_for_release(cluster, release, condition=bool, server=None):
    """Returns the item of list_releases once it meets `condition`."""
    def find_release():
        item = list_releases(cluster, server).get(release)
        return item and condition(item) and item

    return wait_until(find_release, f"traces of {release}")


def list_trace_paths(cluster, release, trace_number=1):
    arguments = [cluster.origin.url, release, "--trace", trace_number, "--trust", cluster.trust_key]
    lines = run_zenith("profile", "show", *arguments).stdout.splitlines()
    return [line.split()[-1] for line in lines[1:]]


def list_pushes(proxy):
    return {item["release"]: item for item in json.loads(proxy.fetch("status"))["prefetch"]}


def wait_for_push(cluster, proxy, release, state="complete"):
    """Returns the proxy's status of the release's current bundle."""
    def find_push():
        bundle = wait_for_release(cluster, release)["bundle"]
        push = list_pushes(proxy).get(release)
        return push and (push["bundle"], push["state"]) == (bundle, state) and push

    return wait_until(find_push, f"a push of {release} that is {state}")
