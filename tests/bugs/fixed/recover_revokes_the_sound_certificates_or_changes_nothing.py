"""Beside one damaged certificate, `recover --gone 4 --gone 5` revokes the other, at once or when repeated after the repair. CONTROL=1 damages none."""

from operator_lab import *

lab = Lab(3, 'credentials = "credentials"')
lab.write_file(range(6))
assert lab.run("credentials")[0] == 0
lab.write_file(range(3))
lab.stop(0, 1, 2)
lab.wipe(1, 2)
for node in range(3):
    (TMP / f"node{node}.log").unlink()
lab.start(0, 1, 2)
assert wait(lambda: all("serves at" in (TMP / f"node{node}.log").read_text() for node in range(3)), 120)
file = TMP / "credentials/node4.pem"
sound = file.read_bytes()
if not CONTROL:
    file.write_text("damaged")
say(lab.run("recover", "--yes", "--gone", 4, "--gone", 5))
file.write_bytes(sound)
say(again := lab.run("recover", "--yes", "--gone", 4, "--gone", 5))
assert again[0] == 0 and "stays valid" not in again[1], again
