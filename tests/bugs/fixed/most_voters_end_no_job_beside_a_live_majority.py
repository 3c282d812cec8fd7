"""Three nodes of eight that reach only the others' etcd run no job alone, though they are most of its voters.

CONTROL=1 gives them two voters of five.
"""

import os

from simulator import run_disabled

if os.environ.get("CONTROL") == "1":
    run_disabled("JobWaits.ForTheMajorityIfTheRestReachOnlyItsCatalog")
else:
    run_disabled("JobWaits.DISABLED_ForTheMajorityThoughTheRestAreMostVoters")
