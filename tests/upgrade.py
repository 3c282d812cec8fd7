"""Upgrades a cluster of a release to this build, node by node, under a sweep and a job of that release."""

import argparse
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from harness import PROGRAM, ROOT, Cluster, is_running, wait_until
from jobs import counts
from seamgrid.circuits import error_model, modular_memory
from sweeping import SMALL, Sweep

MODELS_TIMEOUT_S = 1800
JOB_STREAMS, JOB_RATE, JOB_SHOT_LENGTH = 6, 1000, 50


def run(*words: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    command = [str(word) for word in words]
    result = subprocess.run(command, capture_output=True, text=True, timeout=600, check=False)
    assert result.returncode == 0 or not check, f"{command} gave {result.returncode}: {result.stderr}"
    return result


class Upgrade:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.out: Path = options.out
        self.release: Path = options.release / "build" / "seamgrid"
        self.cluster = Cluster(self.out / "cluster")
        self.job = ""
        model = error_model(modular_memory(distance=5, rounds=100, p_bulk=0.005))
        model.to_file(self.out / "model.dem")
        model.compile_sampler().sample_write(
            50, det_out_file=self.out / "shots.b8", det_out_format="b8", obs_out_file=None
        )

    def predict(self, program: Path, *flags: object) -> subprocess.CompletedProcess[str]:
        """Its output is the edges."""
        files = ("--dem", self.out / "model.dem", "--in", self.out / "shots.b8", "--out", self.out / "flips")
        return run(program, "predict", *files, "--edges_out", "/dev/stdout", *flags)

    def check_client(self, program: Path) -> None:
        """It opens, fills, reads and deletes a stream, and gets the edges that it finds by itself."""
        edges = self.predict(program).stdout
        assert ":" in edges
        assert self.predict(program, "--cluster", self.cluster.file).stdout == edges

    def hold(self, stage: str) -> None:
        """Checks that the release's clients work, and that all of the sweep's streams go on."""
        before = self.acknowledged()
        self.check_client(self.release)
        time.sleep(self.options.hold_s)
        wait_until(lambda: all(rounds > before.get(name, 0) for name, rounds in self.acknowledged().items()))
        version = self.cluster.status()["cluster_version"]
        print(f"{stage}: cluster version {version}, {len(before)} streams go on", flush=True)

    def acknowledged(self) -> dict[int, int]:
        status = json.loads(
            run(self.release, "status", "--json", "--cluster", self.cluster.file, check=False).stdout
        )
        return {stream["id"]: stream["acknowledged"] for stream in status["streams"]}

    def upgrade_node(self, node_id: int) -> None:
        wait_until(lambda: self.cluster.node(node_id)["safe_to_stop"])
        pid = self.cluster.node(node_id)["pid"]
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not is_running(pid))
        self.hold(f"node {node_id} is stopped")
        self.check_client(PROGRAM)
        self.cluster.up("--only", node_id, "--units", self.options.units)
        self.hold(f"node {node_id} is upgraded")

    def job_sweep(self, name: str, rate: int) -> Sweep:
        """At `JOB_RATE` it lasts `--job_s`."""
        shots = int(self.options.job_s * JOB_STREAMS * JOB_RATE / JOB_SHOT_LENGTH)
        entry = {**SMALL, "rounds_per_shot": JOB_SHOT_LENGTH, "count": JOB_STREAMS, "max_shots": shots}
        return Sweep(self.out / name, {**entry, "rate": rate}, seed=1)

    def check_job(self) -> None:
        """It has run throughout, and ends with the counts of the release's own sweep."""
        state = json.loads(self.cluster.run("job", "show", self.job, "--json").stdout)["state"]
        assert state == "running", f"the job is {state}; if it is done, raise --job_s"
        job, undisturbed = self.job_sweep("job", JOB_RATE), self.job_sweep("undisturbed", 20 * JOB_RATE)
        run(self.release, "sweep", undisturbed.workload, "--out", undisturbed.out)
        self.cluster.run("job", "wait", self.job)
        self.cluster.run("job", "fetch", self.job, "--out", job.out)
        print(f"the job's shots and errors: {list(counts(job.report()).values())}", flush=True)
        assert counts(job.report()) == counts(undisturbed.report())
        self.cluster.run("job", "delete", self.job)

    def upgrade_under(self, sweep: subprocess.Popen[bytes]) -> None:
        wait_until(lambda: sweep.poll() is not None or any(self.acknowledged().values()), MODELS_TIMEOUT_S)
        assert sweep.poll() is None, "the sweep ended; see sweep.log"
        workload = self.job_sweep("job", JOB_RATE).workload
        self.job = run(self.release, "submit", workload, "--cluster", self.cluster.file).stdout.split()[-1]
        self.hold("before the upgrade")
        before = self.cluster.status()
        for node in before["nodes"]:
            assert self.cluster.status()["cluster_version"] == before["cluster_version"] < 6
            self.upgrade_node(node["id"])
        wait_until(lambda: self.cluster.status()["cluster_version"] == 6)
        self.check_client(PROGRAM)
        self.hold("a new client has used a new stream")
        self.check_job()
        assert sweep.poll() is None, "the sweep ended; see sweep.log"

    def run(self) -> None:
        options = self.options
        tls = ["--tls"] if options.tls else []
        run(self.release, "up", "--dir", self.cluster.directory, "--units", options.units, *tls)
        words = ("sweep", options.workload, "--cluster", self.cluster.file, "--out", self.out / "sweep")
        command = [str(word) for word in (self.release, *words, "--scale", options.scale, "--seconds", 10**6)]
        with (
            open(self.out / "sweep.log", "wb") as log,
            subprocess.Popen(command, stdout=log, stderr=log) as sweep,
        ):
            try:
                self.upgrade_under(sweep)
            finally:
                sweep.terminate()
        report = json.loads((self.out / "sweep" / "report.json").read_text())
        keys = ("due", "acknowledged", "delivered", "refused", "wrong", "missing", "failures", "lag_ms")
        print(json.dumps({key: report[key] for key in keys}))
        assert sweep.returncode == 0
        assert not any(report[key] for key in ("wrong", "missing", "failures"))
        assert report["delivered"] == report["acknowledged"] > 0
        assert not self.acknowledged(), "streams were left behind"


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/upgrade-test", description=__doc__)
    parser.add_argument("release", type=Path, help="a checkout of the release, after its scripts/setup")
    parser.add_argument("--out", type=Path, required=True, help="a new directory for logs and results")
    parser.add_argument("--workload", type=Path, default=ROOT / "bench" / "workloads" / "night.toml")
    parser.add_argument("--scale", type=float, default=0.05)
    parser.add_argument("--units", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3))
    parser.add_argument("--hold_s", type=float, default=5, help="how long each stage lasts at least")
    parser.add_argument("--job_s", type=float, default=200, help="the job must outlast the upgrade")
    parser.add_argument("--tls", action="store_true", help="give the cluster credentials")
    options = parser.parse_args()
    options.out.mkdir(parents=True)
    upgrade = Upgrade(options)
    try:
        upgrade.run()
    finally:
        upgrade.cluster.destroy()
    print("The upgrade lost nothing.")


if __name__ == "__main__":
    main()
