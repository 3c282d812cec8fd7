"""A stream takes shots after `recover`, though restored nodes ran beside a newer disk that was then lost. CONTROL=1 loses that disk before they start."""

from operator_lab import *

lab = Lab(3)
lab.write("night", 1, 10)
lab.stop(0, 1, 2)
lab.copy(0, 1, 2)
lab.start(0, 1, 2)
assert lab.serve()
lab.write("night", 1, 30)
lab.stop(0, 1, 2)
lab.put_back(0, 1)
if CONTROL:
    lab.wipe(2)
lab.start(0, 1, 2)
wait(lambda: "`seamgrid recover`" in lab.run("status")[1], 30)
time.sleep(float(os.environ.get("PAUSE", 5)))  # The operator reads that.
lab.kill(2)
lab.put_back(2) if os.environ.get("RESTORE") else lab.wipe(2)  # RESTORE=1 gives it its backup too.
lab.start(2)
assert wait(lambda: "unreachable" not in lab.states().values(), 30)
for _ in range(2):
    say(last := lab.run("recover", "--yes", "--timeout_s", 20))
code = f"from operator_lab import *; lab = Lab.__new__(Lab); lab.file = {str(lab.file)!r}; lab.write('night', 1, 40)"
ended = subprocess.run(["timeout", "-k", "1", "30", sys.executable, "-c", code], capture_output=True)
say(lab.status())
assert ended.returncode == 0, f"the stream takes no shot, with {lab.states()}; recover said {last}"
