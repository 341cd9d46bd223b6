"""An installed Squid as the site proxy, with a shared memory cache and collapsed forwarding."""

from .network import SERVER_ADDRESS
from .processes import wait_until
from .system import Site

PORT = 3128

CONFIGURATION = """\
workers {process_count}
http_port {address}:{port}
acl upstream dst {server_address}
http_access allow upstream
http_access deny all
collapsed_forwarding on
cache_mem 8192 MB
maximum_object_size 1024 MB
maximum_object_size_in_memory 128 MB
max_filedescriptors 16384
access_log stdio:/run/squid/access.log squid
cache_log /run/squid/cache.log
pid_filename /run/squid/pid
netdb_filename none
pinger_enable off
dns_nameservers 127.0.0.1
visible_hostname benchmark
"""

# Squid has fixed paths under /run and /dev/shm, so each instance gets private ones.
START_SCRIPT = """\
set -e
mount -t tmpfs tmpfs /run
mkdir /run/squid
mount --bind "$1" /run/squid
mount -t tmpfs tmpfs /dev/shm
exec squid --foreground -d 1 -f /run/squid/squid.conf
"""


def start_squid(site: Site, process_count: int) -> None:
    directory = site.directory / "squid"
    directory.mkdir()
    directory.chmod(0o777)  # Squid switches to an unprivileged user.
    address = site.network.proxy_address
    (directory / "squid.conf").write_text(CONFIGURATION.format(
        process_count=process_count, address=address, port=PORT, server_address=SERVER_ADDRESS))
    command = ["unshare", "--mount", "sh", "-c", START_SCRIPT, "sh", str(directory)]
    ready_text = "Accepting HTTP Socket connections"
    site.group.start_server("proxy-0", site.network.proxies.wrap_command(command), ready_text)
    wait_until(lambda: site.group.read_log("proxy-0").count(ready_text) >= process_count,
               f"{process_count} Squid processes")
    site.proxy_urls.append(f"http://{address}:{PORT}")


def count_squid_requests(site: Site) -> int:
    return (site.directory / "squid" / "access.log").read_bytes().count(b"\n")
