"""A node whose journal's files were removed, and written again, resumes with one other of three after a power loss. CONTROL=1 removes nothing."""

from operator_lab import *

lab = Lab(3)
lab.write("s", 1, 10)
journal = TMP / "node0/journal"
segments = set(journal.glob("*.segment"))
if os.environ.get("FLIP"):  # One flipped bit does the same.
    mark = bytearray((journal / "mark").read_bytes())
    mark[4] ^= 1
    (journal / "mark").write_bytes(mark)
elif not CONTROL:
    for file in list(journal.iterdir()):
        file.unlink()
assert wait(lambda: segments <= set(journal.glob("*.segment")), 60), "the files weren't written again"
lab.write("s", 1, 20)
assert lab.serve()
lab.kill(0, 1, 2)
lab.start(0, 1)
end = lab.end_of("s", 1)
problems = [(node["state"], node["problem"]) for node in lab.status()["nodes"]]
assert end == 20, f"two of three nodes are back with every round, and the stream ends at {end}: {problems}"
assert lab.read("s", 20) == [(1, shot) for shot in range(20)]
