"""`job show` gives no more backlog than the job has rounds, though a generator stalls and its streams move. CONTROL=1 stalls none."""

from release_lab import *

from jobs import generators_of

SHOTS, LENGTH = 3_000_000, 1000
lab = Lab(3)
lab.start(0, 1, 2)
if not lab.serve():
    sys.exit("the nodes didn't start")
job = lab.submit(
    'name = "w"\n[[streams]]\ncount = 3\ndistance = 5\np_bulk = 0.003\nrate = 1e9\n'
    f"rounds_per_shot = {LENGTH}\nmax_shots = {SHOTS}\n"
)


def backlog():
    return (lab.job(job).get("now") or {}).get("backlog", 0)


def watch(seconds):
    end = time.time() + seconds
    while time.time() < end:
        seen.append(backlog())


if not until(backlog, 120):
    sys.exit("the job didn't start")
seen = []
for node in 0, 1, 2:
    (generator,) = generators_of(lab.running[node].pid)
    os.kill(generator, 0 if CONTROL else signal.SIGSTOP)
    watch(2)
    os.kill(generator, signal.SIGCONT)
    watch(2)
assert max(seen) <= SHOTS * LENGTH, f"the backlog was {max(seen) / (SHOTS * LENGTH):.2f} times all its rounds"
