"""A backup at its own address, whose file names new nodes, acts on no live stream, though the live nodes were off as it started."""

from operator_lab import *

lab = Lab(3)
lab.write("live", 1, 20)
lab.stop(0, 1, 2)
lab.copy(0)
lab.put_back(0)
lab.write_file([0, 7, 8])
drill = lab.file.rename(TMP / "drill.toml")
lab.write_file(range(3))
log = TMP / "node0.log"
log.write_text("")
if CONTROL:
    lab.start(1, 2)
    assert lab.serve()
lab.start(0, file=drill)
assert wait(lambda: "serves" in log.read_text(), 60)
if not CONTROL:
    lab.start(1, 2)
    assert lab.serve()
words = ["seamgrid", "stream", "delete", "live", "--cluster", drill]
assert subprocess.run(words, timeout=200).returncode != 0, "the drill deleted a live stream"
assert lab.read("live", 20) == [(1, shot) for shot in range(20)]
