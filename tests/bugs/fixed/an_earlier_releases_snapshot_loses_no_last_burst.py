"""A snapshot of an idle node of c689fd7a that `cp -aT` puts back loses no round, though the crash came just after a burst. Waiting is fine.

CONTROL=1 crashes only once the burst is in `control/journal_stamp`."""

from operator_lab import *

lab = Lab(3, release=OLD)
lab.write("s", 1, 10)
assert lab.serve()
lab.stop(2)
note = TMP / "node0/control/journal_stamp"
assert wait(lambda: time.time() > note.stat().st_mtime + 8, 60)  # Idle.
lab.signal(signal.SIGSTOP, 0)  # So that the copy is what a snapshot would hold.
lab.copy(0)
lab.signal(signal.SIGCONT, 0)
time.sleep(5)  # The snapshot is far older than the second that the manual excuses.
burst = f"""
import numpy, os, seamgrid, stim, time
cluster = seamgrid.Cluster({str(lab.file)!r})
producer = cluster.open_producer("s", {model(1)!r})
time.sleep({float(os.environ.get("OPEN_S", 0))})
producer.append_shots(numpy.array({rows(1, 10, 20).tolist()}))
producer.flush(30)
time.sleep({3 if CONTROL else 0})
for pid in {[lab.running[n].pid for n in (0, 1)]}:
    os.kill(pid, 9)
os._exit(0)
"""
subprocess.run([f"{OLD}/python", "-c", burst], check=True)
lab.kill(0, 1)
say("the burst was noted:", note.read_bytes() != (TMP / "copy0/control/journal_stamp").read_bytes())
subprocess.run(["cp", "-aT", TMP / "copy0", TMP / "node0"], check=True)
lab.release = NEW
lab.start(0, 2)
lab.serve(20)
end = lab.end_of("s", 1)
assert end in (None, 20), f"20 shots were acknowledged, and the stream goes on from {end}"
