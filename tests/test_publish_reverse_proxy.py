"""Publishing through nginx in front of the origin."""

import random

import pytest

from harness import find_free_port, run_zenith, write_tree
from harness.third_party import run_nginx


@pytest.mark.parametrize("size", [2 << 20, 20 << 20], ids=["in-commit", "in-upload"])
def test_body_limit_is_reported_as_a_definite_refusal(cluster, tmp_path, size):
    origin = cluster.start_origin()
    source = write_tree(tmp_path / "source", {"file": random.Random(1).randbytes(size)})

    def publish(limit, expected_exit_code):
        port = find_free_port()
        site = f"""server {{
            listen 127.0.0.1:{port}; client_max_body_size {limit};
            location / {{ proxy_pass {origin.url}; }}
        }}"""
        with run_nginx(site, tmp_path / "nginx", port):
            return run_zenith("publish", f"http://127.0.0.1:{port}", source, "--path", "app",
                              "--key", cluster.publisher_key, expected_exit_code=expected_exit_code)

    revision = origin.get_revision()
    message = publish("1m", 1).stderr
    assert "HTTP 413" in message and "73.0 MiB (client_max_body_size" in message
    assert "corrupt" not in message and "may or may not" not in message
    assert origin.get_revision() == revision
    publish("73m", 0)
