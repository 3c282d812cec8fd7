"""What the plots show, and what they leave off."""

from typing import Any

import pytest
from matplotlib.axes import Axes

from seamgrid._curves import panels
from seamgrid._points import Point
from seamgrid.plots import error_rate_figure, timeline_figure


def point(d: int, p_seam: float, errors: int = 10, decoder: str = "ours", **more: object) -> Point:
    fixed = {"user": "", "modules": "2x1", "basis": "Z", "p_bulk": 0.001, "rounds": 3 * d}
    return Point(decoder, {**fixed, "d": d, "p_seam": p_seam, **more}, 1000, errors)


def curves(axes: Axes) -> dict[str, list[Any]]:
    return {series.get_label(): list(series.lines[0].get_xdata()) for series in axes.containers}


def test_flagged_points_are_left_off_and_no_errors_gives_an_upper_bound() -> None:
    points = [point(5, 0.04), point(5, 0.08, 30), point(9, 0.04, 0), point(9, 0.08, 20)]
    points += [point(5, 0.2, 500), point(9, 0.2, 1, rounds=0)]
    figure = error_rate_figure(r"$\broken{$", points)
    figure.draw_without_rendering()
    per_shot, per_round = figure.axes
    assert (per_round.get_xlabel(), per_shot.get_ylabel()) == ("seam noise", "logical errors per shot")
    assert list(curves(per_shot).values()) == [[0.04, 0.08, 0.2], [0.08]]
    assert list(curves(per_round).values()) == [[0.04, 0.08], [0.08]]
    bounds = [line.get_xydata().tolist() for line in per_shot.lines if line.get_marker() == "v"]
    assert bounds == [[], [[0.04, pytest.approx(3.83e-3, abs=1e-5)]]]
    assert "Left off: 1 endless.\nOnly per shot: 1 saturated." in figure.get_supxlabel()


def test_each_other_setting_gets_a_panel() -> None:
    points = [point(d, 0.1, modules=modules) for d in (5, 7) for modules in ("2x1", "2x2")]
    points.append(Point("ours", {"file": "a.dem"}, 1000, 10))
    figure = error_rate_figure("", points)
    assert [axes.get_xlabel() for axes in figure.axes] == ["model"] + 4 * ["distance"]


def test_no_line_joins_shot_lengths_or_decoders() -> None:
    points = [point(5, 0.04, rounds=5), point(5, 0.06, rounds=50), point(5, 0.08, rounds=5)]
    assert curves(error_rate_figure("", [*points, point(5, 0.1, decoder="old", rounds=5)]).axes[0]) == {
        "d = 5, rounds = 5, ours": [0.04, 0.08],
        "d = 5, rounds = 5, old": [0.1],
        "d = 5, rounds = 50, ours": [0.06],
    }
    by_distance = [point(d, 0.1, rounds=times * d) for d in (3, 5, 9) for times in (1, 3)]
    assert curves(error_rate_figure("", by_distance).axes[0]) == {
        "rounds = 1 d": [3, 5, 9],
        "rounds = 3 d": [3, 5, 9],
    }


@pytest.mark.parametrize(
    ("seams", "words"),
    [((0.02, 0.04, 0.07), "p_seam = 10 p_bulk"), ((0.03, 0.05, 0.06), "p_seam from 0.03 to 0.06")],
)
def test_a_seam_that_follows_the_bulk_gives_curves_against_the_noise(
    seams: tuple[float, ...], words: str
) -> None:
    bulks = [0.002, 0.004, 0.007]
    points = [point(d, seam, p_bulk=bulk) for d in (3, 5) for bulk, seam in zip(bulks, seams, strict=True)]
    per_shot, _ = error_rate_figure("", points).axes
    assert list(curves(per_shot).values()) == [bulks, bulks]
    assert words in per_shot.get_title().replace("\n", " ")
    (against_distance,) = panels(points, "d")
    assert len(against_distance.curves) == 3


def test_files_are_plotted_against_their_metadata() -> None:
    points = [
        Point("ours", {"file": f"{d}{p}", "d": d, "qubits": 2 * d * d, "p": p, "b": "X"}, 1000, 10)
        for d in (3, 5, 7)
        for p in (0.01, 0.02)
    ]
    (axes,) = error_rate_figure("", points).axes
    assert (axes.get_xlabel(), axes.get_title()) == ("p", "b = X, ours")
    assert list(curves(axes).values()) == 3 * [[0.01, 0.02]]


def test_other_files_are_labelled_by_what_tells_them_apart() -> None:
    files = [(5, "aa"), (7, "bb"), (7, "cc")]
    points = [
        Point("ours", {"file": f"rotated_d{d}_p0.001.stim", "noise_id": noise}, 1000, 10)
        for d, noise in files
    ]
    (axes,) = error_rate_figure("", points).axes
    assert [label.get_text() for label in axes.get_xticklabels()] == [
        "d5",
        "d7 noise_id=bb",
        "d7 noise_id=cc",
    ]


def test_a_run_that_delivered_nothing_can_be_drawn() -> None:
    assert "1 too few shots" in error_rate_figure("", [Point("ours", {}, 0, 0)]).get_supxlabel()
    timeline_figure({"name": "empty", "run": 1, "timeline": {}}).draw_without_rendering()
