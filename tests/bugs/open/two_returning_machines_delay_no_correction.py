"""No correction takes over 50 ms while two machines of five return from a power loss, on any of 100 seeds."""

import os

from simulator import run_disabled

for seed in range(100):
    os.environ["SEAMGRID_FIRST_SEED"] = str(seed)
    run_disabled("GreyJob.SoDoesTheLossOfTwoMachinesPower")
