"""One `recover --yes` brings back the stream of a node that starts after it has rebuilt the catalog. CONTROL=1 starts that node first."""

from operator_lab import *

lab = Lab(3)
lab.write("early", 1, 10)
assert lab.serve(120)
lab.stop(2)
lab.write("late", 2, 10)
lab.stop(0, 1)
lab.wipe(0)
for node in range(3):
    (TMP / f"node{node}.log").unlink()
has_logged = lambda node, text: text in (TMP / f"node{node}.log").read_text()
lab.start(*(first := (0, 1, 2) if CONTROL else (0, 2)))
assert wait(lambda: all(has_logged(node, "serves at") for node in first), 120)

recover = lab.spawn("recover", "--yes")
if not CONTROL:
    # "early" then waits for node 1, so `recover` can't end before it is paused.
    assert wait(
        lambda: any(has_logged(node, "with the recovered catalog") for node in first), 120, pause=0.05
    )
    recover.send_signal(signal.SIGSTOP)
    lab.start(1)
    assert wait(
        lambda: any(
            node["id"] == 1 and "recover" in (node["problem"] or "") for node in lab.status()["nodes"]
        ),
        120,
    )
    recover.send_signal(signal.SIGCONT)
output = recover.communicate()[0]
assert recover.returncode == 0 and "late" in lab.streams(), output
assert lab.serve(120) and (lab.end_of("early", 1), lab.end_of("late", 2)) == (10, 10), output
