"""After `--renew_admin`, one `recover` reaches a wiped machine that came after the backup, and starts while it waits. CONTROL=1 doesn't renew."""

from operator_lab import *

lab = Lab(3, 'credentials = "credentials"')
if not CONTROL:
    assert lab.run("credentials", "--renew_admin")[0] == 0
lab.write("night", 1, 10)
lab.stop(0, 1, 2)
lab.copy(0, 1, 2)
lab.start(0, 1, 2)
assert lab.serve(120) and lab.join(3, "add", timeout_s=240)[0] == 0
lab.stop(0, 1, 2, 3)
lab.roll_back(0, 1, 2)
lab.reboot(0, 1, 2)
lab.wipe(3)
lab.start(0, 1, 2)
assert lab.serve(120)
while True:
    (TMP / "node3.log").unlink()
    began, recover = time.time(), lab.spawn("recover")
    time.sleep(1.5)
    lab.start(3)
    assert wait(lambda: "node 3 serves at" in (TMP / "node3.log").read_text(), 120, 0.05)
    came_in_time = time.time() - began < 4  # It waits 5 s for such a machine.
    output = recover.communicate()[0]
    if came_in_time:
        break
    lab.kill(3)
    lab.wipe(3)
say(output, lab.run("recover"))
assert "to be added again" in output, output
