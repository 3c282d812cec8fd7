"""One cell goes back to a backup, so half of a set's substreams are short and open. Later shots are still read."""

from striped_lab import *

lab = Lab(6, "replicas = 3")
first = write(lab, 1, 40_000, midway=lambda: back_up(lab, cells(lab, "s")[1]))
write(lab, 2, 9000)
said = restore(lab, cells(lab, "s")[1])
later = write(lab, 3, 9000)
with seamgrid.Cluster(lab.file) as cluster, cluster.open_consumer("s") as consumer:
    shots = []
    while len(shots) < 20_000:
        shots.append(spelled(last := consumer.read(60)))
    time.sleep(8)  # It finds the hole meanwhile, but nobody asks.
    consumer.confirm(last, b"tally")
rest, errors = read(lab, "s", later[-1])
shots += rest
assert shots[:20_000] == first[:20_000] and shots[-9000:] == later, f"{len(shots)} shots, and {errors}"
assert shots == sorted(set(shots))
assert len(errors) == 1 and "`recover` has lost its rounds" in errors[0], errors
with seamgrid.Cluster(lab.file) as cluster:
    assert cluster.open_consumer("s").saved.state == b"tally"
assert "substream-" not in said, said
