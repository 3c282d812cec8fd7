"""With one node of three upgraded from 843e18f ($THIRD_RELEASE) and another dead, a job still ends."""

from release_lab import *

THIRD = Path(os.environ["THIRD_RELEASE"]) / ".venv" / "bin"
FIRST = FOURTH if CONTROL else THIRD
lab = Lab(3, release=FIRST)
lab.start(0, 1, 2)
assert lab.serve()
lab.upgrade(0)
lab.kill(2)
job = lab.submit(f'name = "night"\n{POINT}max_shots = 600\nrate = 2000\ncount = 3', release=FIRST)
assert lab.ended(job, 60), f"the job is still {lab.job(job).get('state')}"
