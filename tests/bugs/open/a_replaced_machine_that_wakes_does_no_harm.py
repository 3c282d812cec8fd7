"""A machine hangs, and its host name is given to a new one with an empty directory. If the old one wakes, the new one keeps its vote."""

import leads_hosts as lab  # First.

import os
import signal
import subprocess
import time

from common import TMP

NEW = 3  # The host that takes over the name `m1`.


def name_hosts(*hosts):
    (TMP / "hosts").write_text(
        "127.0.0.1 localhost\n" + "".join(f"{lab.ip(host)} m{n}\n" for n, host in enumerate(hosts))
    )


name_hosts(0, 1, 2)
lab.run("mount", "--bind", TMP / "hosts", "/etc/hosts")  # Only in this program's namespace.
lab.found(address=lambda n: f"m{n}", before_start=lambda: lab.add_host(NEW))
lab.send(signal.SIGSTOP, 1)
time.sleep(4)
name_hosts(0, NEW, 2)
words = f"seamgrid node --cluster {lab.FILE} --id 1 --dir {TMP}/new --units 1".split()
lab.running[NEW] = subprocess.Popen(
    lab.on(NEW) + words, stdout=open(TMP / "new.log", "a"), stderr=subprocess.STDOUT
)
assert lab.all_serve(), "the new machine didn't join"
time.sleep(3)

if not os.environ.get("CONTROL"):
    lab.send(signal.SIGCONT, 1)
end = time.time() + 100
while time.time() < end:
    node = lab.status()[1]
    assert node["state"] == "serving" and node["etcd_voter"], (
        f"the old machine has taken the new one out of etcd: {node['state']}, {node['problem'][:80]}"
    )
    time.sleep(0.3)
