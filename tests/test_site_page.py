"""The origin's page about the sites, as Chromium parses it."""

import html.parser
import os
import subprocess
import urllib.error

import pytest

from harness.site_reports import encode_site_report, post_site_report
from test_site_reports import set_back_origin_clock

HOSTILE_NAMES = ["<script>document.body.remove()</script>", "\"'><img src=x onerror=alert(1)>",
                 "</bdi></table><!--", "&lt;\\\"{0} Zürich"]
DAY_SECONDS = 86_400


class Document(html.parser.HTMLParser):
    """Collects the tags, the text, and the first cell of each row by its table's ID."""

    def __init__(self, markup):
        super().__init__()
        self.tags, self.text, self.first_cells = [], "", {}
        self._cells, self._is_in_first_cell = None, False
        self.feed(markup)

    def handle_starttag(self, tag, attributes):
        assert not any(name.startswith("on") or name == "src" for name, _ in attributes)
        if tag == "table":
            self._cells = self.first_cells[dict(attributes)["id"]] = []
        if tag == "td" and self.tags[-1] == "tr":
            self._cells.append("")
            self._is_in_first_cell = True
        self.tags.append(tag)

    def handle_endtag(self, tag):
        self._is_in_first_cell &= tag != "td"

    def handle_data(self, data):
        self.text += data
        if self._is_in_first_cell:
            self._cells[-1] += data


def load_page(url, profile_directory):
    result = subprocess.run(
        ["chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
         "--disable-background-networking", "--disable-component-update", "--disable-sync",
         "--disable-dev-shm-usage", "--no-proxy-server",
         "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
         *(["--no-sandbox"] if os.geteuid() == 0 else []), f"--user-data-dir={profile_directory}",
         "--dump-dom", url],
        capture_output=True, text=True, timeout=300, env={**os.environ, "HOME": profile_directory})
    assert result.returncode == 0, result.stderr
    return Document(result.stdout)


def test_browser_shows_hostile_reports_as_text(cluster, tmp_path):
    cluster.start_origin(replica_count=1)
    with set_back_origin_clock(cluster, 60):
        cluster.publish({f"{name}/bin/tool": name for name in ("v1", "v2", "3.0<b>")}, "app")
    for index, name in enumerate(HOSTILE_NAMES):
        status, _ = post_site_report(cluster.origin, encode_site_report(
            name, revision=int(index != 2), proxy=name, worker_count=100, pushes=[name],
            problem=b"<i>\x1b\xff", start_counts=range(9),
            uses=[("app/v1/bin/", DAY_SECONDS), ("app/v2/bin/", 40 * DAY_SECONDS)]))
        assert status == 202
    page = load_page(cluster.replicas[0].url + "/sites?days=30", tmp_path / "profile")
    assert page.first_cells["sites"][0] == HOSTILE_NAMES[2]  # It is behind.
    assert sorted(page.first_cells["sites"]) == sorted(HOSTILE_NAMES)
    assert page.first_cells["releases"] == ["/app/3.0<b>", "/app/v2"]
    assert not {"script", "img", "i"} & set(page.tags) and page.tags.count("figure") == 4
    assert "a worker: <i>\\x1b\\xff" in page.text and "400workers" in page.text


def test_page_without_sites_or_with_a_bad_period_says_so(cluster):
    cluster.start_origin(replica_count=1)
    cluster.publish({"file": ""}, "app")
    assert b"No site has reported" in cluster.replicas[0].fetch("sites")
    for days in ("0", "-1", "%3Cb%3E", "99999999999999999999"):
        with pytest.raises(urllib.error.HTTPError, match="400"):
            cluster.origin.fetch(f"sites?days={days}")
