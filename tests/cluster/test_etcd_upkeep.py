"""Nodes choose their etcd, and look after it, by themselves."""

import json
import os
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
import stim

import seamgrid as sg
from harness import Cluster, seamgrid, wait_until

MODEL = stim.DetectorErrorModel("error(0.1) D0 L0\nerror(0.1) D0 D1\nerror(0.1) D1")


def etcd_of(node: Any) -> Callable[..., Any]:
    host, port = node["address"].split(":")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def call(method: str, **request: object) -> Any:
        url = f"http://{host}:{int(port) + 2}/v3/maintenance/{method}"
        asked = urllib.request.Request(
            url, json.dumps(request).encode(), {"Content-Type": "application/json"}
        )
        return json.load(opener.open(asked, timeout=60))

    return call


@pytest.mark.parametrize("alarm", ["NOSPACE", "CORRUPT"])
def test_a_cluster_outlives_the_alarm_of_an_etcd_that_is_gone(cluster: Cluster, alarm: str) -> None:
    raiser = etcd_of(cluster.node(2))("status")["header"]["member_id"]
    etcd = etcd_of(cluster.node(0))
    cluster.kill(2)
    with sg.Cluster(cluster.file) as client:
        client.open_producer("after an election", MODEL).close()
        assert etcd("alarm", action="ACTIVATE", alarm=alarm, memberID=raiser)["alarms"]
        wait_until(lambda: "errors" not in etcd("status"), 30)
        client.open_producer("after the alarm", MODEL).close()
    assert any(f"ended its alarm {alarm}" in log.read_text() for log in cluster.directory.glob("node*.log"))


def test_an_old_etcd_is_passed_over_or_named(tmp_path: Path, open_path: Path) -> None:
    old = open_path / "etcd"
    old.write_text('#!/bin/sh\n[ "$1" = --version ] && echo etcd Version: 3.3.15 && exit\nexit 2\n')
    old.chmod(0o755)
    cluster = Cluster(tmp_path / "cluster")
    words = ("up", "--dir", cluster.directory, "--nodes", 1, "--units", 1)
    try:
        alone = seamgrid(*words, env={**os.environ, "PATH": str(open_path)}, check=False)
        assert alone.returncode == 1
        assert f"{old} is 3.3" in alone.stderr
        seamgrid(*words, env={**os.environ, "PATH": f"{open_path}:{os.environ['PATH']}"})
        assert cluster.node(0)["etcd_voter"]
    finally:
        cluster.destroy()
