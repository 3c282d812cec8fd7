"""`recover --yes --gone ID` that was interrupted, and then succeeds, has revoked that machine's certificate. CONTROL=1 doesn't interrupt it."""

import http.client
import ssl

from operator_lab import *

lab = Lab(4, 'credentials = "credentials"')
lab.write("night", 1, 10)
lab.stop(0, 1, 2, 3)
lab.copy(0, 1, 2)
lab.start(0, 1, 2, 3)
assert lab.serve()
removed = shutil.copy(TMP / "credentials/node3.pem", TMP)
assert lab.run("machine", "remove", 3)[0] == 0


def is_let_in(certificate):
    """By node 0's etcd."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(certificate)
    etcd = http.client.HTTPSConnection(lab.address(0).split(":")[0], 22002, timeout=5, context=context)
    try:
        etcd.request("GET", "/version")
        return b"etcdserver" in etcd.getresponse().read()
    except (OSError, http.client.HTTPException):
        return False


assert not is_let_in(removed)
lab.stop(0, 1, 2, 3)
lab.put_back(0, 1, 2)
lab.start(0, 1, 2)
first = lab.spawn("recover", "--yes", "--gone", 3)
for line in first.stdout:
    say(line.strip())
    if "waiting for the nodes to serve" in line and not CONTROL:
        first.send_signal(signal.SIGINT)
code, output = lab.run("recover", "--yes", "--gone", 3)
assert code == 0, output
assert lab.serve() and wait(lambda: is_let_in(TMP / "credentials/node1.pem"), 60)
assert not is_let_in(removed), f"etcd lets the removed machine in, and recover said: {output}"
