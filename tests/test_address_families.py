"""A listen address without a host serves IPv4 and IPv6."""

import random
import signal
import socket

import pytest

from harness.peers import start_introduced_mount
from harness.processes import find_free_port

CONTENT = random.Random(1).randbytes(4 << 20)


def has_ipv6_loopback():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        return False
    return True


@pytest.mark.skipif(not has_ipv6_loopback(), reason="needs the address ::1")
@pytest.mark.parametrize("hosts", [("[::1]", "[::1]"), ("127.0.0.1", "[::1]")], ids="-".join)
def test_peers_exchange_blocks_in_either_address_family(cluster, hosts):
    cluster.start_origin()
    cluster.publish({"file": CONTENT}, "/app")
    proxy = cluster.start_proxy("--peer-threshold", "0")
    proxy.arguments[proxy.arguments.index("--listen") + 1] = f":{proxy.port}"
    proxy.restart()
    holder_url, reader_url = (f"http://{host}:{proxy.port}" for host in hosts)
    holder = cluster.start_mount("--peer-listen", f":{find_free_port()}", proxies=[holder_url])
    assert (holder.path / "app/file").read_bytes() == CONTENT
    reader = start_introduced_mount(cluster, "app/file", f":{find_free_port()}",
                                    proxies=[reader_url])
    proxy.send_signal(signal.SIGSTOP)
    assert (reader.path / "app/file").read_bytes() == CONTENT
    proxy.send_signal(signal.SIGCONT)
