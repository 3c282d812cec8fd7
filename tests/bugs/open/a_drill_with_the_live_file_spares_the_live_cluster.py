"""A command for a backup that was started at its own address, with a copy of the live file, deletes no live stream."""

from operator_lab import *

lab = Lab(3)
lab.write("live", 1, 20)
lab.stop(0)
lab.copy(0)
lab.put_back(0)
lab.write_file([0] if CONTROL else range(3))
drill = lab.file.rename(TMP / "drill.toml")
lab.write_file(range(3))
lab.start(0, file=drill)
subprocess.run(["seamgrid", "stream", "delete", "live", "--cluster", drill], timeout=200)
assert "live" in lab.streams(), "the drill deleted a live stream"
