"""With `resume = "all"`, two of three nodes take no change after an interrupted `recover`. The next one keeps all."""

from operator_lab import *

lab = Lab(3, 'resume = "all"')
for tag, name in enumerate(("kept", "deleted", "spared")):
    lab.write(name, tag, 10)
assert lab.serve(120)
folders = list(TMP.glob("node*/control"))
for folder in folders:
    folder.chmod(0o500)  # As if the power failed before the next save, which may be 2 s away.
assert lab.run("stream", "delete", "deleted")[0] == 0
lab.kill(0, 1, 2)
for folder in folders:
    folder.chmod(0o700)
for log in TMP.glob("node*.log"):
    log.unlink()


def logged(words):
    return [words in (TMP / f"node{n}.log").read_text() for n in (0, 1)]


lab.start(0, 1)
recover = lab.spawn("recover", "--yes")
assert wait(lambda: all(logged("etcd: stopped for a recovery")), 120, pause=0.01)
recover.kill()
recover.wait()
took_a_change = wait(lambda: lab.run("stream", "delete", "spared", seconds=10)[0] == 0, 10)
assert not took_a_change or any(logged("with the recovered catalog")), "etcd resumed without node 2"

code, output = lab.run("recover", "--yes")
assert code == 0, output
assert "deleted" not in lab.streams(), output
assert lab.end_of("kept", 0) == 10
