"""A rule's counts are the same whether it comes first or is compared."""

import shutil
from pathlib import Path

import pytest

import seamgrid as sg
from harness import ROOT
from sweeping import SMALL, Sweep


@pytest.mark.parametrize("as_job", [False, True])
def test_a_compared_rule_has_its_discards_and_each_observables_errors(
    cluster_file: Path, tmp_path: Path, as_job: bool
) -> None:
    # `plain` never predicts L0, but D2 may guide `correlated` to it. No rule can predict L1.
    (tmp_path / "m.dem").write_text(
        "error(0.1) D0 L0 ^ D2\nerror(0.3) D0 D1\nerror(0.4) D1\nerror(0.05) L1\nerror(0.4) D3"
    )
    entry = {"dem": "m.dem", "postselected_detectors": [3], "compare_with": ["plain", "correlated"]}
    sweep = Sweep(tmp_path, {**entry, "max_errors": 3000}, seed=1)
    if as_job:
        job = sg.Cluster(cluster_file).submit(sweep.workload).wait()
        job.fetch(sweep.out)
        job.delete()
    sweep.run(None, "--plots=false")
    (row,) = sweep.stats()
    counts, kept = row.custom_counts, row.shots - row.discards
    assert f" {row.shots} {row.discards} {row.errors} " in " ".join(sweep.printed.split())
    own = {"L0": counts["L0"], "L1": counts["L1"], "discards": row.discards, "itemized": kept}
    same, plain = (
        {key: counts[f"versus:seamgrid-{rule}-8:{key}"] for key in own} for rule in ("correlated", "plain")
    )
    assert same == own
    assert plain == own | {"L0": pytest.approx(0.1 * kept, rel=0.07)}
    assert plain["L0"] > 1.2 * own["L0"]


def test_a_stored_comparison_goes_on_and_says_how_much_is_itemized(tmp_path: Path) -> None:
    sweep = Sweep(
        tmp_path, {**SMALL, "max_shots": 3000, "postselected_detectors": [0], "compare_with": "plain"}
    )
    shutil.copytree(ROOT / "tests" / "stored" / "sweep-v4-open", sweep.out)
    (old,) = sweep.stats()
    sweep.run(None, "--plots=false")
    (row,) = sweep.stats()
    counts = [
        row.custom_counts[f"versus:seamgrid-plain-2:{key}"] for key in ("shots", "discards", "itemized")
    ]
    discards = row.discards - old.discards
    assert counts == [3000 - row.discards, discards, 2000 - discards]
    _, rival = sg.collect(sweep.workload, out=sweep.out)
    assert rival.discards / rival.shots == pytest.approx(row.discards / row.shots, abs=0.02)
    assert rival.discards >= discards > 0
