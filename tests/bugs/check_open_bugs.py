"""Each script in open/ shows a known issue, and exits 0 once that is fixed. Those in replaced/ must pass."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).parent
TIME_LIMIT_S = 300
KNOWN = pytest.mark.xfail(reason="a known issue; some are races, and may pass", strict=False)
SCRIPTS = [
    pytest.param(script, id=script.stem, marks=marks)
    for folder, marks in (("open", KNOWN), ("replaced", ()))
    for script in sorted(HERE.glob(f"{folder}/*.py"))
]


@pytest.mark.parametrize("script", SCRIPTS)
def test_it_is_fixed(script: Path) -> None:
    for release, commit in ("FIRST_RELEASE", "e471366"), ("SECOND_RELEASE", "f6cc9c6"):
        if release in script.read_text() and release not in os.environ:
            pytest.skip(f"needs ${release}, a checkout of {commit} after its scripts/setup")
    environment = {
        **os.environ,
        "PYTHONPATH": f"{HERE / 'labs'}:{HERE.parent}",
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
    }
    with subprocess.Popen(
        [sys.executable, script], env=environment, stdin=subprocess.DEVNULL, start_new_session=True
    ) as process:
        for limit_s, ending in ((TIME_LIMIT_S, signal.SIGINT), (30, signal.SIGKILL)):
            try:
                process.wait(limit_s)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, ending)  # An interrupted script stops its nodes.
    assert process.returncode == 0
