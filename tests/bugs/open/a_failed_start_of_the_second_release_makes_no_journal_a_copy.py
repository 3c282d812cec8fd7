"""Two intact nodes of three resume under this release, though one's last start under f6cc9c6 failed on a busy port. CONTROL=1 leaves that start out."""

import socket

from operator_lab import *

lab = Lab(3, release=os.environ["SECOND_RELEASE"] + "/.venv/bin")
lab.write("s", 1, 10)
assert lab.serve()
lab.kill(0, 1, 2)
written = max(segment.stat().st_mtime for segment in TMP.glob("node0/journal/*.segment"))
wait(lambda: time.time() > written + 4, 10)
if not CONTROL:
    host, port = lab.address(0).split(":")
    with socket.create_server((host, int(port))):
        lab.start(0)
        lab.running[0].wait(60)
        lab.stop(0)
lab.release = NEW
lab.start(0, 1)
assert lab.serve(40), (
    f"nothing was copied, yet: {[(n['state'], n.get('problem')) for n in lab.status()['nodes']]}"
)
assert lab.end_of("s", 1) == 10
