"""`recover` brings back an intact node's stream, though a fork has given its id to a stream of another name."""

from operator_lab import *

lab = Lab(3)
lab.stop(0, 1, 2)
lab.copy(0, 1)
lab.start(0, 1, 2)
assert lab.serve()
lab.write("first", 1, 100)
time.sleep(2)
assert lab.serve()
ids = [lab.streams()["first"]["id"]]
lab.stop(0, 1, 2)
lab.put_back(0, 1)
lab.start(0, 1)  # Nobody knows that these are old.
if not lab.serve(30):
    raise SystemExit
for turn in range(5 if CONTROL else 0):
    lab.run("user", "limit", "ada", "--streams", 100 + turn)
lab.write("second", 2, 100)
ids.append(lab.streams()["second"]["id"])
time.sleep(2)
lab.start(2)
time.sleep(15)
for _ in range(2):
    say(ids, lab.run("recover", "--yes", seconds=90)[1])
say([(n["state"], n["problem"]) for n in lab.status()["nodes"]], list(TMP.glob("node*/*/aside-*")))
assert len(kept := list(lab.streams())) == 2, (
    f"of two streams of 100 acknowledged shots, with the ids {ids}, `recover` kept only {kept}"
)
for tag, name in enumerate(["first", "second"], 1):
    assert lab.read(name, 100) == [(tag, shot) for shot in range(100)]
