"""Files that `cp` put back over a node's directory, from a snapshot of the running node, lose no acknowledged round. Waiting is fine."""

from operator_lab import *

lab = Lab(3)
lab.write("s", 1, 10)
assert lab.serve()
lab.stop(2)
time.sleep(2)
lab.signal(signal.SIGSTOP, 0)  # So that the copy is what a snapshot would hold.
lab.copy(0)
lab.signal(signal.SIGCONT, 0)
assert lab.serve()
time.sleep(3)
lab.write("s", 1, 20)
time.sleep(3)
lab.kill(0, 1)
if CONTROL:
    lab.put_back(0)  # The same files, into an empty place.
else:
    subprocess.run(["cp", "-aT", TMP / "copy0", TMP / "node0"], check=True)
lab.start(0, 2)
lab.serve(20)
end = lab.end_of("s", 1)
assert end in (None, 20), f"20 shots were acknowledged, and the stream goes on from {end}"
