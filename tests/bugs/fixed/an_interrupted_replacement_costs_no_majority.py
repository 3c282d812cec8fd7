"""After `machine replace` of a machine that never came is interrupted, two nodes of three still resume after a power loss.

CONTROL=1 leaves that command out."""

from admin_lab import *

lab = Lab(3, 'credentials = "credentials"')
lab.write("s", 1, 10)
adding = lab.spawn("machine", "add", "--id", 3, "--address", lab.address(3))
assert wait(lambda: lab.address(3) in lab.file.read_text(), 60)
adding.terminate()  # The machine is dead on arrival.
adding.wait()
if not CONTROL:
    replacing = lab.spawn("machine", "replace", 3, "--id", 4, "--address", lab.address(4))
    next(line for line in replacing.stdout if "to leave etcd" in line or "start it" in line)
    replacing.terminate()
    replacing.wait()
assert lab.serve()
lab.write("t", 1, 10)
time.sleep(5)  # So that every disk knows.
lab.kill(0, 1, 2)
lab.start(0, 1)
assert lab.serve(60), lab.problems()
lab.write("s", 1, 20)
print("ok")
