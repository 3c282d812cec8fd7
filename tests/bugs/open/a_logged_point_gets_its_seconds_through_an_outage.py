"""A job's points without a `rate` get their full `seconds` through an outage, also where a generator outlives it.

Two of three nodes are killed for 30 s, 2 s into a job of 25 s. CONTROL=1 kills the third too.
"""

from admin_lab import *

lab = Lab(3)
job = lab.submit(
    'name = "x"\nseconds = 25\n[[streams]]\ndistance = 3\np_bulk = [0.001, 0.0011, 0.0012]\n'
    "rounds_per_shot = 9\nlogged = true\n"
)
shots = lambda: [count for count, _ in lab.counts(job)]
assert wait(lambda: (now := shots()) and all(now), 60)
time.sleep(2)
victims = (0, 1, 2) if CONTROL else (1, 2)
lab.kill(*victims)
time.sleep(30)
lab.start(*victims)
assert lab.serve()
time.sleep(6)
early = shots()
assert lab.ask("job", "wait", job).returncode == 0
final = shots()
print("shots 6 s after the outage:", early, "and at the end:", final)
assert all(b > a for a, b in zip(early, final, strict=True)), (
    "a point ended with the outage, and the job is done"
)
