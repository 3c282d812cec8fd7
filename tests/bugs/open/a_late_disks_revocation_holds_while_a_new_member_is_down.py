"""A machine's revocation holds once a disk that remembers it returns, though a member that it never knew is down just then.

CONTROL=1 leaves that member running.
"""

import shutil
import socket
import ssl
import time

from admin_lab import CONTROL, TMP, Lab, wait


def answers(node, port, certificate):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(certificate)
    host, first = lab.address(node).split(":")
    try:
        with context.wrap_socket(socket.create_connection((host, int(first) + port), timeout=20)) as caller:
            caller.sendall(b"GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n")
            return caller.recv(1) != b""
    except (ssl.SSLError, ConnectionError):
        return False


def open_ports():
    return [(node, port) for node in (0, 1, 2) for port in (1, 2, 3) if answers(node, port, removed)]


lab = Lab(3, 'credentials = "credentials"')
lab.stop(0, 1, 2)
lab.copy("node0", "backup0")
lab.start(0, 1, 2)
assert lab.serve()
assert lab.join(3, "add")[0] == 0
removed = shutil.copy(TMP / "credentials/node3.pem", TMP)
lab.kill(3)
assert lab.run("machine", "remove", 3)[0] == 0
assert wait(lambda: not open_ports(), 20)
time.sleep(3)
lab.stop(0, 1, 2)

lab.copy("backup0", "node0"), lab.wipe(1)  # Node 2 is away.
lab.start(0, 1)
time.sleep(5)
status, output = lab.run("recover", "--yes")
assert status == 0, output
status, output = lab.join(4, "add")
assert status == 0, output
status, output = lab.join(5, "add")  # So that a majority is left.
assert status == 0, output
if not CONTROL:
    lab.stop(4)
lab.start(2)
assert lab.serve(), lab.problems()
if not CONTROL:
    lab.start(4)
assert lab.serve(), lab.problems()
print(lab.run("recover", "--yes")[1], lab.problems())
assert wait(lambda: not open_ports(), 15), f"the removed machine's certificate opens {open_ports()}"
