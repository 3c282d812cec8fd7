"""Times `seamgrid submit` and the wait from then until a job's clocks start, on a new local cluster.

Run it once before timing, so that the models are built.
"""

import argparse
import json
import resource
import subprocess
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "build" / "seamgrid")
    parser.add_argument("--workload", type=Path, default=ROOT / "bench" / "workloads" / "night.toml")
    parser.add_argument("--scale", default="0.01", help="of the clocks, which don't bear on the start")
    parser.add_argument("--nodes", default="5")
    parser.add_argument("--units", default="1")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--dir", type=Path, help="keeps the cluster's directory there, with its logs")
    options = parser.parse_args()

    def run(*words: object) -> str:
        return subprocess.run(
            [options.program, *map(str, words)], check=True, capture_output=True, text=True
        ).stdout

    def child_seconds() -> float:
        used = resource.getrusage(resource.RUSAGE_CHILDREN)
        return used.ru_utime + used.ru_stime

    with tempfile.TemporaryDirectory() as scratch:
        directory = options.dir or Path(scratch) / "cluster"
        cluster = ("--cluster", directory / "cluster.toml")
        run(
            "up",
            "--nodes",
            options.nodes,
            "--dir",
            directory,
            "--units",
            options.units,
            *["--tls"] * options.tls,
        )
        try:
            began, cpu_before = time.time(), child_seconds()
            job = run("submit", options.workload, "--scale", options.scale, *cluster).split()[-1]
            submitted, cpu = time.time(), child_seconds() - cpu_before
            while not json.loads(run("job", "list", "--json", *cluster))[0]["seconds"]:
                if time.time() > submitted + 300:
                    raise SystemExit(f"job {job} hasn't started")
                time.sleep(0.25)
            seconds = json.loads(run("job", "list", "--json", *cluster))[0]["seconds"]
            started = time.time() - seconds
        finally:
            run("down", "--dir", directory)
    print(f"submit {submitted - began:.1f} s ({cpu:.1f} CPU s), start {started - submitted:.1f} s later")
    print(f"{started - began:.1f} s in all")


if __name__ == "__main__":
    main()
