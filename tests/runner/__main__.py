"""Builds the suites, hands their entries to CTest, and reports."""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import ROOT
from runner.costs import SLOTS_PER_CORE, Cost, Costs
from runner.suites import SUITES, Entry, build_and_list

FAILURES = ROOT / "build" / "test-failures"
LATEST_COSTS = ROOT / "build" / "test-costs.tsv"
TIME_LIMIT_S = 1800  # Only so that a hang ends with its log.
RUNS_ALONE = "GridOf288Units"  # Each of these takes tens of GB, and the queue counts only cores.
SLOWEST_SHOWN = 20
LOG_LINES_SHOWN = 60
# Ports and process ids are reused within seconds. With its own, no entry meets another's node or signal.
APART = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
APART += ["sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("scripts/test", description="Runs suites of tests from one queue.")
    parser.add_argument("suites", nargs="*", help=f"of {', '.join(SUITES)}; by default cpp and python")
    parser.add_argument(
        "--only", default="", metavar="REGEX", help="only build and run entries with such names"
    )
    parser.add_argument("--record", action="store_true", help="update tests/runner/costs.tsv from this run")
    options = parser.parse_args()
    options.suites = options.suites or ["cpp", "python"]
    if unknown := [suite for suite in options.suites if suite not in SUITES]:
        parser.error(f"there is no suite '{unknown[0]}'")
    return options


def build(*parts: str) -> None:
    if status := subprocess.run([ROOT / "scripts" / "build", *parts], check=False).returncode:
        sys.exit(status)


def write_queue(folders: dict[Path, Entry], costs: Costs, scratch: Path) -> None:
    can_part = subprocess.run([*APART, "true"], check=False, capture_output=True).returncode == 0
    launcher = [*APART * can_part, sys.executable, "-IS", Path(__file__).with_name("one.py")]
    lines = []
    for folder, entry in folders.items():
        (folder / "tmp").mkdir(parents=True)
        (folder / "tmp").chmod(0o1777)  # Some tests act as other users.
        for name, text in entry.files.items():
            (folder / name).write_text(text)
        spec = {"command": entry.command, "environment": entry.environment}
        (folder / "entry.json").write_text(json.dumps(spec).replace("{folder}", str(folder)))
        folder.chmod(0o1777)
        cost = costs.expected(entry.name)
        words = " ".join(f"[[{word}]]" for word in (*launcher, folder))
        lines += [
            f"add_test({entry.name} {words})",
            f"set_tests_properties({entry.name} PROPERTIES COST {cost.seconds} PROCESSORS {cost.slots}",
            f"  RUN_SERIAL {RUNS_ALONE in entry.name} TIMEOUT {TIME_LIMIT_S} WORKING_DIRECTORY [[{ROOT}]])",
        ]
    (scratch / "CTestTestfile.cmake").write_text("\n".join(lines) + "\n")


def run_queue(scratch: Path) -> tuple[int, str]:
    """Prints failures as they come, and some progress. Returns CTest's status and its closing lines."""
    slots = SLOTS_PER_CORE * len(os.sched_getaffinity(0))
    words = ["ctest", "--test-dir", scratch, "--no-tests=error", "-j", str(slots)]
    closing = ""
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as ctest:
        assert ctest.stdout
        for line in ctest.stdout:
            ended = re.match(r" *(\d+)/\d+ Test ", line)
            if closing or "% tests passed" in line:
                closing += line
            elif ended and (" Passed " not in line or int(ended[1]) % 200 == 0):
                print(re.sub(r"\.{4,}", "...", line), end="", flush=True)
    return ctest.returncode, closing


def report_failure(folder: Path, entry: Entry) -> None:
    """Keeps its output and any sanitizer's reports in one file, and prints the end of that."""
    files = [file for file in (folder / "log", *folder.glob("report.*")) if file.exists()]
    text = "".join(file.read_text(errors="replace") for file in files)
    kept = FAILURES / f"{entry.name.replace('/', '-')[:200]}.log"
    kept.write_text(text)
    print(f"\n==== FAILED {entry.name}\n==== Its log is {kept}, and its files are in {folder}")
    print("\n".join(line[:400] for line in text.splitlines()[-LOG_LINES_SHOWN:]))


def has_sanitizer_report(folder: Path) -> bool:
    return any(re.search(rb"Sanitizer:|runtime error", file.read_bytes()) for file in folder.glob("report.*"))


def read_costs(folders: dict[Path, Entry]) -> dict[str, Cost]:
    return {
        entry.name: Cost(*json.loads((folder / "cost.json").read_text()))
        for folder, entry in folders.items()
        if (folder / "cost.json").exists()
    }


def report_costs(measured: dict[str, Cost]) -> None:
    print(f"\n{'seconds':>8} {'of CPU':>8}  the slowest")
    for name, cost in sorted(measured.items(), key=lambda item: -item[1].seconds)[:SLOWEST_SHOWN]:
        print(f"{cost.seconds:8.0f} {cost.cpu_seconds:8.0f}  {name}")
    print(f"\n{'seconds':>8} {'of CPU':>8}  all of a suite")
    for suite in SUITES:
        if own := [cost for name, cost in measured.items() if name.startswith(f"{suite}/")]:
            seconds, cpu_seconds = map(sum, zip(*own, strict=True))
            print(f"{seconds:8.0f} {cpu_seconds:8.0f}  {suite}, in {len(own)} entries")


def main() -> int:
    options = parse_options()
    costs = Costs.committed()
    entries = build_and_list(options.suites, options.only, costs, build)
    if not entries:
        sys.exit(f"No entry's name has '{options.only}'. See docs/internals/testing.md.")
    assert len({entry.name for entry in entries}) == len(entries), "two entries have one name"

    scratch = Path(tempfile.mkdtemp(prefix="sg-"))  # Short, since sockets' paths are limited.
    scratch.chmod(0o755)
    folders = {scratch / str(number): entry for number, entry in enumerate(entries)}
    write_queue(folders, costs, scratch)
    shutil.rmtree(FAILURES, ignore_errors=True)
    FAILURES.mkdir()
    status, closing = run_queue(scratch)

    measured = read_costs(folders)
    report_costs(measured)
    for folder, entry in folders.items():
        measured |= entry.slow_parts(folder)
    costs.update(measured)
    costs.write(Costs.FILE if options.record else LATEST_COSTS)

    # A report may come from a process that outlives its test, so they are all read at the end.
    failed = [
        folder for folder in folders if not (folder / "passed").exists() or has_sanitizer_report(folder)
    ]
    for folder in failed:
        report_failure(folder, folders[folder])
    for folder in set(folders) - set(failed) if failed else [scratch]:
        shutil.rmtree(folder)
    print(f"\n{closing}", end="")
    if failed and not status:
        print(f"But sanitizers reported errors in {len(failed)} of them.")
    return 1 if failed or status else 0


sys.exit(main())
