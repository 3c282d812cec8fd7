"""A job's stream passes `max_errors` by about 3 s of shots, also if it meets them while its consumer stalls.

CONTROL=1 has no stall.
"""

from admin_lab import CONTROL, Lab

SHOTS_PER_S = 100
lab = Lab(1)
entry = f"distance = 3\np_bulk = 0.02\nrounds_per_shot = 10\nrate = {10 * SHOTS_PER_S}\nmax_errors = 100\n"
stall = "" if CONTROL else "consumer_stall = { at_s = 1, for_s = 20 }\n"
job = lab.submit(f'name = "j"\n[[streams]]\n{entry}{stall}')
assert lab.ask("job", "wait", job).returncode == 0
[(shots, errors)] = lab.counts(job)
late_s = shots * (1 - 100 / errors) / SHOTS_PER_S
print(f"{errors} errors for a limit of 100, which is {late_s:.1f} s of shots too many")
assert late_s < 6
