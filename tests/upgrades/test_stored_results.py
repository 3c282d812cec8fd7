"""Directories of results that 843e18f and c5f07634 wrote. Earlier ones are in test_sweep_results.py."""

import json
import shutil
from pathlib import Path

import pytest
import sinter

from harness import ROOT, seamgrid

STORED = ROOT / "tests" / "stored"


def totals(out: Path) -> dict[str, list[int]]:
    rows = sinter.read_stats_from_csv_files(out / "stats.csv")
    return {row.strong_id: [row.shots, row.errors] for row in rows}


def sweep_to(max_shots: int, out: Path) -> int:
    """Returns how many shots that took."""
    workload = out.with_name("workload.toml")
    workload.write_text((STORED / "sweep-v3" / "workload.toml").read_text().replace("500", str(max_shots)))
    shutil.copy(STORED / "sweep-v3" / "memory.stim", out.parent)
    seamgrid("sweep", workload, "--out", out)
    return json.loads((out / "report.json").read_text()).get("unlogged", {}).get("shots", 0)


@pytest.mark.parametrize(
    ("name", "own_shots"),
    [
        ("sweep-v3", 500),
        ("sweep-v3-shared/appended", 500),
        ("sweep-v3-shared/taken-in", 800),
        ("sweep-v5", 500),
    ],
)
def test_a_sweep_goes_on_with_each_shot_counted_once(tmp_path: Path, name: str, own_shots: int) -> None:
    out = Path(shutil.copytree(STORED / name, tmp_path / "out"))
    before = totals(out)
    sweep_to(own_shots, out)
    assert totals(out) == before

    added = sweep_to(1000, out)
    after = totals(out)
    assert after.keys() == before.keys()
    assert sum(shots for shots, _ in after.values()) == sum(shots for shots, _ in before.values()) + added
    for strong_id in totals(STORED / "sweep-v3"):
        assert after[strong_id][0] >= 1000
    for file in (STORED / name / "failed_shots").iterdir():
        assert (out / "failed_shots" / file.name).read_bytes() == file.read_bytes()


@pytest.mark.parametrize(
    "name",
    [
        "sweep-v3",
        "sweep-v3-shared/appended",
        "sweep-v3-shared/taken-in",
        "sweep-v3-fetched/finished",
        "sweep-v5",
        "sweep-v5-fetched/finished",
    ],
)
def test_the_analysis_counts_what_sinter_does(tmp_path: Path, name: str) -> None:
    out = Path(shutil.copytree(STORED / name, tmp_path / "out"))
    points = json.loads(seamgrid("analyze", out, "--json").stdout)["points"]
    assert sorted([point["shots"], point["errors"]] for point in points) == sorted(
        totals(STORED / name).values()
    )
