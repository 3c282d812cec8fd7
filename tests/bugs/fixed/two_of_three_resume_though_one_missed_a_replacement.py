"""After a power loss, two of three voters with intact disks and the present file resume, though one was down while a machine was replaced."""

from operator_lab import *

lab = Lab(3)
lab.write("s", 1, 100)
assert lab.serve()
time.sleep(1)
if not CONTROL:
    lab.kill(0)
assert lab.join(3, "replace", 1, timeout_s=90)[0] == 0, "the setup failed: no replacement"
lab.stop(1)
assert lab.serve()
time.sleep(3)
lab.kill(*lab.running)
lab.start(0, 3)
assert lab.serve(60), (
    f"no service 60 s after 2 of 3 nodes were back; node 0 says: {lab.status()['nodes'][0]['problem']}"
)
assert lab.read("s", 100, 30) == [(1, shot) for shot in range(100)]
