"""Each error that a sweep counted but couldn't save gets its failed shot, however often its user's limit made it seal."""

import os
from common import TMP
from harness import Cluster, paused, wait_until
from results.test_failed_shots import failed
from sweeping import Sweep

SEALS = 2 if os.environ.get("CONTROL") else 62  # A cursor has room for 58.
KEPT = 8
ROUNDS = 280_000  # Such a shot takes over 2 MiB, and is decoded whole.
entry = {"distance": 7, "p_bulk": 0.01, "rounds_per_shot": ROUNDS, "core": 0, "rule": "plain"}
sweep = Sweep(TMP, entry | {"rate": ROUNDS}, seconds=900, seed=1)
cluster = Cluster(TMP / "cluster")
cluster.up("--nodes", 1)
log = TMP / "log"


def seals() -> int:
    return log.read_text().count("was sealed")


def waits() -> bool:
    return "waits until the results are saved" in log.read_text()


def limit(mib: int) -> None:
    cluster.run("user", "limit", "default", "--unread_mib", mib)


def seal_a_shot_and_count_one() -> None:
    before = seals()
    limit(1)
    wait_until(lambda: seals() > before or waits())
    limit(100)
    rounds = cluster.status()["acknowledged"]
    wait_until(lambda: cluster.status()["acknowledged"] > rounds + ROUNDS or waits())


first = sweep.start(cluster, "--plots=false", f"--save_failures={KEPT}", stderr=log.open("w"))
try:
    wait_until(sweep.shots)
    with paused(first.pid):  # From here on, it can't save.
        (sweep.out / "tallies.json").rename(TMP / "tallies.json")
        (sweep.out / "tallies.json").mkdir()
    for _ in range(SEALS):
        if not waits():
            seal_a_shot_and_count_one()
    first.terminate()
    first.wait()
    (sweep.out / "tallies.json").rmdir()
    (TMP / "tallies.json").rename(sweep.out / "tallies.json")
    sweep.workload.write_text(sweep.workload.read_text() + "\nmax_shots = 1")
    (point,) = sweep.run(cluster, "--plots=false")["points"]
finally:
    first.kill()
    cluster.destroy()
found, wanted = len(failed(sweep)), min(KEPT, point["errors"])
assert found == wanted, f"{found} failed shots of {wanted}"
