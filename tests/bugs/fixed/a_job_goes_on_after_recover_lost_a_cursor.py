"""If `recover` finds a cursor of a job lost, the job goes on, and ends with every shot counted once."""

import os
import sys

if "IN_NAMESPACE" not in os.environ:  # For a small disk that only this program sees.
    os.execvpe(
        "unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv], os.environ | {"IN_NAMESPACE": "1"}
    )
from release_lab import *

small_disk(TMP / "node1", "size=1500m")
lab = Lab(3)
lab.start(*lab.ids)
assert lab.serve()
job = lab.submit(f'name = "night"\nseed = 1\n{POINT}max_shots = 42000\nrate = 600\ncount = 12')  # 35 s.
assert until(lambda: lab.job(job).get("started"), 60)
time.sleep(6)
lab.kill(1)
time.sleep(4)
if not CONTROL:  # Node 1 returns with too little room to catch up, and frees the rounds that were read.
    subprocess.run(
        ["mount", "-o", f"remount,size={shutil.disk_usage(TMP / 'node1').used + (100 << 20)}", TMP / "node1"],
        check=True,
    )
lab.start(1)
time.sleep(12)
lab.kill(0, 1, 2)
lab.wipe(0), lab.wipe(2)
subprocess.run(["mount", "-o", "remount,size=1500m", TMP / "node1"], check=True)
lab.start(0, 1, 2)
lab.ask("recover", "--yes", timeout=250)
assert lab.ended(job)
end = lab.job(job)
assert (end["state"], end["points"][0]["shots"]) == ("done", 42000), (
    f"{end['state']} with {end['points'][0]['shots']} of 42000 shots: {end['failure']}"
)
