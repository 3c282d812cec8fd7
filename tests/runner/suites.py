"""Lists each suite's entries: commands that can run in any order, and at once."""

import io
import re
import subprocess
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import redirect_stdout
from dataclasses import dataclass, field
from pathlib import Path
from typing import cast

import pytest

from harness import ROOT
from runner.costs import SLOW_S, Cost, Costs
from runner.needs import cpp_modules, modules_matching, python_needs

# The sanitizers' shadow memory collides with the wide address randomisation of recent kernels.
FIXED_ADDRESSES = ["setarch", "--addr-no-randomize"]
# These only compute, or run on a simulator's clock. So they give way to the tests with real timeouts.
PATIENT_MODULES = ("decode", "grid", "log", "model", "noise", "rounds", "sim")
GIVE_WAY = ["nice", "-n", "19"]
# Or each process that imports NumPy and SciPy spins two threads for every core, 8 s of CPU on 32.
ONE_BLAS_THREAD = {"OPENBLAS_NUM_THREADS": "1"}
STARTS_CLUSTERS = {"make_cluster", "bug_script"}
# These take minutes under the thread sanitizer. `*.ThreadsShareThePlan*` run the same points there.
LONG_AND_COVERED = "SplittingByRule.GivesTheExactSum*/ensemble:Splitting.FindsAShortQuietCode*"


@dataclass
class Entry:
    """In its command and environment, `{folder}` stands for a folder of its own, which holds its `files`."""

    name: str
    command: list[str]
    environment: dict[str, str] = field(default_factory=dict)
    files: dict[str, str] = field(default_factory=dict)
    tests: list[pytest.Function] = field(default_factory=list)

    def slow_parts(self, folder: Path) -> dict[str, Cost]:
        """The Python tests that should have a process of their own. Their CPU time is a guess until then."""
        if "::" in self.name or not (folder / "passed").exists():
            return {}
        slow = re.findall(r"^([\d.]+)s call +(tests/.*)$", (folder / "log").read_text(errors="replace"), re.M)
        return {python_name(test): Cost(float(seconds), float(seconds)) for seconds, test in slow}


def output_of(*words: object) -> str:
    return subprocess.run(list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True).stdout


def gtest_cases(program: Path, skipped: str) -> Iterator[str]:
    group = ""
    listing = output_of(*FIXED_ADDRESSES, program, "--gtest_list_tests", f"--gtest_filter=-{skipped}")
    for line in listing.splitlines()[1:]:  # The first names the file of `main`.
        if not line.startswith(" "):
            group = line.split()[0]
        elif "DISABLED_" not in (case := group + line.split()[0]):
            yield case


def gtests(suite: str, build: Path, only: str, skipped: str = "") -> Iterator[Entry]:
    # Every process's report goes to the folder, since no test may notice what happens to a node or a unit.
    environment = {f"{name}_OPTIONS": "log_path={folder}/report" for name in ("ASAN", "UBSAN", "TSAN")}
    environment["TSAN_OPTIONS"] += " suppressions={folder}/suppressions"
    environment["SEAMGRID_PROGRAM"] = str(build / "seamgrid")
    files = {"suppressions": Path(__file__).with_name("thread_suppressions.txt").read_text()}
    for module in modules_matching(suite, only) if only else cpp_modules():
        program = build / "src" / module / f"{module}_test"
        words = [*GIVE_WAY * (module in PATIENT_MODULES), *FIXED_ADDRESSES * (suite != "cpp")]
        if suite == "thread":
            words += ["tests/runner/if-threads", str(ROOT / "build" / program.relative_to(build))]
        words.append(str(program))
        for case in gtest_cases(program, skipped):
            yield Entry(f"{suite}/{module}/{case}", [*words, f"--gtest_filter={case}"], environment, files)


def python_name(test: str) -> str:
    """Without the characters that CTest would need quoted."""
    spelt = re.sub(
        r"[^\w.:=+/ \[\]-]", lambda odd: f"%{ord(odd[0]):x}", test.removeprefix("tests/"), flags=re.A
    )
    return "python/" + spelt.replace(" ", "_").replace("[", "/").replace("]", "")


def pytests(costs: Costs) -> Iterator[Entry]:
    """A test that is slow or starts a cluster gets a process of its own. The rest of each file share one."""
    groups: dict[str, list[pytest.Function]] = defaultdict(list)

    class Grouper:
        @pytest.hookimpl(trylast=True)
        def pytest_collection_modifyitems(self, items: list[pytest.Function]) -> None:
            for item in items:
                is_apart = python_name(item.nodeid) in costs or STARTS_CLUSTERS & {*item.fixturenames}
                groups[python_name(item.nodeid if is_apart else item.location[0])].append(item)

    with redirect_stdout(io.StringIO()) as listing:
        status = pytest.main(["--collect-only", "-qq", "-p", "no:cacheprovider"], [Grouper()])
    if status:
        sys.exit(listing.getvalue())
    flags = [
        "-q",
        "--tb=short",
        "-p",
        "no:cacheprovider",
        "-p",
        "no:xdist",
        "--durations=0",
        f"--durations-min={SLOW_S}",
    ]
    for name, tests in groups.items():
        command = [sys.executable, "-m", "pytest", *flags, "@{folder}/tests"]
        yield Entry(
            name, command, ONE_BLAS_THREAD, {"tests": "\n".join(test.nodeid for test in tests)}, tests
        )


def corpora() -> Iterator[Entry]:
    for source in sorted(ROOT.glob("src/**/*.fuzz.cc")):
        fuzzer = f"{source.relative_to(ROOT).parts[1]}_{source.name.partition('.')[0]}"
        yield Entry(f"corpus/{fuzzer}", ["scripts/fuzz", "--replay", fuzzer])


def models() -> Iterator[Entry]:
    for check in output_of(ROOT / "scripts" / "check-model", "--list").splitlines():
        yield Entry(f"model/{check.replace(' ', ',')}", [*GIVE_WAY, "scripts/check-model", *check.split()])


SUITES: dict[str, Callable[[Costs, str], Iterator[Entry]]] = {
    "cpp": lambda _, only: gtests("cpp", ROOT / "build", only),
    "python": lambda costs, _: pytests(costs),
    "address": lambda _, only: gtests("address", ROOT / "build-address", only),
    "thread": lambda _, only: gtests("thread", ROOT / "build-thread", only, LONG_AND_COVERED),
    "corpus": lambda *_: corpora(),
    "model": lambda *_: models(),
}
LISTED_ONCE_BUILT = ("cpp", "address", "thread")


def needs_of(test: pytest.Function) -> set[str]:
    if "bug_script" in test.fixturenames:
        return python_needs(cast(Path, test.callspec.params["bug_script"]))
    return python_needs(test.path, [test.nodeid.partition("::")[2], *test.fixturenames])


def build_and_list(suites: list[str], only: str, costs: Costs, build: Callable[..., None]) -> list[Entry]:
    """The entries whose names have `only`. It first calls `build` with what they need."""

    def listed(suite: str) -> list[Entry]:
        return [entry for entry in SUITES[suite](costs, only) if re.search(only, entry.name)]

    if not only:
        build(*suites)
        return [entry for suite in suites for entry in listed(suite)]
    entries = []
    for suite in suites:
        if suite in LISTED_ONCE_BUILT:
            if modules := modules_matching(suite, only):
                build(f"{suite}/{','.join(modules)}")
            entries += listed(suite)
        elif own := listed(suite):
            needs = {need for entry in own for test in entry.tests for need in needs_of(test)}
            build(*sorted(needs) if suite == "python" else [suite])
            entries += own
    return entries
