"""25 nodes with TLS on four cores keep etcd's quorum through a job of 400 streams. It needs 12 GiB. CONTROL=1 sets `replicas`."""

import argparse
import os
import re
import sys
import time
from pathlib import Path

from common import TMP

sys.path.insert(0, str(Path(__file__).parents[3] / "bench"))
from local_jobs import add_flags, local_jobs

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
parser = argparse.ArgumentParser()
add_flags(parser, scale=0.05)
options = parser.parse_args(["--nodes=25", "--tls", *["--replicas=5"] * (os.environ.get("CONTROL") == "1")])
small = re.sub(r"distance = \d+", "distance = 15", options.workload.read_text())
options.workload = TMP / "night.toml"
options.workload.write_text(small.replace("seconds = 300", "seconds = 30"))

with local_jobs(options) as cluster:
    job, end = cluster.submit(), time.time() + 300
    while time.time() < end:
        states = [node["state"] for node in cluster.status()["nodes"]]
        assert "no_quorum" not in states, states
        listed = cluster.run("job", "list", check=False).splitlines()
        if any(job in line and "done" in line for line in listed):
            break
        time.sleep(3)
