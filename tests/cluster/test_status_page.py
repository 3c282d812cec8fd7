"""The status page, in a real browser, and the metrics."""

import html
import re
import shutil
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from leftovers import leave_streams

MARKUP = '<img src=x onerror="document.title=1"> & \\ é'


def page_url(cluster: Cluster) -> str:
    return f"http://127.0.0.1:{cluster.node(0)['page_port']}/"


def fetch(url: str, **request: object) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(urllib.request.Request(url, **request), timeout=60) as reply:
        return reply.read().decode()


def rendered(url: str, profile: Path) -> str:
    """The document as the browser has built it."""
    offline = ["--disable-background-networking", "--no-proxy-server"]
    command = [
        "chromium",
        "--headless",
        "--no-sandbox",
        *offline,
        f"--user-data-dir={profile}",
        "--dump-dom",
        url,
    ]
    return subprocess.run(command, capture_output=True, text=True, timeout=300, check=True).stdout


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs Debian's chromium")
def test_a_browser_shows_machines_users_and_streams_as_text(cluster: Cluster, tmp_path: Path) -> None:
    leave_streams(cluster, tmp_path / "left", "ada", MARKUP)
    cluster.kill(2)
    url = page_url(cluster)
    wait_until(lambda: "2 of 3" in fetch(url))
    document = rendered(url, tmp_path / "browser")
    cells = [html.unescape(re.sub("<[^>]*>", "", cell)) for cell in re.findall("<td.*?>(.*?)</td>", document)]
    assert re.findall("<h2>(.*?)</h2>", document) == ["Machines", "Users", "Streams"]
    assert cells.count("unreachable") == 1
    assert cells.count("ada") == cells.count(MARKUP) == 2
    assert "<img" not in document
    assert "<title>Seamgrid status</title>" in document


def test_metrics_count_rounds_and_quote_names(cluster: Cluster, tmp_path: Path) -> None:
    leave_streams(cluster, tmp_path / "left", MARKUP)
    url = page_url(cluster) + "metrics"
    # The majority that saved the first rounds may not include this node.
    wait_until(lambda: re.search("^seamgrid_rounds_saved_total [1-9]", fetch(url), re.MULTILINE))
    lines = fetch(url).splitlines()
    samples = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    assert samples[r'seamgrid_user_streams{user="<img src=x onerror=\"document.title=1\"> & \\ é"}'] == "1"
    assert "# TYPE seamgrid_rounds_saved_total counter" in lines


def test_the_page_is_read_only_and_answers_only_to_loopback_names(cluster: Cluster) -> None:
    with pytest.raises(urllib.error.HTTPError, match="404"):
        fetch(page_url(cluster), data=b"x")
    with pytest.raises(urllib.error.HTTPError, match="403"):
        fetch(page_url(cluster), headers={"Host": "rebound.example"})
