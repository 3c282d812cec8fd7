"""A stream serves after `recover` with an old cluster file, and later with the present one. CONTROL=1 has the present file at once."""

from operator_lab import *

lab = Lab(3, 'credentials = "credentials"')
lab.write("night", 1, 10)
lab.stop(0, 1, 2)
lab.copy(0, 1, 2)
old = shutil.copy(lab.file, TMP / "old.toml")
lab.start(0, 1, 2)
assert lab.serve() and lab.join(3, "add")[0] == 0
lab.write("night", 1, 30)
lab.stop(0, 1, 2, 3)
lab.put_back(0, 1, 2)
lab.start(0, 1, 2, 3)  # All with the present file.


def takes(end):
    code = f"from operator_lab import *; lab = Lab.__new__(Lab); lab.file = {str(lab.file)!r}; lab.write('night', 1, {end})"
    return subprocess.run(["timeout", "-s", "KILL", "12", sys.executable, "-c", code]).returncode == 0


present, lab.file = lab.file, lab.file if CONTROL else old
say("first", lab.run("recover", "--yes", "--timeout_s", 20)[1][-200:])
lab.file = present
time.sleep(10)  # The operator notices.
for _ in range(2):
    say(last := lab.run("recover", "--yes", "--timeout_s", 10), lab.streams())
if not takes(32):
    states = lab.states()
    lab.stop(0, 1, 2, 3)
    lab.start(0, 1, 2, 3)
    lab.serve(15)
    raise AssertionError(f"the stream takes no shot, with {states}; after a restart of all: {takes(33)}")
