"""The workers that give a sweep's shots to other decoders keep within the caller's cores and memory."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import sinter
import stim

import seamgrid
from seamgrid import _versus
from seamgrid.sinter import SinterDecoder
from sweep.test_collect_identity import vote

BALLAST_BYTES = 400 << 20


class Heavy(sinter.Decoder):
    def compile_decoder_for_dem(self, *, dem: stim.DetectorErrorModel) -> sinter.CompiledDecoder:
        np.ones(BALLAST_BYTES, np.uint8)
        return SinterDecoder().compile_decoder_for_dem(dem=dem)


@pytest.mark.parametrize(
    ("cores", "memory", "workers"),
    [(3, 100 * BALLAST_BYTES, 3), (64, 4 * BALLAST_BYTES, 1), (1, 100 * BALLAST_BYTES, 0)],
)
def test_workers_fit_the_cores_and_the_memory_that_their_decoders_take(
    monkeypatch: pytest.MonkeyPatch, cores: int, memory: int, workers: int
) -> None:
    at_once = [0]
    count_all = _versus._count_all

    def watched(shares: list[_versus._Share]) -> list[_versus._Counts]:
        at_once.append(len(shares))
        assert len(shares) <= workers
        return count_all(shares)

    monkeypatch.setattr(_versus, "_count_all", watched)
    monkeypatch.setattr(_versus, "_LEAST_SECONDS", 1e-9)
    monkeypatch.setattr(_versus, "usable_cores", lambda: cores)
    monkeypatch.setattr(_versus, "usable_memory", lambda: memory)
    ours, theirs = seamgrid.collect(
        [sinter.Task(circuit=vote(0.1))],
        decoders=["correlated", "heavy"],
        custom_decoders={"heavy": Heavy()},
        max_shots=100_000,
    )
    assert (theirs.shots, theirs.errors) == (100_000, ours.errors)
    assert max(at_once) == workers


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a cgroup's files in a namespace")
def test_a_cgroups_limits_are_those_that_count(tmp_path: Path) -> None:
    (tmp_path / "cpu.max").write_text("100000 100000\n")
    (tmp_path / "memory.max").write_text(f"{1 << 30}\n")
    program = "from seamgrid import _versus; print(_versus.usable_cores(), _versus.usable_memory())"
    in_namespace = 'mount --bind "$0" /sys/fs/cgroup && exec "$@"'
    words = ["unshare", "--mount", "sh", "-c", in_namespace, tmp_path, sys.executable, "-c", program]
    assert subprocess.check_output(words, text=True).split() == ["1", str(1 << 30)]
