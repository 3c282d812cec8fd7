"""With `replicas = 3`, new streams open while two nodes of five have full disks, since three healthy ones are left."""

from concurrent.futures import ThreadPoolExecutor

from leads_lab import *
from nodes import assert_fault_fired, faulty

FULL = (3, 4)
lab = Lab(5, "replicas = 3")
lab.stop(*FULL)
if not CONTROL:  # In the control they stay down, which is the worse fault.
    plain = dict(os.environ)
    os.environ.update(faulty(FULL_WHILE=TMP / "full"))
    lab.start(*FULL)
    os.environ.clear(), os.environ.update(plain)
    assert lab.serve()
    (TMP / "full").touch()
    assert wait(lambda: all(lab.states()[n] == "failing" for n in FULL), 30)
    assert_fault_fired()
time.sleep(5)

with ThreadPoolExecutor(20) as pool:
    writes = [pool.submit(lab.write, f"s{n}", n, 5) for n in range(20)]
failed = {
    f"s{n}": lab.streams().get(f"s{n}", {}).get("replicas")
    for n, write in enumerate(writes)
    if write.exception()
}
assert not failed, (
    f"the nodes are {lab.states()}, and these streams couldn't be opened on their replicas: {failed}"
)
