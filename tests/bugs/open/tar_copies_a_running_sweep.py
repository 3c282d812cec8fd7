"""`tar` gets the stats.csv of a sweep that is running. Each `tar` copies it many times, since few tries fail."""

import signal
import subprocess
import time

from fixes_lab import CONTROL, TMP, workload

workload("distance = 3\np_bulk = 0.01\nrounds_per_shot = 3\nrate = 300", "seconds = 170")
run = subprocess.Popen(
    ["seamgrid", "sweep", "workload.toml", "--out", "out"],
    cwd=TMP,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
try:
    while not (TMP / "out/stats.csv").exists():
        assert run.poll() is None
        time.sleep(0.1)
    name = "tallies.json" if CONTROL else "stats.csv"
    end, tries, failures = time.time() + 45, 0, []
    while time.time() < end and not failures:
        words = ["tar", "cf", "copy.tar", "--hard-dereference", *[f"out/{name}"] * 5000]
        done = subprocess.run(words, cwd=TMP, capture_output=True, text=True)
        tries += 1
        failures += [done.stderr] * (done.returncode == 2)
    assert not failures, f"{len(failures)} of {tries} failed: {failures[0]}"
finally:
    run.send_signal(signal.SIGINT)
    run.wait()
