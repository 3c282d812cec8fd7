"""examples/slurm.sh, unchanged, under stand-ins for Slurm whose machines are loopback addresses."""

import atexit
import os
import random
import signal
import subprocess
from pathlib import Path

from common import TMP, command

MOCKS = {
    "scontrol": 'tr , "\\n" <<<"$3"',
    "srun": """
        log=$(printf '%s\\n' "$@" | sed -n 's/^--output=//p')
        count=$(printf '%s\\n' "$@" | sed -n 's/^--ntasks=//p')
        while [[ $1 = --* ]]; do shift; done
        set -m
        for ((id = 0; id < count; id++)); do
          [[ " ${DEAD:-} " != *" $id "* ]] || continue  # That machine has failed.
          SLURM_PROCID=$id "$@" >"${log/\\%t/$id}" 2>&1 &
          echo $! >task$id
        done
        while [ -n "$(jobs -rp)" ]; do sleep 0.2; done""",
    "scancel": "cat task? | xargs kill 2>/dev/null; true",
}


def family(pid):
    found = [pid]
    for each in found:
        for file in Path(f"/proc/{each}/task").glob("*/children"):
            try:
                found += map(int, file.read_text().split())
            except OSError:
                pass
    return found


def send(pids, number):
    for pid in pids:
        try:
            os.kill(pid, number)
        except ProcessLookupError:
            pass


class Allocation:
    def __init__(self, machines, workload, fetch_every_s=None, **variables):
        """`fetch_every_s` puts a `timeout` on the PATH that shortens the script's ten minutes."""
        TMP.chmod(0o777)
        mocks = MOCKS | (
            {"timeout": f'shift; exec /usr/bin/timeout {fetch_every_s} "$@"'} if fetch_every_s else {}
        )
        for folder in ("bin", "scratch"):
            (TMP / folder).mkdir()
        (TMP / "scratch").chmod(0o1777)
        for name, script in mocks.items():
            (TMP / "bin" / name).write_text(f"#!/usr/bin/env bash\n{script}\n")
            (TMP / "bin" / name).chmod(0o755)
        (TMP / "workload.toml").write_text(workload)
        command("examples")
        net, job = "127.%d.%d" % tuple(random.choices(range(1, 255), k=2)), random.randrange(2000)
        self.file, self.log = TMP / f"seamgrid-{job}/cluster.toml", TMP / "slurm.out"
        cores = ",".join(map(str, random.sample(sorted(os.sched_getaffinity(0)), 2)))
        self.environment = (
            os.environ
            | variables
            | {
                "PATH": f"{TMP}/bin:{os.environ['PATH']}",
                "TMPDIR": str(TMP / "scratch"),
                "SLURM_JOB_ID": str(job),
                "SLURM_JOB_NODELIST": ",".join(f"{net}.{n + 1}" for n in range(machines)),
            }
        )
        self.script = subprocess.Popen(
            ["taskset", "-c", cores, "examples/slurm.sh", "workload.toml", "results"],
            cwd=TMP,
            env=self.environment,
            stdout=self.log.open("w"),
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        atexit.register(lambda: self.script.poll() is None and send(family(self.script.pid), signal.SIGKILL))

    def machine(self, number):
        """The processes of one machine."""
        return family(int((TMP / f"task{number}").read_text()))
