"""Drawing and checking a user's streams keeps to her `--cores`. CONTROL=1 has only one."""

from release_lab import *

from jobs import cpu_seconds, generators_of

lab = Lab(1)
lab.start(0)
if not lab.serve():
    sys.exit("the node didn't start")
lab.ask("user", "limit", "default", "--cores", 0.1)
job = lab.submit(
    'name = "w"\nseconds = 3600\n[[streams]]\ndistance = 3\np_bulk = 1e-6\np_seam = 1e-6\n'
    f"rounds_per_shot = 1000\nrate = 20000\ncount = {1 if CONTROL else 200}\n"
)
if not until(lambda: lab.job(job).get("started"), 120):
    sys.exit("the job didn't start")
(generator,) = generators_of(lab.running[0].pid)
before = cpu_seconds(generator)
time.sleep(10)
cores = (cpu_seconds(generator) - before) / 10
assert cores < 0.15, f"the generator takes {cores} cores for a user who may have 0.1"
