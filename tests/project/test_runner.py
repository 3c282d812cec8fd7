"""What `scripts/test --only` builds."""

import re
from pathlib import Path

import pytest

from harness import ROOT, TESTS
from runner.needs import cases_in_source, cpp_modules, modules_matching, python_needs


@pytest.mark.parametrize(
    ("only", "modules"),
    [
        ("cpp/log/", ["log"]),
        ("GridTest.Random", ["grid"]),
        (r"^cpp/(log|sim)/", ["log", "sim"]),
        (r"Seeds/FiveRacks\..*/2$", ["sim"]),
        ("python/decode/test_python_decoder.py", []),
    ],
)
def test_only_the_modules_of_matching_cases_are_built(only: str, modules: list[str]) -> None:
    assert modules_matching("cpp", only) == modules


def test_every_cpp_test_is_written_so_that_it_is_found() -> None:
    for module in cpp_modules():
        text = "".join(file.read_text() for file in ROOT.glob(f"src/{module}/**/*.test.cc"))
        written = re.findall(r"\b(?:TYPED_)?TEST(?:_[FP])?\(\s*(\w+),\s*(\w+)", text)
        found = " ".join(cases_in_source(module, ["0"]))
        assert [case for case in written if ".".join(case) not in found] == []


@pytest.mark.parametrize(
    ("file", "needs"),
    [
        ("decode/test_python_decoder.py", set()),
        ("project/test_wheel.py", {"wheel"}),
        ("cluster/test_status_page.py", {"browser"}),
        ("bugs/fixed/the_clusters_simulator_passes_every_seed.py", {"cpp/sim"}),
        ("bugs/fixed/a_job_of_the_fourth_release_keeps_its_tasks_order.py", {"c689fd7a"}),
        ("bugs/fixed/a_flush_ends_while_another_thread_appends.py", set()),
    ],
)
def test_a_file_needs_what_it_uses(file: str, needs: set[str]) -> None:
    assert python_needs(TESTS / file) == needs


def test_a_test_needs_what_its_helpers_use_but_not_what_its_neighbours_do(tmp_path: Path) -> None:
    (tmp_path / "helper.py").write_text('COMMIT = "f6cc9c6"\ndef program(): return release(COMMIT)')
    file = tmp_path / "test_two.py"
    file.write_text("from helper import program as old\ndef test_old(): old()\ndef test_new(): pass")
    assert python_needs(file, ["test_old"]) == {"f6cc9c6"}
    assert python_needs(file, ["test_new"]) == set()
