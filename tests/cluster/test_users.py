"""Users, their certificates and their streams."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from harness import PROGRAM, Cluster, free_address, seamgrid, wait_until
from leftovers import leave_streams
from sweeping import SMALL, Sweep


def add_user(cluster: Cluster, name: str, directory: Path) -> Cluster:
    """The cluster, as the new user reaches it."""
    cluster.run("user", "add", name, "--out", directory / name)
    return Cluster(directory / name)


def owners(cluster: Cluster) -> list[str]:
    return [stream["user"] for stream in json.loads(cluster.run("stream", "list", "--json").stdout)]


def test_users_keep_to_their_own_streams(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = make_cluster(3, "--tls")
    ada = add_user(cluster, "ada", tmp_path)
    assert {path.name for path in ada.directory.rglob("*.pem")} == {"client.pem", "nodes-ca.pem"}
    assert "--renew" in cluster.run("user", "add", "ada", "--out", tmp_path / "again", check=False).stderr
    leave_streams(cluster, tmp_path / "left", "ada", "grace")
    assert owners(cluster) == ["ada", "grace"]
    assert owners(ada) == ["ada"]
    assert "grace" not in ada.run("status", "--json").stdout

    assert "deleted: 0" in ada.run("stream", "delete", "--all", "--user", "grace").stdout
    assert "only the administrator" in ada.run("user", "limit", "ada", "--streams", 9, check=False).stderr
    assert "only the administrator" in ada.run("machine", "drain", 0, check=False).stderr
    name = ada.status()["streams"][0]["name"]
    acknowledged = cluster.status()["acknowledged"]
    ada.run("stream", "delete", name)
    assert owners(cluster) == ["grace"]
    assert cluster.status()["acknowledged"] >= acknowledged > 0


def test_renewing_the_administrator_shuts_the_old_certificate_out(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(3, "--tls")
    ada = add_user(cluster, "ada", tmp_path)
    for turn in range(2):
        old = Cluster(tmp_path / f"old{turn}")
        shutil.copytree(ada.directory, old.directory)
        shutil.move(cluster.directory / "credentials/client.pem", old.directory / "credentials/client.pem")
        assert "--renew_admin" in old.run("user", "revoke", "admin", check=False).stderr

        cluster.run("credentials", "--renew_admin")
        assert "revoked" in old.run("user", "list", check=False).stderr
        cluster.run("user", "limit", "ada", "--streams", 9)
    leave_streams(cluster, tmp_path / "left", "ada", "grace")
    assert owners(ada) == ["ada"]


def test_a_user_sweeps_within_limits_until_revoked(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(3, "--tls")
    ada = add_user(cluster, "ada", tmp_path)
    assert "may have 2 streams" in cluster.run("user", "limit", "ada", "--streams", 2).stdout

    def sweep(name: str, **stream: object) -> str:
        workload = Sweep(tmp_path / name, {**SMALL, "max_shots": 100, **stream})
        result = seamgrid(
            "sweep", workload.workload, "--out", workload.out, "--cluster", ada.file, check=False
        )
        return result.stderr if result.returncode else ""

    assert sweep("allowed", count=2) == ""
    assert "grace" in sweep("as_another", user="grace")
    assert sweep("as_another") == "", "the refused run spoiled its --out"
    assert "limit of 2 streams" in sweep("too_many", count=3)

    cluster.run("user", "revoke", "ada")
    wait_until(lambda: ada.run("status", check=False).returncode != 0)
    assert "revoked" in ada.run("stream", "list", check=False).stderr
    assert "revoked" in sweep("revoked")
    assert [user["revoked"] for user in json.loads(cluster.run("user", "list", "--json").stdout)] == [True]


def test_commands_act_only_on_what_is_named(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = make_cluster(3, "--tls")
    ada = add_user(cluster, "ada", tmp_path)
    leave_streams(cluster, tmp_path / "left", "ada")
    name = ada.status()["streams"][0]["name"]
    assert "--user" in cluster.run("stream", "delete", name, check=False).stderr
    assert "there is no user adda" in cluster.run("user", "limit", "adda", "--streams", 1, check=False).stderr
    cluster.run("user", "revoke", "ada")
    for _ in range(2):
        assert "revoked" in ada.run("stream", "list", check=False).stderr
    assert "1 streams" in cluster.run("user", "add", "ada", "--out", tmp_path / "other", check=False).stderr
    assert [user["name"] for user in cluster.status()["users"]] == owners(cluster) == ["ada"]
    cluster.run("stream", "delete", name, "--user", "ada")

    log = (cluster.directory / "node0.log").read_text()
    for event in (
        "user ada was added",
        "user ada was revoked",
        'refused "user:ada:',
        f"deletes stream {name} of ada",
    ):
        assert log.count(event) == 1, event


def test_new_credentials_keep_the_data(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = make_cluster(3, "--tls")
    old = add_user(cluster, "ada", tmp_path)
    leave_streams(cluster, tmp_path / "left", "ada")
    cluster.down()
    shutil.rmtree(cluster.directory / "credentials")
    cluster.run("credentials")
    cluster.up()
    cluster.run("credentials", "--renew_admin")
    cluster.run("user", "add", "ada", "--renew", "--out", tmp_path / "new")
    assert owners(Cluster(tmp_path / "new")) == ["ada"]
    assert "is refused" in old.run("stream", "list", check=False).stderr


def test_certificates_follow_addresses_and_say_when_they_expire(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(3, "--tls")
    node = cluster.node(0)
    assert node["certificate_expires"] > time.strftime("%F")
    assert node["free_disk_bytes"] > 0

    file = cluster.file.read_text()
    failed = cluster.run(
        "machine", "add", "--id", 3, "--address", free_address(), "--timeout_s", 1, check=False
    )
    assert "taken out of the cluster again" in failed.stderr
    assert len(cluster.status()["nodes"]) == 3
    assert cluster.file.read_text() == file
    words = ["machine", "add", "--id", 3, "--address", (address := free_address()), "--cluster", cluster.file]
    with subprocess.Popen([str(word) for word in (PROGRAM, *words)]) as adding:
        wait_until(lambda: address in cluster.file.read_text())
        cluster.up("--only", 3)
        assert adding.wait(120) == 0

    client = cluster.directory / "credentials/client.pem"
    expired = ["openssl", "x509", "-in", client, "-signkey", client, "-days", "0"]
    client.write_bytes(subprocess.run(expired, capture_output=True, check=True).stdout)
    assert "expired on" in cluster.run("status", check=False).stderr


@pytest.mark.parametrize("authority", ["nodes", "users"])
def test_an_expired_authority_signs_nothing(tmp_path: Path, authority: str) -> None:
    cluster, credentials = Cluster(tmp_path), tmp_path / "credentials"
    settings = 'version = 1\nname = "old"\ncredentials = "credentials"\n'
    cluster.file.write_text(f'{settings}[[nodes]]\nid = 0\naddress = "{free_address()}"\n')
    cluster.run("credentials")
    (signer,) = (credentials / "authority").glob(f"{authority}*")
    certificate = credentials / f"{authority}-ca.pem"
    expired = ["openssl", "x509", "-in", certificate, "-signkey", signer, "-days", "0"]
    certificate.write_bytes(subprocess.run(expired, capture_output=True, check=True).stdout)
    (credentials / "node0.pem").unlink()

    refused = cluster.run("credentials", check=False)
    assert refused.returncode == 1
    assert f"{authority}-ca.pem expired on" in refused.stderr
    assert not (credentials / "node0.pem").exists()

    credentials.rename(tmp_path / "old")
    assert "node0.pem" in cluster.run("credentials").stdout


def test_a_limit_on_cores_reaches_a_running_stream(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(1)
    sweep = Sweep(tmp_path / "sweep", {**SMALL, "user": "ada", "distance": 9, "rate": 1e9}, seconds=10000)

    def ada() -> Any:
        return next((user for user in cluster.status()["users"] if user["name"] == "ada"), {"cores": 0})

    with sweep.start(cluster) as process:
        try:
            wait_until(lambda: ada()["cores"] > 0.06)
            assert "0.02 cores" in cluster.run("user", "limit", "ada", "--weight", 3, "--cores", 0.02).stdout
            wait_until(lambda: 0 < ada()["cores"] < 0.03)
            assert (ada()["weight"], ada()["max_cores"]) == (3, 0.02)
            assert "0.01" in cluster.run("user", "limit", "ada", "--cores=-1", check=False).stderr
            cluster.run("user", "limit", "ada", "--cores", 0)
            wait_until(lambda: ada()["cores"] > 0.06)
        finally:
            os.killpg(process.pid, signal.SIGINT)
    assert process.returncode == 0
