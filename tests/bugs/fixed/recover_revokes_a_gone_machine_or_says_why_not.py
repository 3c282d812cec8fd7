"""`recover --yes --gone ID` revokes that machine's certificate, or says that it didn't. CONTROL=1 gives every node the present file."""

import http.client
import ssl

from operator_lab import *

lab = Lab(3, 'credentials = "credentials"')
lab.write("night", 1, 10)
lab.stop(0, 1, 2)
lab.copy(0, 1, 2)
lab.start(0, 1, 2)
assert lab.serve() and lab.join(3, "add")[0] == 0
stale = shutil.copy(lab.file, TMP / "stale.toml")
assert lab.run("machine", "remove", 3)[0] == 0


def is_let_in(node):
    """By node 0's etcd."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(TMP / f"credentials/node{node}.pem")
    etcd = http.client.HTTPSConnection(lab.address(0).split(":")[0], 22002, timeout=5, context=context)
    try:
        etcd.request("GET", "/version")
        return b"etcdserver" in etcd.getresponse().read()
    except (OSError, http.client.HTTPException):
        return False


assert not is_let_in(3)
lab.stop(0, 1, 2, 3)
lab.put_back(0, 1, 2)
lab.start(0, 1)
lab.start(2, file=lab.file if CONTROL else stale)
assert lab.serve()
code, output = lab.run("recover", "--yes", "--gone", 3)
assert wait(lambda: is_let_in(1), 60)
assert not is_let_in(3) or code != 0 or "ode 3" in output, f"etcd lets node 3 in, and recover said: {output}"
