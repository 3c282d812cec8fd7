"""When a limit is lowered below one job's needs, a later job that still fits is finished. CONTROL=1 submits the small one first."""

from release_lab import *

lab = Lab(1)
lab.start(0)
assert lab.serve()
work = lambda count, more: (
    'name = "w"\n[[streams]]\ndistance = 9\np_bulk = 0.005\nrounds_per_shot = 20000\n'
    f"core = 0\nrate = 4000\ncount = {count}\n{more}\n"
)
WORK = {"large": work(24, "max_shots = 1000"), "small": work(1, "max_shots = 3\nstart_s = 5")}
jobs = {name: lab.submit(WORK[name]) for name in sorted(WORK, reverse=CONTROL)}
assert until(lambda: all(lab.job(job).get("started") for job in jobs.values()), 60)
lab.ask("user", "limit", "default", "--unread_mib", 1)
assert lab.ended(jobs["small"], 100) and lab.ended(jobs["large"], 100)
again = lab.submit(WORK["small"])
assert lab.ended(again) and lab.job(again)["state"] == "done", "the small job doesn't fit"
end = lab.job(jobs["small"])
assert end["state"] == "done", f"the small job fits, and is {end['state']}: {end['failure']}"
