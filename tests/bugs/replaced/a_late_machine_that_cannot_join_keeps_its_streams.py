"""A machine that returns after a restore, and whose history can't be joined, is refused at once. The steps that the refusal gives save its streams and add it."""

from operator_lab import *

HAS_RECOVERIES = os.environ.get("MOVE") != "1"
lab = Lab(3, "" if HAS_RECOVERIES else "replicas = 3")
lab.write("night", 1, 10)
lab.stop(0, 1, 2)
lab.copy(0)
lab.start(0, 1, 2)
assert lab.serve(120)


def start(*nodes):
    for node in nodes:
        (TMP / f"node{node}.log").unlink()
    lab.start(*nodes)
    assert wait(lambda: all("serves at" in (TMP / f"node{node}.log").read_text() for node in nodes), 120)


def recover():
    code, output = lab.run("recover", "--yes", seconds=600)
    assert code == 0, output


for _ in range(2 if HAS_RECOVERIES else 0):
    lab.stop(0, 1, 2)
    lab.wipe(1, 2)
    start(0, 1, 2)
    recover()
LATE = 3 if HAS_RECOVERIES else 5
for node in range(3, LATE + 1):
    assert lab.join(node, "add", timeout_s=240)[0] == 0
for node in () if HAS_RECOVERIES else (0, 1, 2):
    assert lab.run("machine", "drain", node)[0] == 0
lab.write("night", 98, 20)  # Tags that differ by 97 share a model.
assert lab.serve(120)
lab.stop(*lab.running)
lab.wipe(*range(1, LATE))
lab.put_back(0)
start(*range(LATE))
recover()
lab.write("night", 195, 15)

start(LATE)
for words in ("recover", "--yes"), ("machine", "add", "--id", LATE, "--address", lab.address(LATE)):
    code, output = lab.run(*words)
    assert code != 0 and f"node {LATE} holds a history that the cluster has left behind" in output, output
assert list(lab.states()) == list(range(LATE)) and lab.serve(120)

lab.stop(LATE)
(TMP / f"node{LATE}").rename(TMP / "late")
lab.start(LATE)
recover()
assert lab.serve(120) and lab.states()[LATE] == "serving"
assert lab.read("night", 15, 120) == [(1 if shot < 10 else 195, shot) for shot in range(15)]

atexit.register(subprocess.run, ["seamgrid", "down", "--dir", TMP / "apart"])
subprocess.run(["seamgrid", "restore", TMP / "late", "--as", TMP / "apart"], check=True)
lab.file = TMP / "apart/cluster.toml"
recover()
assert lab.read("night", 20, 120) == [(1 if shot < 10 else 98, shot) for shot in range(20)]
