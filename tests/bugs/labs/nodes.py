"""Nodes that a check starts and ends itself, some of them with the faults of faults.c."""

import atexit
import json
import os
import random
import subprocess
import sys
import time
from pathlib import Path

import seamgrid
import stim
from common import TMP, command

TMP.chmod(0o777)  # A node that root starts becomes another user.
CIRCUIT = stim.Circuit.generated(
    "surface_code:rotated_memory_z", distance=5, rounds=5, after_clifford_depolarization=0.004
)


def shots(count, seed=1):
    return CIRCUIT.compile_detector_sampler(seed=seed).sample(count)


def faulty(**faults):
    """The environment of a node that has these faults."""
    library = TMP / "faults.so"
    if not library.exists():
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("faults.c")], check=True
        )
    return {
        "LD_PRELOAD": str(library),
        "FIRED": str(TMP / "fired"),
        **{name: str(value) for name, value in faults.items()},
    }


def assert_fault_fired():
    assert (TMP / "fired").exists(), "the fault never fired: bring faults.c in step with the program"


class Nodes:
    def __init__(self, count, units=1):
        self.host, self.units, self.running = (
            "127.%d.%d.%d" % tuple(random.choices(range(1, 255), k=3)),
            units,
            {},
        )
        self.file = TMP / "cluster.toml"
        members = "".join(f'{{ id = {n}, address = "{self.address(n)}" }},\n' for n in range(count))
        self.file.write_text(
            f'version = 1\nname = "check"\npage_host = "{self.host}"\nnodes = [\n{members}]\n'
        )
        atexit.register(self.kill_all)

    def address(self, n):
        return f"{self.host}:{21000 + 5 * n}"

    def client(self):
        return seamgrid.Cluster(self.file)

    def start(self, n, environment=None):
        words = [
            "seamgrid",
            "node",
            "--cluster",
            self.file,
            "--id",
            str(n),
            "--dir",
            TMP / f"node{n}",
            "--units",
            str(self.units),
        ]
        with open(TMP / f"node{n}.log", "a") as log:
            self.running[n] = subprocess.Popen(
                words, env=os.environ | (environment or {}), stdout=log, stderr=log
            )

    def before_and_after_an_upgrade(self):
        """Gives the Python of c689fd7a while node 0 runs that release, and then does the same for this one."""
        for folder in Path(os.environ["FOURTH_RELEASE"], ".venv/bin"), Path(sys.executable).parent:
            for n in list(self.running):
                self.running[n].terminate()
                self.running.pop(n).wait()
            self.start(0, {"PATH": f"{folder}:{os.environ['PATH']}"})
            words = [folder / "seamgrid", "status", "--json", "--cluster", self.file]
            end = time.time() + 600
            while b'"serving"' not in subprocess.run(words, capture_output=True).stdout:
                if time.time() > end:
                    raise RuntimeError("the node didn't start")
                time.sleep(0.3)
            yield folder / "python"

    def kill(self, n):
        self.running[n].kill()
        self.running.pop(n).wait()

    def kill_all(self):
        for n in list(self.running):
            self.kill(n)

    def children(self, n):
        tasks = Path(f"/proc/{self.running[n].pid}/task")
        return [int(pid) for listing in tasks.glob("*/children") for pid in listing.read_text().split()]

    def status(self):
        return json.loads(
            command("status", "--json", "--timeout_s", 2, "--cluster", self.file, check=False).stdout
            or '{"nodes": []}'
        )["nodes"]

    def serve(self, wanted, seconds=60):
        """Whether these nodes all come to say `serving`."""
        end = time.time() + seconds
        while not set(wanted) <= {node["id"] for node in self.status() if node["state"] == "serving"}:
            if time.time() > end:
                return False
            time.sleep(0.3)
        return True
