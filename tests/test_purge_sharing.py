"""A purge lists the other files that keep a part of the content."""

import random

import pytest

from test_purge import purge


@pytest.mark.parametrize("offset", [1, 200, 1023])
def test_file_with_one_unaligned_kibibyte_is_listed(cluster, offset):
    cluster.start_origin()
    generator = random.Random(offset)
    key = generator.randbytes(1024)
    content = generator.randbytes(offset) + key + generator.randbytes(2000)
    cluster.publish({"config": content}, "app")
    cluster.publish({"key": key, "other": generator.randbytes(2000)}, "tools")
    report = purge(cluster, "app/config")
    assert (report["sharing_files"], report["sharing_files_truncated"]) == (["/tools/key"], False)


def test_truncated_list_keeps_the_files_that_share_most_and_says_so(cluster):
    cluster.start_origin()
    generator = random.Random(0)
    header, body = generator.randbytes(1200), generator.randbytes(6000)
    cluster.publish({f"module{index}": header + b"%d" % index for index in range(1100)}, "modules")
    for name in ("first", "secret", "third"):
        cluster.publish({"client": header + body + name.encode()}, name)
    assert "omitted" in cluster.run_publisher_command("purge", "secret/client", "-n").stdout
    report = purge(cluster, "secret/client")
    assert report["sharing_files_truncated"] and len(report["sharing_files"]) == 1000
    assert {"/first/client", "/third/client"} < set(report["sharing_files"])
