"""Runs the recipe for Slurm as it is written, under stand-ins whose machines are loopback addresses."""

import os
import signal
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest
import sinter

from harness import PROGRAM, children, free_address, seamgrid, wait_until
from sweeping import SMALL, Sweep

STAND_INS = {
    "scontrol": """if [ $1 = requeue ]; then touch requeued; else tr , "\\n" <<<"$3"; fi""",
    "srun": """
        log=$(printf '%s\\n' "$@" | sed -n 's/^--output=//p')
        count=$(printf '%s\\n' "$@" | sed -n 's/^--ntasks=//p')
        while [[ $1 = --* ]]; do shift; done
        for ((id = 0; id < count; id++)); do
          [ "${DEAD:-}" != $id ] || continue
          SLURM_PROCID=$id "$@" >"${log/\\%t/$id}" 2>&1 &
          echo $! >task$id
        done
        wait""",
    # A task that has ended leaves its process id to others, which aren't in the allocation's group.
    "scancel": """
        touch cancelled
        for pid in $(cat task?); do
          if [ "$(cut -d' ' -f5 /proc/$pid/stat)" = $GROUP ]; then kill $pid; fi
        done 2>/dev/null""",
}


def family(pid: int) -> set[int]:
    return {pid}.union(*map(family, children(pid)))


def end(pids: set[int]) -> None:
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, number)


class Allocation:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        for folder in ("bin", "scratch"):
            (directory / folder).mkdir()
        for name, script in STAND_INS.items():
            self.stand_in(name, script)
        seamgrid("examples", cwd=directory)
        port = next(p for p in iter(lambda: int(free_address().split(":")[1]), None) if 20000 <= p < 30000)
        self.id = (port - 20000) // 5
        self.shared = directory / f"seamgrid-{self.id}"
        self._leader = subprocess.Popen(["sleep", "infinity"], process_group=0)  # It keeps the group's id.

    def stand_in(self, name: str, script: str) -> None:
        (self.directory / "bin" / name).write_text(f"#!/usr/bin/env bash\n{script}\n")
        (self.directory / "bin" / name).chmod(0o755)

    def start(self, machines: int = 3, out: str = "results", **variables: str) -> subprocess.Popen[bytes]:
        path = [str(self.directory / "bin"), str(Path(sys.executable).parent), os.environ["PATH"]]
        environment = os.environ | variables
        environment["PATH"] = os.pathsep.join(path)
        environment["GROUP"] = str(self._leader.pid)
        environment["SLURM_JOB_ID"] = str(self.id)
        environment["SLURM_JOB_NODELIST"] = ",".join(free_address().split(":")[0] for _ in range(machines))
        environment["TMPDIR"] = str(self.directory / "scratch")
        two_cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
        words = ["taskset", "-c", two_cores, "examples/slurm.sh", "workload.toml", out]
        return subprocess.Popen(words, cwd=self.directory, env=environment, process_group=self._leader.pid)

    def machine(self, number: int) -> set[int]:
        return family(int((self.directory / f"task{number}").read_text()))

    def shots(self) -> list[int]:
        rows = sinter.read_stats_from_csv_files(self.directory / "results/stats.csv")
        return sorted(row.shots for row in rows)

    def stop(self) -> None:
        os.killpg(self._leader.pid, signal.SIGKILL)
        self._leader.wait()


@pytest.fixture
def allocation(tmp_path: Path) -> Iterator[Allocation]:
    Sweep(tmp_path, {**SMALL, "max_shots": 3000}, {**SMALL, "distance": 4, "rate": 200, "max_shots": 100})
    made = Allocation(tmp_path)
    yield made
    made.stop()


def test_a_cluster_in_a_slurm_allocation(allocation: Allocation, tmp_path: Path) -> None:
    Sweep(tmp_path, {**SMALL, "max_shots": 3000}, {**SMALL, "distance": 4, "rate": 2000, "max_shots": 100})
    assert allocation.start().wait(900) == 0
    assert allocation.shots() == [100, 3000]
    assert not os.listdir(allocation.directory / "scratch")
    gone = seamgrid("status", "--cluster", allocation.shared / "cluster.toml", "--wait_s", 0.5, check=False)
    assert gone.returncode == 1

    # Slurm starts it again, as after a machine's failure. The earlier job's results make way.
    assert allocation.start(SLURM_RESTART_COUNT="1").wait(900) == 0
    assert allocation.shots() == [100, 3000]
    assert (allocation.shared.with_suffix(".1") / "results/stats.csv").exists()


def test_slurm_keeps_its_nodes_when_their_cluster_file_is_edited(
    allocation: Allocation, tmp_path: Path
) -> None:
    Sweep(tmp_path, {**SMALL, "max_shots": 3000})
    allocation.stand_in("sleep", '[ $1 != 1 ] || echo >>turns$SLURM_PROCID; exec /bin/sleep "$1"')
    # The script goes on once each machine has looked again.
    allocation.stand_in(
        "seamgrid",
        f"""[ $1 != node ] || echo >>started
            if [ "$2" = wait ]; then
              echo '# Edited.' >>"$SEAMGRID_CLUSTER"
              for id in 0 1 2; do
                : >turns$id
                until (($(wc -l <turns$id) > 1)); do sleep 0.1; done
              done
            fi
            exec {PROGRAM} "$@" """,
    )
    script = allocation.start()
    (started := tmp_path / "started").touch()
    wait_until(lambda: script.poll() is not None or len(started.read_text()) > 3, 900)
    assert (len(started.read_text()), script.returncode) == (3, 0)
    assert allocation.shots() == [3000]


def test_slurm_gives_every_machine_every_stream(allocation: Allocation) -> None:
    allocation.stand_in("seamgrid", "exit 1")  # It ends with the file.
    allocation.start(7).wait(900)
    written = tomllib.loads((allocation.shared / "cluster.toml").read_text())
    assert len(written["nodes"]) == 7
    assert "replicas" not in written


def test_slurm_signals_no_node_that_has_ended(allocation: Allocation, tmp_path: Path) -> None:
    allocation.stand_in(
        "seamgrid",
        """if [ $1 = node ]; then echo $$ >node$SLURM_PROCID; exit 1; fi
           [ $1 = credentials ] || for id in 0 1 2; do
             until [ -s task$id ] && [ -s node$id ] && [ ! -e /proc/$(<node$id) ]; do sleep 0.1; done
           done
           [ $1 != submit ]""",
    )
    assert allocation.start().wait(900) == 1
    assert not os.listdir(tmp_path / "scratch")
    assert [log.read_text() for log in allocation.shared.glob("node*.log")] == [""] * 3


def test_slurm_outlives_a_machine_that_fails_at_the_start(allocation: Allocation) -> None:
    # The wait that is in vain ends once the other machines answer.
    allocation.stand_in(
        "seamgrid",
        f"""if [ $1 = status ] && grep -q 'id = 2' "$SEAMGRID_CLUSTER"; then
              until [ "$({PROGRAM} status 2>&1 | grep -c 'cluster: node 2 doesn.t answer;')" = 4 ]
              do sleep 0.2; done
              set -- "${{@/120/0.1}}" --timeout_s 30
            fi
            exec {PROGRAM} "$@" """,
    )
    assert allocation.start(5, DEAD="2").wait(900) == 0
    assert allocation.shots() == [100, 3000]


@pytest.mark.parametrize("has_submitted", [True, False])
def test_slurm_outlives_the_first_machine(allocation: Allocation, has_submitted: bool) -> None:
    # The script gets no further than this.
    verb = "job" if has_submitted else "submit"
    allocation.stand_in(
        "seamgrid",
        f"""if [ $1 = {verb} ] && [ -z "${{SLURM_PROCID:-}}" ]; then touch reached; sleep 900; fi
            exec {PROGRAM} "$@" """,
    )
    script = allocation.start()
    wait_until((allocation.directory / "reached").exists, 600)
    end(family(script.pid) - allocation.machine(1) - allocation.machine(2))
    script.wait()
    wait_until((allocation.directory / "cancelled").exists, 600)
    assert (allocation.directory / "requeued").exists() != has_submitted
    assert not has_submitted or allocation.shots() == [100, 3000]


def refuse_fetches(allocation: Allocation, condition: str) -> None:
    """`$5` is a fetch's directory. Each refusal adds a line to the file `refused`."""
    Sweep(allocation.directory, {**SMALL, "max_shots": 3000})
    allocation.stand_in("sleep", 'exec /bin/sleep "${1/#10/0.1}"')
    allocation.stand_in(
        "seamgrid",
        f"""touch refused
            if [ "$2" = fetch ] && {condition}; then echo >>refused; exit 1; fi
            [ "$2" != fetch ] || set -- "$@" --plots=false
            [ "$2" != wait ] || exec >/dev/full
            exec {PROGRAM} "$@" """,
    )


def test_slurm_waits_for_a_full_disk(allocation: Allocation, tmp_path: Path) -> None:
    refuse_fetches(allocation, "[ $(wc -l <refused) -lt 20 ]")
    assert allocation.start().wait(900) == 0
    assert allocation.shots() == [3000]
    assert not os.listdir(tmp_path / "scratch")


def test_slurm_keeps_the_results_that_their_directory_refuses(allocation: Allocation) -> None:
    refuse_fetches(allocation, '[ "$5" = results ]')
    assert allocation.start().wait(900) == 1
    assert sinter.read_stats_from_csv_files(allocation.shared / "spare/stats.csv")[0].shots == 3000


def test_slurm_deletes_no_journal_whose_results_werent_fetched(
    allocation: Allocation, tmp_path: Path
) -> None:
    refuse_fetches(allocation, "true")
    script = allocation.start()
    wait_until(lambda: (tmp_path / "refused").exists() and (tmp_path / "refused").stat().st_size > 2, 600)
    script.terminate()
    script.wait(900)
    assert len(os.listdir(tmp_path / "scratch")) == 3


def test_slurm_starts_afresh_among_the_users_files(allocation: Allocation, tmp_path: Path) -> None:
    Sweep(tmp_path, {**SMALL, "max_shots": 3000})
    for restarts in "01":
        assert allocation.start(out=".", SLURM_RESTART_COUNT=restarts).wait(900) == 0
    for results in (tmp_path, allocation.shared.with_suffix(".1") / "results"):
        assert sinter.read_stats_from_csv_files(results / "stats.csv")[0].shots == 3000
