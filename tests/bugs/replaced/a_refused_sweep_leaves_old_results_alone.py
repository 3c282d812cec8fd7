"""A new sweep that a cluster of $FIRST_RELEASE refuses must leave that release's results as they were."""

from common import TMP
from first_release import cluster, old
from harness import seamgrid

(TMP / "w.toml").write_text(
    'name = "w"\nseconds = 1\n[[streams]]\ndistance = 3\np_bulk = 0.003\nrounds_per_shot = 9\nrate = 900\n'
)
SWEEP = ("sweep", TMP / "w.toml", "--out", TMP / "out", "--cluster", cluster.file)
old(*SWEEP)
refused = seamgrid(*SWEEP, check=False)
print(refused.stderr)
assert refused.returncode == 1, "the cluster was to refuse new streams"
old(*SWEEP)
