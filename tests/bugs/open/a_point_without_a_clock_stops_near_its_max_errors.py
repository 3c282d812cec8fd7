"""A logged point whose streams have no rate ends with under twice its `max_errors`.

CONTROL=1 gives them a rate.
"""

from admin_lab import CONTROL, Lab

lab = Lab(3)
job = lab.submit(
    'name = "w"\nseconds = 100\n[[streams]]\ncount = 3\ndistance = 3\np_bulk = 0.01\nrounds_per_shot = 3\n'
    "max_errors = 2000\n" + ("rate = 1000\n" if CONTROL else "logged = true\n")
)
assert lab.ask("job", "wait", job).returncode == 0
[(shots, errors)] = lab.counts(job)
assert 2000 <= errors < 4000, (shots, errors)
