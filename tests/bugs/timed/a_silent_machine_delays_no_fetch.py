"""`job fetch` of a running job is about as quick while one machine of three is silent.

CONTROL=1 kills it, so that its connections are refused.
"""

import signal
import time

from admin_lab import CONTROL, Lab, wait

lab = Lab(3)
job = lab.submit(
    'name = "w"\nseconds = 200\n[[streams]]\ndistance = 5\np_bulk = 0.003\nrounds_per_shot = 5\nrate = 1000\n'
)
assert wait(lambda: any(shots for shots, _ in lab.counts(job)), 60)


def fetch_s(out):
    began = time.time()
    assert lab.ask("job", "fetch", job, "--out", out).returncode == 0
    return time.time() - began


usual_s = min(fetch_s("first"), fetch_s("second"))
lab.signal(2, signal.SIGKILL if CONTROL else signal.SIGSTOP)
time.sleep(5)
assert (silent_s := fetch_s("third")) < usual_s + 1, (usual_s, silent_s)
