"""Deleting a stream in a backup, whose cluster file names only its own node, leaves the live cluster's stream.

The backup runs at its machine's address, while that node is stopped. CONTROL=1 names the others too, at other addresses.
"""

import time

from admin_lab import CONTROL, TMP, Lab

lab = Lab(3)
lab.write("s", 1, 10)
time.sleep(2)
lab.stop(0)
lab.copy("node0", "intact")
name = next(line for line in lab.file.read_text().splitlines() if line.startswith("name"))
places = {0: 0, 1: 21, 2: 22} if CONTROL else {0: 0}
nodes = ", ".join(f'{{ id = {n}, address = "{lab.address(place)}" }}' for n, place in places.items())
drill = TMP / "drill.toml"
drill.write_text(f"version = 1\n{name}\nnodes = [{nodes}]\n")
lab.start(0, file=drill)
time.sleep(10)
print(lab.ask("stream", "delete", "s", file=drill).stderr)
lab.kill(0)
lab.copy("intact", "node0")
lab.start(0)
assert lab.serve()
assert "s" in lab.streams(), "the drill deleted the live stream"
