"""With `replicas`, a job that is submitted while two of twelve machines are down must put its streams elsewhere, and finish."""

from common import command
from operator_lab import *

lab = Lab(12, "replicas = 3")
down = (
    [1, 2] if CONTROL else [10, 11]
)  # Either pair is most of a cell. The first is in the cell of the node that places the streams.
lab.kill(*down)
time.sleep(10)
assert lab.serve()

(TMP / "workload.toml").write_text(
    'name = "check"\nseconds = 3\n[[streams]]\ndistance = 5\np_bulk = 0.001\nrounds_per_shot = 15\n'
    "rate = 100\ncount = 12\n"
)
job = command("submit", "workload.toml", "--cluster", lab.file).stdout.split()[-1]
state = lambda: json.loads(lab.run("job", "show", job, "--json")[1])["state"]
wait(lambda: state() in ("done", "failed"), 100)
stuck = [stream["replicas"] for stream in lab.streams().values() if set(down) <= set(stream["replicas"])]
assert state() == "done", (
    f"the job of 3 s is {state()} after 100 s; nodes {down} were down, and it has streams on {stuck}"
)
