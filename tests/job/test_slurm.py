"""Runs the recipe for Slurm as it is written, under stand-ins whose machines are loopback addresses."""

import json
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

from harness import PROGRAM, children, free_address, is_running, seamgrid, wait_until
from job.slurm_stand_ins import STAND_INS, machines_at
from sweeping import SMALL, Sweep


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
        environment |= machines_at([free_address().split(":")[0] for _ in range(machines)])
        environment["TMPDIR"] = str(self.directory / "scratch")
        two_cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
        words = ["taskset", "-c", two_cores, "examples/slurm.sh", "workload.toml", out]
        return subprocess.Popen(words, cwd=self.directory, env=environment, process_group=self._leader.pid)

    def machine(self, number: int) -> set[int]:
        return family(int((self.directory / f"task{number}").read_text()))

    def shots(self) -> list[int]:
        rows = sinter.read_stats_from_csv_files(self.directory / "results/stats.csv")
        return sorted(row.shots for row in rows)

    def cut_power(self, script: subprocess.Popen[bytes]) -> None:
        end(family(script.pid))
        script.wait()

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


def test_an_allocation_of_one_machine(allocation: Allocation) -> None:
    assert allocation.start(1).wait(900) == 0
    assert allocation.shots() == [100, 3000]


def shots_by_run(results: Path) -> list[int]:
    """Of the only point."""
    (own,) = json.loads((results / "tallies.json").read_text())["own"].values()
    return [own[label]["counted"]["shots"] for label in sorted(own)]


@pytest.mark.parametrize("fetched_to", ["results", "spare"])
def test_a_requeued_allocation_keeps_what_was_counted(
    allocation: Allocation, tmp_path: Path, fetched_to: str
) -> None:
    Sweep(tmp_path, {**SMALL, "rate": 100, "max_shots": 20000}, seed=1)
    fetched = tmp_path / "results" if fetched_to == "results" else allocation.shared / "spare"
    allocation.stand_in("timeout", "exit 1")
    allocation.stand_in("sleep", 'exec /bin/sleep "${1/#10/0.1}"')
    allocation.stand_in(
        "seamgrid",
        f"""[ "$2 $5 $restarts" != "fetch results 0" ] || [ {fetched_to} = results ] || exit 1
            exec {PROGRAM} "$@" """,
    )
    script = allocation.start()
    stats = fetched / "stats.csv"
    wait_until(lambda: stats.exists() and sinter.read_stats_from_csv_files(stats), 600)
    allocation.cut_power(script)
    (kept,) = shots_by_run(fetched)

    Sweep(tmp_path, {**SMALL, "rate": 10**5, "max_shots": 20000}, seed=1)  # Only so that it ends soon.
    assert allocation.start(SLURM_RESTART_COUNT="1").wait(900) == 0
    assert shots_by_run(tmp_path / "results") == [kept, 20000 - kept]
    assert allocation.shots() == [20000]
    assert (allocation.shared.with_suffix(".1") / "node0.log").exists()


def test_one_machines_reboot_kills_no_other_node(allocation: Allocation, tmp_path: Path) -> None:
    allocation.stand_in(
        "seamgrid",
        f"""if [ $1 = job ]; then touch submitted; until [ -e checked ]; do sleep 0.1; done; fi
            exec {PROGRAM} "$@" """,
    )
    script = allocation.start()
    wait_until((tmp_path / "submitted").exists, 600)
    others = [int((tmp_path / f"task{number}").read_text()) for number in (0, 1)]
    end(allocation.machine(2))
    wait_until((tmp_path / "aborted").exists)
    assert all(map(is_running, others))
    (tmp_path / "checked").touch()
    assert script.wait(900) == 0
    assert allocation.shots() == [100, 3000]
    assert not (tmp_path / "requeued").exists()


def test_slurm_keeps_its_nodes_when_their_cluster_file_is_edited(
    allocation: Allocation, tmp_path: Path
) -> None:
    Sweep(tmp_path, {**SMALL, "max_shots": 3000})
    allocation.stand_in("sleep", '[ $1 != 1 ] || echo >>turns$MACHINE; exec /bin/sleep "$1"')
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
        """if [ $1 = node ]; then echo $$ >node$MACHINE; exit 1; fi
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
        f"""if [ $1 = {verb} ] && [ -z "${{MACHINE:-}}" ]; then touch reached; sleep 900; fi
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


def test_slurm_starts_again_among_the_users_files(allocation: Allocation, tmp_path: Path) -> None:
    Sweep(tmp_path, {**SMALL, "max_shots": 3000})
    workload = (tmp_path / "workload.toml").read_text()
    for restarts in "01":
        assert allocation.start(out=".", SLURM_RESTART_COUNT=restarts).wait(900) == 0
        assert sinter.read_stats_from_csv_files(tmp_path / "stats.csv")[0].shots == 3000
    assert len(json.loads((tmp_path / "run.json").read_text())["runs"]) == 2
    assert (tmp_path / "workload.toml").read_text() == workload
