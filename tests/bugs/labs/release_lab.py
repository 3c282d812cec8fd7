"""A cluster on loopback whose nodes and clients run this release or an earlier one."""

import atexit
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import textwrap
import time
from pathlib import Path

from common import TMP
from reboots import reboot
from job.slurm_stand_ins import STAND_INS, machines_at

TMP.chmod(0o755)  # A node that root starts becomes another user.
CONTROL = os.environ.get("CONTROL") == "1"
NEW = Path(sys.executable).parent
FOURTH = Path(os.environ.get("FOURTH_RELEASE", "$FOURTH_RELEASE is not set")) / ".venv" / "bin"
SECOND = Path(os.environ.get("SECOND_RELEASE", "$SECOND_RELEASE is not set")) / ".venv" / "bin"
os.environ["PYTHONDONTWRITEBYTECODE"] = "1"
signal.signal(signal.SIGTERM, lambda *_: sys.exit("ended"))


def run(release, *words, check=True, timeout=120, env=None):
    done = subprocess.run(
        [release / "seamgrid", *map(str, words)],
        capture_output=True,
        text=True,
        cwd=TMP,
        timeout=timeout,
        env=os.environ | {"SEAMGRID_PYTHON": str(release / "python")} | (env or {}),
    )
    assert not (check and done.returncode), f"seamgrid {words[0]}: " + " ".join(done.stderr.split())
    return done


def until(condition, seconds):
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(0.3)
    return result


class Lab:
    def __init__(self, count=3, settings="", tls=False, release=NEW, limits="", racks=None):
        self.net = "127.%d.%d" % tuple(random.choices(range(1, 255), k=2))
        self.file, self.ids, self.running = TMP / "cluster.toml", list(range(count)), {}
        self.settings, self.limits = settings + ('\ncredentials = "credentials"' if tls else ""), limits
        self.release = {n: release for n in range(100)}
        self.write(racks)
        if tls:
            run(release, "credentials", "--cluster", self.file)
        atexit.register(lambda: self.kill(*self.running))

    def address(self, n):
        return f"{self.net}.{n + 1}:{23000 + 5 * n}"

    def write(self, racks=None):
        rack = lambda n: f', rack = "r{n % racks}"' if racks else ""
        members = "".join(f'{{ id = {n}, address = "{self.address(n)}"{rack(n)} }},\n' for n in self.ids)
        self.file.write_text(
            f'version = 1\nname = "lab"\npage_host = "{self.net}.1"\n{self.settings}\n'
            f"nodes = [\n{members}]\n[limits]\n{self.limits}\n"
        )

    def start(self, *nodes, release=None):
        for n in nodes:
            self.release[n] = release or self.release[n]
            words = [
                self.release[n] / "seamgrid",
                "node",
                "--cluster",
                self.file,
                "--id",
                n,
                "--dir",
                TMP / f"node{n}",
                "--units",
                1,
            ]
            with open(TMP / f"node{n}.log", "a") as log:
                self.running[n] = subprocess.Popen(list(map(str, words)), stdout=log, stderr=log)

    def family(self, n):
        pid = self.running[n].pid
        return [pid] + [
            int(p) for f in Path(f"/proc/{pid}/task").glob("*/children") for p in f.read_text().split()
        ]

    def kill(self, *nodes, signal=9):
        for n in nodes:
            self.running[n].send_signal(signal)
        for n in nodes:
            self.running.pop(n).wait()
        time.sleep(0.3)

    def stop(self, *nodes):
        self.kill(*nodes, signal=15)

    def back_up(self, *nodes, name="copy"):
        for n in nodes:
            shutil.rmtree(TMP / f"{name}{n}", ignore_errors=True)
            subprocess.run(["cp", "-a", "--sparse=always", TMP / f"node{n}", TMP / f"{name}{n}"], check=True)

    def put_back(self, *nodes, name="copy"):
        for n in nodes:
            self.wipe(n)
            subprocess.run(["cp", "-a", "--sparse=always", TMP / f"{name}{n}", TMP / f"node{n}"], check=True)

    def roll_back(self, *nodes):
        """As whole disks go back across a reboot: nothing shows that the files are copies."""
        self.put_back(*nodes)
        for n in nodes:
            for segment in TMP.glob(f"node{n}/journal/*.segment"):
                segment.touch()
            reboot(TMP / f"node{n}")

    def wipe(self, n):
        shutil.rmtree(TMP / f"node{n}", ignore_errors=True)

    def ask(self, *words, release=None, **options):
        """By default with the running nodes' release, since others may refuse it."""
        release = release or next((self.release[n] for n in self.running), NEW)
        return run(release, *words, "--cluster", self.file, **options)

    def status(self, release=None):
        return json.loads(
            self.ask("status", "--json", release=release, check=False).stdout or '{"nodes": []}'
        )

    def states(self):
        return {node["id"]: (node["state"], node.get("problem")) for node in self.status()["nodes"]}

    def serve(self, wanted=None, seconds=90, release=None):
        serving = lambda: {node["id"] for node in self.status(release)["nodes"] if node["state"] == "serving"}
        return until(lambda: set(self.running if wanted is None else wanted) <= serving(), seconds)

    def upgrade(self):
        """The manual's steps for a release before 0.4.0."""
        self.stop(*(nodes := list(self.running)))
        self.start(*nodes, release=NEW)
        assert self.serve(), self.states()

    def upgraded(self, seconds=60):
        return until(lambda: self.status().get("cluster_version", 0) >= 5, seconds)

    def submit(self, workload, *flags, release=None):
        (TMP / "workload.toml").write_text(textwrap.dedent(workload))
        return self.ask("submit", "workload.toml", *flags, release=release).stdout.split()[-1]

    def extend(self, job, workload, *flags, release=None):
        (TMP / "workload.toml").write_text(textwrap.dedent(workload))
        return self.ask("job", "extend", job, "workload.toml", *flags, release=release)

    def job(self, name, release=None):
        return json.loads(
            self.ask("job", "show", name, "--json", check=False, release=release).stdout or "{}"
        )

    def ended(self, name, seconds=120):
        return until(lambda: self.job(name).get("state") in ("done", "failed", "cancelled"), seconds)


def say(*words):
    print(time.strftime("%T"), *words, flush=True)


POINT = "[[streams]]\ndistance = 3\nrounds_per_shot = 6\np_bulk = 0.004\n"


class Allocation:
    """examples/slurm.sh, unchanged, under stand-ins for Slurm whose machines are loopback addresses."""

    def __init__(self):
        for folder in ("bin", "scratch"):
            (TMP / folder).mkdir()
        for name, text in STAND_INS.items():
            (TMP / "bin" / name).write_text(f"#!/usr/bin/env bash\n{text}\n")
            (TMP / "bin" / name).chmod(0o755)
        run(NEW, "examples")
        self.id = random.randrange(2000)
        self.shared = TMP / f"seamgrid-{self.id}"
        self.net, self.port = "127.%d.%d" % tuple(random.choices(range(1, 255), k=2)), 20000 + self.id * 5
        self.leader = None
        atexit.register(self.end)

    def start(self, workload, out, **variables):
        self.leader = self.leader or subprocess.Popen(["sleep", "3000"], process_group=0)
        environment = (
            os.environ
            | variables
            | {
                "PATH": f"{TMP}/bin:{NEW}:{os.environ['PATH']}",
                "GROUP": str(self.leader.pid),
                "SLURM_JOB_ID": str(self.id),
                **machines_at([f"{self.net}.{n + 1}" for n in range(3)]),
                "TMPDIR": str(TMP / "scratch"),
            }
        )
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
        with open(TMP / "slurm.out", "a") as log:
            return subprocess.Popen(
                ["taskset", "-c", cores, "examples/slurm.sh", workload, out],
                cwd=TMP,
                env=environment,
                process_group=self.leader.pid,
                stdout=log,
                stderr=log,
            )

    def job(self):
        name = until(
            lambda: (self.shared / "job").exists() and (self.shared / "job").read_text().strip(), 200
        )
        return json.loads(
            run(
                NEW, "job", "show", name, "--json", "--cluster", self.shared / "cluster.toml", check=False
            ).stdout
            or "{}"
        )

    def end(self):
        if self.leader:
            os.killpg(self.leader.pid, 9)
            self.leader.wait()
        self.leader = None


def small_disk(path, options):
    """Only in a mount namespace of the script's own."""
    assert "IN_NAMESPACE" in os.environ
    path.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "disk", path], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", path])
