"""After a power loss, three intact nodes of five resume, though one was down while a machine was replaced."""

from operator_lab import *

lab = Lab(5)
lab.write("s", 1, 20)
if not CONTROL:
    lab.kill(0)
if lab.join(5, "add")[0] != 0:
    raise RuntimeError("no machine was added")
wait(lambda: CONTROL or 5 in lab.voters(), 30)
if lab.run("machine", "remove", 1)[0] != 0 or not lab.serve():
    raise RuntimeError("no machine was removed")
lab.kill(*lab.running)
lab.start(0, 4, 5)
assert lab.serve(25), "no service 25 s after three of five nodes were back"
