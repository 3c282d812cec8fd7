"""A cluster that is run as an operator would, a host for each node, and streams whose corrections spell out their shots."""

import atexit
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time

import numpy as np
import seamgrid
import stim
from common import TMP
from reboots import reboot

TMP.chmod(0o755)
CONTROL = os.environ.get("CONTROL") == "1"
NEW = os.path.dirname(sys.executable)
OLD = os.environ.get("FOURTH_RELEASE", "") + "/.venv/bin"
LAST = os.environ.get("FIFTH_RELEASE", "") + "/.venv/bin"
signal.signal(signal.SIGTERM, lambda *_: sys.exit("ended"))


OLD_WRITER = """
import json, sys, numpy, seamgrid, stim
file, name, model, rows = json.load(sys.stdin)
with seamgrid.Cluster(file).open_producer(name, stim.DetectorErrorModel(model)) as producer:
    producer.append_shots(numpy.array(rows)[producer.position.shot :])
    producer.flush(30)
"""


def model(tag=0):
    return stim.DetectorErrorModel(
        "".join(f"error({0.1 + tag % 97 / 1000}) D{bit} L0\n" for bit in range(48))
    )


def rows(tag, first, end):
    """Shots whose 48 bits hold the tag and the shot's number. Every detector has one edge, to the boundary."""
    words = np.array([(tag, shot >> 16, shot & 0xFFFF) for shot in range(first, end)], np.uint16).reshape(
        -1, 3
    )
    return np.unpackbits(words.view(np.uint8), axis=1).astype(bool)


def spelled(correction):
    bits = np.zeros(48, bool)
    bits[correction.edges[:, 0]] = True
    tag, high, low = np.packbits(bits).view(np.uint16).tolist()
    return tag, high << 16 | low


def wait(condition, seconds, pause=0.3):
    end = time.time() + seconds
    while not condition():
        if time.time() > end:
            return False
        time.sleep(pause)
    return True


def say(*words):
    if os.environ.get("VERBOSE"):
        print(time.strftime("%T"), *words, flush=True)


class Lab:
    release = NEW  # Some scripts' children make one without `__init__`.

    def __init__(self, count, settings="", racks=None, environments=None, release=NEW):
        self.release = release
        self.moved, self.environments = {}, environments or {}
        self.net = "127.%d.%d" % tuple(random.SystemRandom().choices(range(1, 255), k=2))
        self.file, self.running, self.commands = TMP / "cluster.toml", {}, []
        self.settings = settings
        self.write_file(range(count), racks)
        atexit.register(self.end)
        if "credentials" in settings:
            self.run("credentials")
        self.start(*range(count))
        if "credentials" in settings and count < 3:
            self.run("init")
        assert self.serve(120), "the new cluster didn't start"

    @property
    def clients(self):
        """Where the programs are that can speak to the nodes."""
        return NEW if self.release == LAST else self.release

    def write_file(self, nodes, racks=None):
        rack = lambda n: f', rack = "{racks[n]}"' if racks else ""
        listed = ",\n".join(f'{{ id = {n}, address = "{self.address(n)}"{rack(n)} }}' for n in nodes)
        (TMP / "next.toml").write_text(
            f'version = 1\nname = "lab"\npage_host = "{self.net}.254"\nnodes = [{listed}]\n{self.settings}\n'
        )
        (TMP / "next.toml").rename(self.file)

    def address(self, n):
        n = self.moved.get(n, n)
        return f"{self.net}.{n + 1}:{22000 + 5 * n}"

    def start(self, *nodes, file=None):
        for n in nodes:
            words = [
                f"{self.release}/seamgrid",
                "node",
                "--cluster",
                file or self.file,
                "--id",
                n,
                "--dir",
                TMP / f"node{n}",
                "--units",
                1,
            ]
            with open(TMP / f"node{n}.log", "a") as log:
                self.running[n] = subprocess.Popen(
                    list(map(str, words)),
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                    env=os.environ | self.environments.get(n, {}),
                )

    def signal(self, number, *nodes):
        """To the nodes and their children, as if to their machines."""
        pids = [self.running[n].pid for n in nodes if self.running[n].poll() is None]
        if pids:
            pids += map(
                int,
                subprocess.run(["pgrep", "-P", ",".join(map(str, pids))], capture_output=True).stdout.split(),
            )
        for pid in pids:
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass

    def kill(self, *nodes):
        self.signal(signal.SIGKILL, *nodes)
        for n in nodes:
            self.running.pop(n).wait()
        time.sleep(0.2)

    def stop(self, *nodes):
        for n in nodes:
            self.running[n].terminate()
        for n in nodes:
            self.running.pop(n).wait()

    def end(self):
        for command in self.commands:
            command.kill()
        self.kill(*self.running)
        if keep := os.environ.get("KEEP_LOGS"):
            os.makedirs(keep, exist_ok=True)
            for log in [*TMP.glob("*.log"), *TMP.glob("node*/*/*.log")]:
                shutil.copy(log, f"{keep}/{str(log.relative_to(TMP)).replace('/', '_')}")

    def wipe(self, *nodes):
        for n in nodes:
            shutil.rmtree(TMP / f"node{n}", ignore_errors=True)

    def copy(self, *nodes):
        for n in nodes:
            subprocess.run(["cp", "-a", TMP / f"node{n}", TMP / f"copy{n}"], check=True)

    def put_back(self, *nodes):
        self.wipe(*nodes)
        for n in nodes:
            subprocess.run(["cp", "-a", TMP / f"copy{n}", TMP / f"node{n}"], check=True)

    def roll_back(self, *nodes):
        """As whole disks go back: nothing shows that the files are copies."""
        self.put_back(*nodes)
        for n in nodes:
            for segment in TMP.glob(f"node{n}/journal/*.segment"):
                segment.touch()

    def reboot(self, *nodes):
        """After it, nothing on these stopped nodes' machines shows a rollback."""
        for n in nodes:
            reboot(TMP / f"node{n}")

    def end_of(self, name, tag):
        """The shot from which a new producer goes on, or None if it can't open the stream."""
        try:
            with seamgrid.Cluster(self.file) as cluster, cluster.open_producer(name, model(tag)) as producer:
                return producer.position.shot
        except (seamgrid.Error, TimeoutError):
            return None

    def spawn(self, *words):
        words = [f"{self.clients}/seamgrid", *map(str, words), "--cluster", str(self.file)]
        self.commands.append(
            subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, cwd=TMP)
        )
        return self.commands[-1]

    def run(self, *words, seconds=200):
        """Gives the exit status and the output."""
        command = self.spawn(*words)
        try:
            output = command.communicate(timeout=seconds)[0]
        except subprocess.TimeoutExpired:
            command.kill()
            output = command.communicate()[0] + f"(no end after {seconds} s)"
        return command.returncode, output

    def join(self, n, *verb, timeout_s=60):
        """`machine add` or `machine replace N`, and the new node's start."""
        command = self.spawn(
            "machine", *verb, "--id", n, "--address", self.address(n), "--timeout_s", timeout_s
        )
        wait(lambda: self.address(n) in self.file.read_text() or command.poll() is not None, 30)
        if n not in self.running:
            self.start(n)
        output = command.communicate()[0]
        return command.returncode, output

    def json(self, *words, default="null"):
        words = [f"{self.clients}/seamgrid", *map(str, words), "--json", "--cluster", self.file]
        return json.loads(
            subprocess.run(words, capture_output=True, text=True, timeout=120).stdout or default
        )

    def status(self):
        return self.json("status", "--timeout_s", 2, default='{"nodes": [], "streams": [], "promise": ""}')

    def states(self):
        return {node["id"]: node["state"] for node in self.status()["nodes"]}

    def voters(self):
        return [node["id"] for node in self.status()["nodes"] if node["etcd_voter"]]

    def safe(self):
        return [node["id"] for node in self.status()["nodes"] if node["safe_to_stop"]]

    def streams(self):
        return {stream["name"]: stream for stream in self.status()["streams"]}

    def serve(self, seconds=60):
        """Whether every running member comes to be healthy."""
        healthy = lambda: (
            (found := [s for n, s in self.states().items() if n in self.running])
            and set(found) <= {"serving", "draining"}
        )
        return wait(healthy, seconds)

    def write(self, name, tag, end):
        """Has the stream's shots up to `end` acknowledged."""
        if self.clients != NEW:
            given = json.dumps([str(self.file), name, str(model(tag)), rows(tag, 0, end).tolist()])
            subprocess.run([f"{self.clients}/python", "-c", OLD_WRITER], input=given, text=True, check=True)
            return
        with seamgrid.Cluster(self.file) as cluster, cluster.open_producer(name, model(tag)) as producer:
            producer.append_shots(rows(tag, producer.position.shot, end))
            producer.flush(30)

    def read(self, name, count, seconds=10):
        """The tags and numbers of up to so many shots from the cursor on."""
        found = []
        with seamgrid.Cluster(self.file) as cluster, cluster.open_consumer(name) as consumer:
            try:
                while len(found) < count and (correction := consumer.read(seconds)):
                    found.append(spelled(correction))
            except TimeoutError:
                pass
        return found

    def submit(self, text, *flags, name="w"):
        (TMP / f"{name}.toml").write_text(f'name = "{name}"\n{text}\n')
        code, output = self.run("submit", TMP / f"{name}.toml", *flags)
        assert code == 0, f"submit failed: {output}"
        return output.split()[-1]

    def job(self, job):
        return next(
            (each for each in self.json("job", "list", default="[]") if each["id"] == job),
            {"state": None, "started": None},
        )
