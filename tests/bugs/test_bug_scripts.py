"""Each script in bugs/open shows a known issue by an assertion, and each in limits a method's limit.

Those in fixed and replaced must pass.
"""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness import RELEASES, release, release_folder
from runner.needs import python_needs

BUGS = Path(__file__).parent
TIME_LIMIT_S = 900


class BrokenPromise(Exception):
    """A script ended by an assertion of its own, and not by one of its set-up, or any other error."""


KNOWN = pytest.mark.xfail(reason="a known issue; some are races, and may pass", raises=BrokenPromise)
LIMIT = pytest.mark.xfail(reason="a method's limit, which the manual states", raises=BrokenPromise)
FOLDERS = {"open": [KNOWN], "limits": [LIMIT], "fixed": [], "replaced": []}
if "SEAMGRID_QUIET_MACHINE" in os.environ:
    FOLDERS["timed"] = [KNOWN]  # They compare lags and shares of the cores.
    FOLDERS["timed/fixed"] = []
SCRIPTS = [
    pytest.param(script, id=script.stem, marks=marks)
    for folder, marks in FOLDERS.items()
    for script in sorted(BUGS.glob(f"{folder}/*.py"))
]


@pytest.mark.parametrize("bug_script", SCRIPTS)
def test_it_is_fixed(bug_script: Path, tmp_path: Path) -> None:
    for commit in python_needs(bug_script) & RELEASES.keys():
        release(commit)  # Or the lack of it could pass for a known issue.
    environment = {
        **os.environ,
        **{variable: str(release_folder(commit)) for commit, variable in RELEASES.items()},
        "PYTHONPATH": f"{BUGS / 'labs'}:{BUGS.parent}",
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
    }
    with (
        (tmp_path / "errors").open("w") as errors,
        subprocess.Popen(
            ["env", "--default-signal=INT", sys.executable, bug_script],
            env=environment,
            stdin=subprocess.DEVNULL,
            stderr=errors,
            start_new_session=True,
        ) as process,
    ):
        for limit_s, ending in ((TIME_LIMIT_S, signal.SIGINT), (30, signal.SIGKILL)):
            try:
                process.wait(limit_s)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, ending)  # An interrupted script stops its nodes.
    said = (tmp_path / "errors").read_text(errors="replace")
    frames, assertion, _ = said.partition("\nAssertionError")
    if process.returncode == 1 and assertion:
        asserter = Path(re.findall(r'^  File "(.*)", line', frames, re.M)[-1])
        if asserter in (bug_script, BUGS / "labs/simulator.py"):
            raise BrokenPromise(said)
    assert process.returncode == 0, said
