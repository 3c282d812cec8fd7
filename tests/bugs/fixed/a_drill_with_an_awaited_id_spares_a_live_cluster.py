"""A backup at its own address acts on no live stream, though the drill's file uses the id of a machine that was awaited at the backup. CONTROL=1 awaits another id."""

from operator_lab import *

LIVE = [0, 1, 9]
lab = Lab(3)
assert lab.join(9, "replace", 2)[0] == 0
lab.kill(2)
lab.write("live", 1, 20)
awaited = 5 if CONTROL else 7
adding = lab.spawn("machine", "add", "--id", awaited, "--address", lab.address(awaited))
assert wait(lambda: lab.address(awaited) in lab.file.read_text(), 60)
adding.terminate()
adding.wait()
lab.stop(0)
lab.copy(0)
lab.start(0)
assert lab.run("machine", "remove", awaited)[0] == 0
lab.stop(*LIVE)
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
