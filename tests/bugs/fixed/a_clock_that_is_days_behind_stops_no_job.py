"""With credentials too, a job finishes after a power loss from which two of three machines return with clocks two days behind."""

import json
import os
import subprocess
import time

from common import TMP, command

SHIM = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec -= BEHIND;
  return result;
}
time_t time(time_t* out) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return out ? *out = now.tv_sec : now.tv_sec;
}
"""
TMP.chmod(0o755)
file = TMP / "cluster/cluster.toml"
hours = 12 if "CONTROL" in os.environ else 48
subprocess.run(
    ["cc", "-shared", "-fPIC", f"-DBEHIND={hours * 3600}", "-o", TMP / "clock.so", "-xc", "-"],
    input=SHIM,
    text=True,
    check=True,
)
(TMP / "w.toml").write_text(
    'name = "w"\n[[streams]]\ndistance = 3\np_bulk = 0.003\nrounds_per_shot = 10\nrate = 100\nmax_shots = 100\n'
)
running = []
try:
    command("up", "--nodes", 3, "--tls", "--units", 1, "--dir", "cluster")
    job = command("submit", "w.toml", "--cluster", file).stdout.split()[-1]
    command("down", "--dir", "cluster")
    for n in range(3):
        words = f"seamgrid node --cluster {file} --id {n} --dir {TMP}/cluster/node{n} --units 1".split()
        env = os.environ | ({"LD_PRELOAD": str(TMP / "clock.so")} if n else {})
        running.append(subprocess.Popen(words, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    state, deadline = None, time.time() + 75
    while state != "done" and time.time() < deadline:
        time.sleep(2)
        shown = command("job", "show", job, "--json", "--cluster", file, check=False)
        state = shown.stderr.strip() if shown.returncode else json.loads(shown.stdout)["state"]
    status = json.loads(command("status", "--json", "--cluster", file, check=False).stdout)
finally:
    for node in running:
        node.terminate()
        node.wait()
assert state == "done", (
    f"the job: {state}; the nodes: {[(node['state'], node['problem']) for node in status['nodes']]}"
)
