"""Measures how soon one small, fast device gets its corrections from three local nodes."""

import argparse
import json
import re
import subprocess
import tempfile
from pathlib import Path

from stopped_units import PROGRAM

NIGHT = Path(__file__).parent / "workloads/night.toml"
DEVICE = 'user = "device", distance = 15, modules = [2, 1], p_bulk = 0.001, p_seam = 0.1, rounds_per_shot = 0'


def workload(rate: float, low_latency: bool, beside: float) -> str:
    lines = [f"  {{ {DEVICE}, rate = {rate}{', low_latency = true' * low_latency} }},"]
    if beside:
        night = re.sub(r"rate = (\d+)", lambda found: f"rate = {beside * int(found[1])}", NIGHT.read_text())
        lines += [line for line in night.splitlines() if line.startswith("  {")]
    return "\n".join(['name = "reaction"', "streams = [", *lines, "]\n"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, nargs="?", default=PROGRAM)
    parser.add_argument("--low_latency", action="store_true")
    parser.add_argument("--rate", type=float, default=1e6, help="the device's rounds a second")
    parser.add_argument("--beside", type=float, default=0, help="the scale of night.toml, on the same nodes")
    parser.add_argument("--seconds", default="10")
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch).chmod(0o711)  # Nodes that root starts run as another user.
        file, out = Path(scratch, "reaction.toml"), Path(scratch, "out")
        file.write_text(workload(arguments.rate, arguments.low_latency, arguments.beside))
        command = [arguments.program, "sweep", file, "--out", out, "--seconds", arguments.seconds]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        report = json.loads((out / "report.json").read_text())

    lag = next(stream["lag_ms"] for stream in report["by_stream"] if stream["user"] == "device")
    cores = sum(report["cpu_seconds"].values()) / report["seconds"]
    acks = report["ack_ms"]
    print(
        f"the device's lag {lag['p50']:.2f} / {lag['p99']:.2f} ms (p50 / p99), "
        f"all acknowledgements {acks['p50']:.2f} / {acks['p99']:.2f}, {cores:.1f} cores"
    )


if __name__ == "__main__":
    main()
