"""The wheel's module uses Python's stable ABI and `nanobind-backend`, which a checkout's doesn't."""

import subprocess
import sys
from pathlib import Path

import pytest

from harness import ROOT

PYTEST_WITH_MODULE = """
import importlib.util, sys, pytest
spec = importlib.util.spec_from_file_location("seamgrid._core", sys.argv[1])
sys.modules[spec.name] = module = importlib.util.module_from_spec(spec)
spec.loader.exec_module(module)
from seamgrid import _core
assert _core is module and "nanobind_backend" in sys.modules
sys.exit(pytest.main(sys.argv[2:]))
"""


@pytest.mark.parametrize("tests", ["decode/test_python_decoder.py", "client/test_python_streams.py"])
def test_the_wheels_module_passes(tmp_path: Path, tests: str) -> None:
    module = ROOT / "build/src/python/wheel/_core.abi3.so"
    words = [module, ROOT / "tests" / tests, "-q", "--basetemp", tmp_path / "inner"]
    subprocess.run([sys.executable, "-c", PYTEST_WITH_MODULE, *words], cwd=ROOT, check=True)
