"""Runs one entry of the queue: one.py FOLDER. Thousands of these start, so it imports little.

FOLDER has entry.json and tmp/. It gains the output in `log`, cost.json, and `passed` if the command does.
"""

import ctypes
import json
import os
import subprocess
import sys
import time

PR_SET_CHILD_SUBREAPER = 36


def main(folder: str) -> int:
    with open(f"{folder}/entry.json") as file:
        entry = json.load(file)
    # Nodes leave their parents. As our children they count in the CPU time, and CTest ends them at a timeout.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    environment = {**os.environ, **entry["environment"], "TMPDIR": f"{folder}/tmp"}
    start = time.monotonic()
    with open(f"{folder}/log", "wb") as log:
        command = subprocess.Popen(
            entry["command"], env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )
    pid = status = 0
    while pid != command.pid:
        pid, status = os.wait()
    with open(f"{folder}/cost.json", "w") as file:
        json.dump([time.monotonic() - start, os.times().children_user + os.times().children_system], file)
    if status:
        return 1
    subprocess.run(["rm", "-rf", f"{folder}/tmp"], check=False)  # Or all tests' files would fill the disk.
    open(f"{folder}/passed", "w").close()
    return 0


sys.exit(main(sys.argv[1]))
