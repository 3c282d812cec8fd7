"""The manual's links lead somewhere, each page can be reached, and the generated pages are current."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness import ROOT

PAGES = [ROOT / "README.md", ROOT / "CHANGELOG.md", *sorted((ROOT / "docs").rglob("*.md"))]


def prose(page: Path) -> str:
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def links(page: Path) -> list[tuple[Path, str]]:
    """The file and the anchor of each link within the project."""
    found = re.findall(r"\]\(([^:#)\s]*)#?([^:)\s]*)\)", re.sub(r"`[^`]*`", "", prose(page)))
    return [((page.parent / name).resolve() if name else page, anchor) for name, anchor in found]


def anchors(page: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def assert_current(script: str) -> None:
    command = [sys.executable, ROOT / "scripts" / script, "--check"]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr


def test_links_lead_to_a_file_and_a_heading() -> None:
    assert not [
        f"{page.name}: {file}#{anchor}"
        for page in PAGES
        for file, anchor in links(page)
        if not file.exists() or (anchor and anchor not in anchors(file))
    ]


def test_each_page_of_the_manual_is_linked() -> None:
    linked = {file for page in PAGES for file, _ in links(page) if file != page}
    assert not set(PAGES[2:]) - linked


def test_the_reference_is_current() -> None:
    assert_current("reference")


def test_the_journals_index_is_current() -> None:
    assert_current("journal-index")


def test_the_readmes_example_runs(capsys: pytest.CaptureFixture[str]) -> None:
    (example,) = re.findall(r"```python\n(.*?)```", PAGES[0].read_text(), re.DOTALL)
    exec(example, {})
    assert 0 < int(capsys.readouterr().out.split()[0]) < 2000


def test_the_architecture_names_files_that_exist() -> None:
    names = re.findall(r"`(\w+(?:/\w+)+)`", prose(ROOT / "docs/internals/architecture.md"))
    assert len(names) > 30
    assert not [name for name in names if name != "python/seamgrid" and not (ROOT / f"src/{name}.h").exists()]
