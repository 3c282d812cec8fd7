"""A backup is restored a second time while one node is away. Streams that are opened afterwards outlive that node's return."""

from admin_lab import CONTROL, Lab, time

lab = Lab(3)
lab.stop(0, 1, 2)
lab.copy("node0", "backup")
lab.start(0, 1, 2)
assert lab.serve()


def recover():
    done = lab.ask("recover", "--yes", "--timeout_s", 40)
    assert done.returncode == 0, done.stderr
    return done.stdout


def restore_without_node_2():
    time.sleep(3)
    lab.kill(0, 1, 2)
    lab.copy("backup", "node0")
    lab.wipe(1)
    lab.start(0, 1)
    time.sleep(3)
    recover()


lab.write("first", 1, 10)
if not CONTROL:
    restore_without_node_2()
    for limit in range(5):  # Any changes to the catalog.
        lab.ask("user", "limit", "ada", "--streams", 100 + limit)
    lab.start(2)
    assert lab.serve()
    recover()  # As the manual says. It brings back `first`.
    assert list(lab.streams()) == ["first"]
restore_without_node_2()
lab.write("second", 2, 50)
time.sleep(2)
lab.start(2)
lab.serve(20)
print(lab.problems())
said = recover()
assert "second" in lab.streams(), (
    f"the stream is gone, and no disk has failed since it was acknowledged: {list(lab.streams())}. recover said:\n{said}"
)
assert lab.read("second", 50) == [(2, shot) for shot in range(50)]
