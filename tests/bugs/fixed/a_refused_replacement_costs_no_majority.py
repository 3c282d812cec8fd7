"""After `machine replace` of a machine that never came is refused for a typo, two nodes of three still resume after a power loss.

CONTROL=1 leaves the refused command out."""

from admin_lab import *

lab = Lab(3)
lab.write("s", 1, 10)
adding = lab.spawn("machine", "add", "--id", 3, "--address", lab.address(3))
assert wait(lambda: lab.address(3) in lab.file.read_text(), 60)
adding.terminate()  # The machine is dead on arrival.
adding.wait()
if not CONTROL:
    print(lab.run("machine", "replace", 3, "--id", 4, "--address", lab.address(1)))
assert lab.serve()
lab.write("t", 1, 10)
time.sleep(5)  # So that every disk knows.
lab.kill(0, 1, 2)
lab.start(0, 1)
assert lab.serve(60), lab.run("status")[1] + (TMP / "node0.log").read_text()[-600:]
lab.write("s", 1, 20)
assert len(lab.read("s", 20)) == 20
print("ok")
