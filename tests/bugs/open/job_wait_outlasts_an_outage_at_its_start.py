"""`job wait` that starts while the cluster is down waits for it, as one that was already running does."""

from admin_lab import CONTROL, Lab, time

lab = Lab(3)
job = lab.submit(
    'name = "w"\n[[streams]]\ndistance = 3\np_bulk = 0.001\nrounds_per_shot = 9\nmax_shots = 5000'
)
if not CONTROL:
    lab.stop(0, 1, 2)
waiting = lab.spawn("job", "wait", job)
time.sleep(5)
if not CONTROL:
    lab.start(0, 1, 2)
assert waiting.wait(120) == 0, waiting.stdout.read()
