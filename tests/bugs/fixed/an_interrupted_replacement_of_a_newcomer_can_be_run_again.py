"""`machine replace` of a machine that never started can be interrupted and run again.

CONTROL=1 doesn't interrupt it."""

from operator_lab import *

lab = Lab(3, 'credentials = "credentials"')
adding = lab.spawn("machine", "add", "--id", 3, "--address", lab.address(3))
assert wait(lambda: lab.address(3) in lab.file.read_text(), 60)
adding.terminate()  # The machine is dead on arrival.
adding.wait()
if not CONTROL:
    replacing = lab.spawn("machine", "replace", 3, "--id", 4, "--address", lab.address(4))
    assert wait(
        lambda: lab.address(3) not in lab.file.read_text() or lab.address(4) in lab.file.read_text(), 60, 0.02
    )
    replacing.terminate()
    say(replacing.communicate()[0])
code, output = lab.join(4, "replace", 3)
say(output)
assert code == 0, output
assert lab.states().keys() == {0, 1, 2, 4}
