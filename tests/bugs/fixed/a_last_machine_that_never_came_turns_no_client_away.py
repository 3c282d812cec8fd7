"""Nodes that restarted while `machine add` waited for a machine that never came, with the highest id, still serve clients after later changes of machines.

All use the one present cluster file. CONTROL=1 leaves the restart out."""

from operator_lab import *

lab = Lab(3, release=OLD if os.environ.get("OLD") else NEW)
lab.write("s", 1, 10)
adding = lab.spawn("machine", "add", "--id", 9, "--address", lab.address(9))
assert wait(lambda: lab.address(9) in lab.file.read_text(), 60)
if not CONTROL:
    lab.kill(0, 1, 2)
    lab.start(0, 1, 2)
    assert lab.serve()
adding.terminate()  # The machine is dead on arrival.
adding.wait()
assert lab.run("machine", "remove", 9)[0] == 0
assert lab.join(4, "add")[0] == 0
say(lab.join(5, "replace", 0))
lab.stop(0)
assert lab.serve()
try:
    lab.write("s", 1, 20)
except (seamgrid.Error, TimeoutError) as error:
    raise AssertionError(f"{error!r}\n{lab.run('status')[1]}") from None
