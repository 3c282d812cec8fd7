"""The head's cell goes back to a backup, while the other has discarded what was read. The rest is still read."""

from striped_lab import *

lab = Lab(6, "replicas = 3")
write(lab, 1, 3000)
unread = write(lab, 2, 40_000)
read(lab, "s", (1, 999))
back_up(lab, cells(lab, "s")[0])
with seamgrid.Cluster(lab.file) as cluster, cluster.open_consumer("s") as consumer:
    consumer.confirm(last := [consumer.read(60) for _ in range(22_000)][-1])
    assert wait(lambda: lab.streams()["s"]["confirmed"] == 23_000 * last.rounds_per_shot, 60)
restore(lab, cells(lab, "s")[0])
unread = unread[20_000:] + write(lab, 3, 9000)
for _ in range(2):
    with seamgrid.Cluster(lab.file) as cluster, cluster.open_consumer("s") as consumer:
        time.sleep(2)
        assert consumer.saved.state == b"tally", "a consumer that only looks drops nothing"
shots, errors = read(lab, "s", unread[-1])
assert shots[-len(unread) :] == unread, f"{len(shots)} shots, and {errors}"
assert shots == sorted(set(shots))
assert errors and all("`recover` has lost its cursor" in error for error in errors), errors
