"""The recording clients, and a sweep and jobs that load the cluster beside them."""

import json
import os
import signal
import subprocess
import sys
import time
import tomllib
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

from faults.devices import DEVICES, draw_measurements
from faults.job_load import JobLoad, usual_streams
from faults.record import Event, Reader, Recorder
from faults.streams import HOG, STREAMS, Samples, draw_samples, model_file
from harness import PROGRAM, seamgrid

TIMEOUT_S = 120


class Stuck(Exception):
    """The cluster didn't do what it promises, and the run can't go on."""


def expect(what: str, condition: Callable[[], object], timeout_s: float = TIMEOUT_S) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise Stuck(f"waited {timeout_s} s in vain for {what}")
        time.sleep(0.1)


class Traffic:
    def __init__(
        self,
        cluster_file: Path,
        directory: Path,
        seed: int,
        job_timeout_s: float = TIMEOUT_S,
        *,
        rich_jobs: bool = False,
        job_length: int = 1,
    ) -> None:
        self._job_timeout_s = job_timeout_s
        self.folder = directory / "record"
        self.folder.mkdir(parents=True)
        self.note = Recorder(self.folder, "runner")
        self.latest: dict[str, subprocess.Popen[bytes]] = {}  #: The newest process of each role.
        self._cluster_file, self._directory, self._seed = cluster_file, directory, seed
        self._reader = Reader(self.folder)
        self._started: list[subprocess.Popen[bytes]] = []
        self._last: dict[tuple[str, str], Event] = {}  # By stream and kind.
        self._counts: Counter[tuple[str, str]] = Counter()  # By process and kind.
        self._jobs = JobLoad(
            cluster_file, directory, seed, self.note, usual_streams(is_rich=rich_jobs, length=job_length)
        )
        draw_samples(self.folder, seed)
        draw_measurements(self.folder, seed)

    def begin(self, workload: Path, scale: float) -> None:
        if tomllib.loads(self._cluster_file.read_text()).get("credentials"):
            seamgrid("user", "add", HOG, "--out", self._directory / HOG, "--cluster", self._cluster_file)
        seamgrid("user", "limit", HOG, "--unread_mib", 1, "--cluster", self._cluster_file)
        flags = ("--cluster", self._cluster_file, "--scale", scale, "--seconds", 10**6, "--seed", self._seed)
        self._spawn("sweep", PROGRAM, "sweep", workload, "--out", self._directory / "sweep", *flags)
        self.start("producer")
        self.start("consumer")
        log = self._directory / "sweep.log"
        expect("the sweep's clock", lambda: " left " in log.read_text())
        expect("the hog to be refused", lambda: self._look() and ("refused", "refused") in self._last)
        self.expect_service()
        self.expect_a_running_job()

    def expect_a_running_job(self) -> None:
        """Call it while the cluster is whole."""
        self._jobs.keep_one_running()
        expect("the job to count shots", self._jobs.shots)

    def start(self, role: str) -> None:
        """Starts a process, and waits until it has opened every stream. The devices go with the producer."""
        name = f"{role}{len(self._started)}"
        module = (sys.executable, "-m", "faults.client")
        self._spawn(role, *module, role, self._cluster_file, self.folder, name, self._seed)
        if role == "producer":
            self._start_devices()
        expect(f"{name} to open", lambda: self._look() and self._counts[name, "opened"] >= len(STREAMS))

    def _start_devices(self) -> None:
        name = f"device{len(self._started)}"
        module = (sys.executable, "-m", "faults.devices")
        self._spawn("device", *module, self._cluster_file, self.folder, name, self._seed)
        expect(f"{name} to open", lambda: self._look() and self._counts[name, "resumed"] >= len(DEVICES))

    def kill(self, role: str) -> None:
        self.latest[role].kill()
        if role == "producer":
            self.kill("device")
        self.latest[role].wait()

    def expect_service(self) -> None:
        """Waits until rounds that are offered from now on are corrected, and cursors past them saved."""
        self._look()
        shots = {name: self._end(name, "began") for name in DEVICES}
        for stream, target in [(s, self._end(s.name, "offered")) for s in STREAMS if s.user != HOG]:
            kind = "corrected" if stream.is_kept else "saved"
            what = f"round {target} of {stream.name} to be {kind}"
            expect(what, partial(self._has_passed, stream.name, kind, target))
        for name, shot in shots.items():
            expect(f"device {name} to pass shot {shot}", partial(self._has_passed, name, "updated", shot))

    def seconds_without_acknowledgement(self) -> float:
        self._look()
        return time.time() - float(self._last[STREAMS[0].name, "acknowledged"]["time"])

    def acknowledged(self) -> dict[str, int]:
        """How many rounds of each recorded stream its producers have been told are saved."""
        self._look()
        return {stream.name: self._end(stream.name, "acknowledged") for stream in STREAMS}

    def expect_all_corrected(self) -> None:
        def is_done() -> bool:
            self._look()
            return all(self._end(s.name, "corrected") >= self._end(s.name, "acknowledged") for s in STREAMS)

        expect("a correction for each acknowledged round", is_done)

    def expect_new_stream(self) -> None:
        """Opens, uses and deletes a stream, which needs the catalog."""
        shots = Samples(self.folder, STREAMS[0]).shots
        text = "".join("".join(map(str, shot.astype(int))) + "\n" for shot in shots)
        predict = ("predict", "--dem", model_file(self.folder, STREAMS[0]), "--in_format", "01")
        result = seamgrid(*predict, "--cluster", self._cluster_file, stdin=text, check=False)
        if result.stdout != seamgrid(*predict, "--reference", stdin=text).stdout or result.returncode != 0:
            self.note("problem", promise="service", message=f"a new stream failed: {result.stderr}")

    def _expect_the_job_to_end(self) -> None:
        """Any time past the usual limit is only for counting errors, and the count must keep rising."""
        began = counted_at = time.monotonic()
        most = 0

        def has_ended() -> bool:
            nonlocal counted_at, most
            if self._jobs.has_ended():
                return True
            now = time.monotonic()
            if now > began + TIMEOUT_S and self._jobs.lacks_more_than_bulk_errors():
                raise Stuck(f"waited {TIMEOUT_S} s in vain for the job to end")
            if (shots := self._jobs.shots()) > most:
                most, counted_at = shots, now
            if now > counted_at + TIMEOUT_S:
                raise Stuck(f"the job has counted nothing for {TIMEOUT_S} s")
            return False

        expect("the job to end", has_ended, self._job_timeout_s)

    def finish(self) -> None:
        """Closes the streams and reads them to their ends, the kept ones from their beginnings."""
        sweep = self.latest["sweep"]
        sweep.send_signal(signal.SIGINT)
        self.kill("consumer")
        self.start("consumer")
        (self.folder / "finish").touch()
        expect("the clients to end", lambda: all(p.poll() is not None for p in self.latest.values()))
        self._expect_the_job_to_end()
        self._jobs.judge()
        report_file = self._directory / "sweep" / "report.json"
        report = json.loads(report_file.read_text()) if report_file.exists() else {}
        keys = ("acknowledged", "delivered", "wrong", "missing", "refused", "failures", "rounds_per_s")
        figures = {key: report.get(key) for key in (*keys, "defects_per_s", "longest_delivery_gap_ms")}
        print(f"The sweep: {figures}")
        if sweep.returncode != 0 or report["wrong"] or not 0 < report["delivered"] == report["acknowledged"]:
            self.note("problem", promise="sweep", message=f"it gave {sweep.returncode}: {figures}")

    def close(self) -> None:
        self._jobs.close()
        for process in self._started:
            process.kill()
            process.wait()

    def _spawn(self, role: str, *command: object) -> None:
        with (self._directory / f"{role}.log").open("ab") as log:
            self.latest[role] = subprocess.Popen(
                [str(word) for word in command],
                stdout=log,
                stderr=log,
                env={**os.environ, "PYTHONPATH": os.pathsep.join(sys.path), "OPENBLAS_NUM_THREADS": "1"},
            )
        self._started.append(self.latest[role])

    def _look(self) -> bool:
        for role, process in self.latest.items():
            if process.poll() not in (None, 0, -signal.SIGKILL):
                raise Stuck(f"the {role} ended by itself, with status {process.returncode}")
        for event in self._reader.news():
            if name := event.get("stream", event.get("device")):
                self._last[name, event["kind"]] = event
                self._counts[event["session"].split(".")[0], event["kind"]] += 1
        return True

    def _has_passed(self, stream: str, kind: str, target: int) -> bool:
        return self._look() and self._end(stream, kind) > target

    def _end(self, stream: str, kind: str) -> int:
        event = self._last.get((stream, kind), {"round": 0})
        return int(event["shot"] if "device" in event else event["round"] + event.get("rounds", 0))
