"""Most nodes resume after drains and a power loss, with the right number of voters, on the seeds that fail."""

import os

from simulator import run_disabled

for seed in 8117, 628, 7508:
    os.environ |= {"SEAMGRID_FIRST_SEED": str(seed), "SEAMGRID_SEEDS": "1"}
    run_disabled("Operations.KeepEveryPromise")
