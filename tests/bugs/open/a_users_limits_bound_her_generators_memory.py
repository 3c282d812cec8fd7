"""Work under way for a user whose limits add up to 48 MiB takes under 128 MiB of a generator.

CONTROL=1 finds the gaps of shorter shots.
"""

from release_lab import *

from jobs import generators_of, peak_mib

lab = Lab(1)
lab.start(0)
if not lab.serve():
    sys.exit("the node didn't start")
lab.ask("user", "limit", "default", "--model_mib", 16, "--unread_mib", 16, "--undecoded_mib", 16)
job = lab.submit(
    'name = "w"\nseconds = 3600\n[[streams]]\ndistance = 9\np_bulk = 0.0001\np_seam = 0.001\n'
    f"gaps = true\nrate = 2000\nrounds_per_shot = {60 if CONTROL else 6000}\n"
)
until(lambda: any(point["shots"] for point in lab.job(job).get("points", [])), 300)
(generator,) = generators_of(lab.running[0].pid)
assert peak_mib(generator) < 128, f"the generator has taken {peak_mib(generator)} MiB"
