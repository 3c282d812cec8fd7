"""A machine that was cut off for 2 s has some of a job's streams again within 12 s.

CONTROL=1 gives it 8 s more.
"""

import os

from simulator import run_disabled

os.environ["SEAMGRID_PROBATION_S"] = "8" if os.environ.get("CONTROL") == "1" else "0"
run_disabled("GreyJob.SoDoesASilentCut")
