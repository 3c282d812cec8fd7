"""A user's splitting job gets cores, though another user's long runs of splitting are under way.

Her shots are just under the limit on detectors. CONTROL=1 makes them short.
His 30 s are the generator's CPU time, since splitting gets little of a busy machine.
"""

from release_lab import *

from jobs import cpu_seconds, generators_of

lab = Lab(1)
lab.start(0)
assert lab.serve()


def submit(user, distance, rounds, more=""):
    return lab.submit(
        f'name = "{user}"\nseed = 1\nseconds = 3600\n[[streams]]\nuser = "{user}"\n{more}\n'
        f"distance = {distance}\nrounds_per_shot = {rounds}\np_bulk = 0.001\np_seam = 0.01\n"
        'estimator = "splitting"\nmax_relative_error = 0.001\n'
    )


def splitting(job):
    return (lab.job(job)["points"] or [{}])[0].get("splitting", {"runs": 0, "trial_runs": 0})


ada = submit("ada", *((5, 5) if CONTROL else (25, 770)), 'rule = "accurate"')
assert until(lambda: lab.job(ada).get("started"), 120)
time.sleep(3)
bob = submit("bob", 5, 5)
(generator,) = generators_of(lab.running[0].pid)
end = cpu_seconds(generator) + 30
until(lambda: splitting(bob)["runs"] or cpu_seconds(generator) > end, 600)
assert splitting(bob)["runs"], f"Bob's job has no estimate: {lab.job(bob)}"
assert lab.job(ada)["state"] == "running", f"Ada's job has ended: {lab.job(ada)}"
assert CONTROL or not splitting(ada)["runs"], "Ada's runs are too short to have starved anyone"
lab.ask("job", "cancel", bob)
assert lab.ended(bob, 240) and splitting(bob)["runs"], "Bob's job didn't end with its estimate"
