"""A backup by 843e18f, started at its own address with a file that names only itself, acts on no live stream."""

from operator_lab import *

lab = Lab(3, release=NEW if CONTROL else os.environ["THIRD_RELEASE"] + "/.venv/bin")
lab.stop(0, 1, 2)
lab.copy(0)
lab.release = NEW
lab.start(0, 1, 2)
lab.write("live", 1, 20)
assert lab.serve()
lab.stop(0)
lab.put_back(0)
lab.write_file([0])
drill = lab.file.rename(TMP / "drill.toml")
lab.write_file(range(3))
lab.start(0, file=drill)
assert wait(lambda: "serves nothing" in (TMP / "node0.log").read_text() or lab.states()[0] == "serving", 120)
subprocess.run(["seamgrid", "stream", "delete", "live", "--cluster", drill], timeout=200)
assert "live" in lab.streams(), "the drill deleted a live stream"
