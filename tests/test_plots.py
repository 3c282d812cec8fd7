"""What the plots show, and what they leave off."""

from typing import Any

from seamgrid.plots import error_rate_figure, timeline_figure


def point(d: int, p_seam: float, errors: int = 10, flag: str = "", **more: object) -> dict[str, Any]:
    fixed = {"user": "", "modules": "2x1", "basis": "Z", "p_bulk": 0.001, "rounds": 3 * d, "rule": "plain"}
    rates = {
        "per_round": errors * 1e-4,
        "per_round_low": errors * 5e-5,
        "per_round_high": (errors + 4) * 2e-4,
    }
    return {**fixed, **rates, "d": d, "p_seam": p_seam, "errors": errors, "flag": flag, **more}


def test_flagged_points_are_left_off_and_no_errors_gives_an_upper_bound() -> None:
    points = [point(5, 0.04), point(5, 0.08, 30), point(9, 0.04, 0, "no errors"), point(9, 0.08, 20)]
    points += [point(5, 0.2, 500, "saturated"), point(9, 0.2, 1, "endless")]
    figure = error_rate_figure({"name": r"$\broken{$", "points": points})
    figure.draw_without_rendering()
    (axes,) = figure.axes
    assert axes.get_xlabel() == "seam noise"
    assert [list(series.lines[0].get_xdata()) for series in axes.containers] == [[0.04, 0.08], [0.08]]
    bounds = [line.get_xydata().tolist() for line in axes.lines if line.get_marker() == "v"]
    assert bounds == [[], [[0.04, 8e-4]]]
    assert "Left off: 1 endless, 1 saturated." in figure.get_supxlabel()


def test_each_other_setting_gets_a_panel() -> None:
    points = [point(d, 0.1, modules=modules) for d in (5, 7) for modules in ("2x1", "2x2")]
    points.append(
        {**point(5, 0.1), **dict.fromkeys(("d", "modules", "basis", "p_bulk", "p_seam")), "file": "a.dem"}
    )
    figure = error_rate_figure({"name": "", "points": points})
    assert [axes.get_xlabel() for axes in figure.axes] == ["distance", "distance", "model"]


def test_files_are_labelled_by_what_tells_them_apart() -> None:
    points = [point(5, 0.1, file=f"rotated_d{d}_p0.001.stim") for d in (5, 7)]
    (axes,) = error_rate_figure({"name": "", "points": points}).axes
    assert [label.get_text() for label in axes.get_xticklabels()] == ["d5", "d7"]


def test_a_run_that_delivered_nothing_can_be_drawn() -> None:
    report = {"name": "empty", "run": 1, "points": [point(5, 0.1, 0, "too few shots")], "timeline": {}}
    assert "1 too few shots" in error_rate_figure(report).get_supxlabel()
    timeline_figure(report).draw_without_rendering()
