"""A node must not be `safe_to_stop` while the other two reach each other only through it. Needs root, and nft."""

import os
import sys

if "INSIDE" not in os.environ:  # All of it runs in a network of its own.
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"INSIDE": "1"})
os.system("ip link set lo up")

import threading

from operator_lab import *

for n in range(3):  # A node runs as its directory's owner, so the filter can tell the nodes apart.
    (TMP / f"node{n}").mkdir()
    os.chown(TMP / f"node{n}", 60000 + n, 60000 + n)
lab = Lab(3, 'credentials = "credentials"')
lab.write("run", 1, 100)
if not CONTROL:
    rules = "".join(
        f"meta skuid {60000 + a} tcp {side} {22000 + 5 * b}-{22004 + 5 * b} drop\n"
        for a, b in [(1, 2), (2, 1)]
        for side in ["dport"]
    )
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip cut {{ chain out {{ type filter hook output priority 0\n{rules}}}\n}}",
        text=True,
        check=True,
    )
time.sleep(15)

safe = lambda: [node["safe_to_stop"] for node in lab.status()["nodes"]]
if wait(lambda: safe()[0], 20):
    before = lab.states()
    lab.stop(0)
    opening = threading.Thread(target=lab.write, args=("next", 2, 10), daemon=True)
    opening.start()
    opening.join(40)
    assert not opening.is_alive(), (
        f"node 0 was safe to stop, with {before}; without it no stream opens: {lab.states()}"
    )
