"""One cell goes back to a backup, with the heads of two striped streams. The other has discarded the rounds of
one's substreams, and has ended the other's. The job still ends with an undisturbed one's counts."""

from striped_lab import *

lab = Lab(6, "replicas = 3")
ENTRY = "[[streams]]\ndistance = 3\np_bulk = 0.006\nrounds_per_shot = 10\nrate = {}\nmax_shots = {}\n{}\n"


def submit(name, rate, substreams):
    keys = f"count = 2\nsubstreams = {substreams}"
    entries = ENTRY.format(rate, 8000, keys + '\nbasis = "X"') + ENTRY.format(rate, 24_000, keys)
    return lab.submit(f"seed = 7\n{entries}", name=name)


def points(job):
    return json.loads(lab.run("job", "show", job, "--json")[1])["points"]


def counts(job):
    assert wait(lambda: lab.job(job)["state"] in ("done", "failed"), 240), f"it waits, with {points(job)}"
    return lab.job(job)["state"], [(point["shots"], point["errors"]) for point in points(job)]


undisturbed = counts(submit("whole", 10**6, 1))
job = submit("striped", 2000, 4)
assert wait(lambda: lab.job(job)["started"] and points(job)[0]["shots"] > 0, 60)
back_up(lab, [3, 4, 5])
assert wait(lambda: points(job)[0]["shots"] == 8000 and points(job)[1]["shots"] > 10_000, 120)
restore(lab, [3, 4, 5])
assert counts(job) == undisturbed
