"""A job that counted shots is extended by splitting. `recover` doesn't replace its runs with a returning node's fewer."""

from operator_lab import *

POINT = "[[streams]]\ndistance = 3\np_bulk = 0.001\np_seam = 0.01\nrounds_per_shot = 3\n"
lab = Lab(3)
job = lab.submit(f"{POINT}max_shots = 1_000_000")
assert wait(lambda: lab.job(job)["state"] == "done", 120)
(TMP / "more.toml").write_text(f'name = "w"\nseconds = 3600\n{POINT}estimator = "splitting"\n')
code, output = lab.run("job", "extend", job, TMP / "more.toml")
assert code == 0, output


def runs():
    points = lab.json("job", "show", job, default="{}").get("points", [])
    return sum(point["splitting"]["runs"] for point in points if "splitting" in point)


assert wait(runs, 120)
lab.stop(0, 1, 2)
lab.copy(0, 1)
lab.start(0, 1, 2)
assert lab.serve(120)
lab.run("job", "cancel", job)
assert wait(lambda: lab.job(job)["state"] == "cancelled", 120) and lab.serve(120)
cancelled_at = runs()

# Two machines are restored while the third is away. The job runs again, and its owner lets it.
lab.stop(0, 1, 2)
lab.roll_back(0, 1)
lab.reboot(0, 1)
lab.start(0, 1)
assert wait(lambda: runs() > 2 * cancelled_at, 480)
shown = runs()
lab.start(2)
assert wait(lambda: "recover" in str(lab.status()), 120)
code, output = lab.run("recover", "--yes")
assert code == 0, output
assert wait(lambda: runs() >= shown, 60), f"it had {shown} runs, and is {lab.job(job)['state']} with {runs()}"
