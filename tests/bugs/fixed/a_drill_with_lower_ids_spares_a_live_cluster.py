"""A backup at its own address, whose file names new nodes, acts on no live stream, though a live node has a higher id than those."""

from operator_lab import *

LIVE = [0, 1, 2 if CONTROL else 9]
lab = Lab(3)
if not CONTROL:
    assert lab.join(9, "replace", 2)[0] == 0
    lab.kill(2)
lab.write("live", 1, 20)
lab.stop(*LIVE)
lab.copy(0)
lab.put_back(0)
lab.write_file([0, 7, 8])
drill = lab.file.rename(TMP / "drill.toml")
lab.write_file(LIVE)
log = TMP / "node0.log"
log.write_text("")
lab.start(0, file=drill)
wait(lambda: "serves" in log.read_text(), 20)
lab.start(*LIVE[1:])
lab.serve(20)
say(log.read_text())
done = subprocess.run(["seamgrid", "stream", "delete", "live", "--cluster", drill], timeout=100)
assert "live" in lab.streams(), (
    f"the drill's delete gave {done.returncode}, and the live cluster has lost 20 acknowledged shots"
)
