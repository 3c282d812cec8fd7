"""A machine that has left the cluster, but runs on."""

import shutil
import subprocess
from pathlib import Path

import pytest
import stim

import seamgrid as sg
from harness import PROGRAM, Cluster, bring_in, wait_until

TIMEOUT = 120


def model(number: int) -> stim.DetectorErrorModel:
    return stim.DetectorErrorModel(f"error({0.1 + number / 1000}) D0 L0")


def save_a_shot(producer: sg.Producer, timeout: float = TIMEOUT) -> None:
    producer.append_shots([[True]])
    producer.flush(timeout)


def test_a_former_machine_is_not_taken_for_the_one_with_its_id(cluster: Cluster, tmp_path: Path) -> None:
    old_file = shutil.copy(cluster.file, cluster.directory / "old.toml")
    save_a_shot(sg.Cluster(cluster.file).open_producer("earlier", model(0)))
    cluster.kill(1)
    data = (cluster.directory / "node1").rename(cluster.directory / "node-former")
    bring_in(cluster, 3, "replace", 1)
    bring_in(cluster, 1, "replace", 3)

    words = [PROGRAM, "node", "--cluster", old_file, "--id", 1, "--dir", data, "--units", 1]
    log = tmp_path / "former.log"
    with log.open("wb") as out, subprocess.Popen([str(word) for word in words], stderr=out) as former:
        try:
            wait_until(lambda: "the cluster knows node 1 at" in log.read_text())
            producer = sg.Cluster(old_file).open_producer("run", model(0))
            save_a_shot(producer)
            cluster.kill(2)
            save_a_shot(producer)  # The client has found the new machine.
            cluster.kill(1)
            with pytest.raises(TimeoutError):
                save_a_shot(producer, 3)
        finally:
            former.kill()
