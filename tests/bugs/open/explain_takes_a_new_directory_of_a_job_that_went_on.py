"""`explain` draws a failure in a new directory of a job that went on from another job's two runs. CONTROL=1 has one run."""

from operator_lab import *

lab = Lab(1)
point = "[[streams]]\ndistance = 3\np_bulk = 0.01\nrounds_per_shot = 3\nmax_errors = {}"


def succeed(*words):
    code, output = lab.run(*words)
    if code != 0:
        raise RuntimeError(output)


first = lab.submit(point.format(10 if CONTROL else 5))
succeed("job", "wait", first)
succeed("job", "fetch", first, "--out", "first")
if not CONTROL:
    (TMP / "w.toml").write_text(f'name = "w"\n{point.format(10)}\n')
    succeed("job", "extend", first, "w.toml")
    succeed("job", "wait", first)
    succeed("job", "fetch", first, "--out", "first")
second = lab.submit(point.format(15), "--after", "first")
succeed("job", "wait", second)
succeed("job", "fetch", second, "--out", "new")
done = subprocess.run(["seamgrid", "explain", TMP / "new", "--failure", "12"], capture_output=True, text=True)
assert done.returncode == 0, done.stderr
