"""After `recover` has joined two histories of a striped stream, each one's unread shots can be read."""

from striped_lab import *

lab = Lab(3)
write(lab, 1, 3000)
time.sleep(3)
lab.stop(0, 1, 2)
lab.copy(0, 1)
lab.start(0, 1, 2)
assert lab.serve()
one = write(lab, 2, 7000)
read(lab, "s", one[2499])
time.sleep(2)
lab.stop(0, 1, 2)
lab.roll_back(0, 1)
lab.reboot(0, 1)
lab.start(0, 1)
assert lab.serve()
other = write(lab, 3, 3000) + write(lab, 4, 3000)
lab.start(2)
recover(lab)
names = sorted(lab.streams())
assert len(names) == 2, names
later = write(lab, 5, 3000)
histories = [one[2500:], other]
own = histories.pop(later[0][1] == other[-1][1] + 1)
for name, unread in zip(names, (histories[0], own + later), strict=True):
    shots, errors = read(lab, name, unread[-1])
    assert shots[-len(unread) :] == unread, f"{name}: {len(shots)} shots, and {errors}"
