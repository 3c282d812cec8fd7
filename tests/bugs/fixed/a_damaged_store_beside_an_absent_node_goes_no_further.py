"""Of three nodes, one is absent, one's store has a flipped bit, and neither of those that run has a copy of the catalog.

The damage goes no further, and the third's return ends the wait."""

from operator_lab import *

lab = Lab(3)
lab.write("long-lived", 1, 10)
stores = [TMP / f"node{n}/control/etcd/member/snap/db" for n in range(3)]
assert wait(lambda: all(b"\nlong-lived" in store.read_bytes() for store in stores), 120)
lab.kill(0, 1, 2)
stores[0].write_bytes(stores[0].read_bytes().replace(b"\nlong-lived", b"\nlong-livee"))
for n in (0, 1):
    (TMP / f"node{n}/control/catalog").unlink(missing_ok=True)
lab.start(0, 1)
assert wait(lambda: "store is damaged" in lab.run("status")[1], 120)
lab.start(2)
assert lab.serve(120)
assert list(lab.streams()) == ["long-lived"]
assert lab.end_of("long-lived", 1) == 10
assert not any(b"long-livee" in store.read_bytes() for store in stores)
