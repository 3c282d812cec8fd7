"""A deletion that was confirmed just before a power loss stands, though `recover` has only one disk of three. CONTROL=1 waits 3 s first."""

from operator_lab import *

lab = Lab(3)
lab.write("kept", 1, 10)
lab.write("deleted", 2, 10)
assert lab.serve(120)
with seamgrid.Cluster(lab.file) as cluster:
    lab.kill(1)  # So that every change needs node 0.
    lab.write("later", 3, 10)
    time.sleep(3)
    etcds = subprocess.check_output(["pgrep", "-x", "etcd", "-P", str(lab.running[0].pid)])
    cluster.delete_stream("deleted")
    time.sleep(3 if CONTROL else 0)
    for pid in (lab.running[0].pid, *map(int, etcds.split())):
        os.kill(pid, signal.SIGKILL)
lab.kill(0, 2)
lab.wipe(1, 2)
lab.start(0, 1, 2)
code, output = lab.run("recover", "--yes")
assert code == 0, output
assert "deleted" not in lab.streams(), output
