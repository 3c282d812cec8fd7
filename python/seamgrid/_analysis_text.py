"""The tables that `seamgrid analyze` prints, from an analysis's summary."""

from collections.abc import Iterator, Sequence
from typing import Any

from seamgrid._points import UNCHECKED_ROUNDS
from seamgrid._projection import IF_NO_FLOOR, TARGET_RATES

_DISCARDED_SHARES = (0, 0.01, 0.1, 0.5)


def _with_interval(figure: dict[str, float | None] | None, form: str) -> str:
    if figure is None:
        return "-"
    if figure["value"] is None:
        return f"{figure['low']:{form}} to {figure['high']:{form}} *"
    if figure["value"] == 0:
        return f"< {figure['high']:{form}}"
    return f"{figure['value']:{form}} ({figure['low']:{form}} to {figure['high']:{form}})"


def _table(rows: Sequence[Sequence[object]]) -> Iterator[str]:
    columns = [[str(cell) for cell in column] for column in zip(*rows, strict=True)]
    widths = [max(map(len, column)) for column in columns]
    for cells in zip(*columns, strict=True):
        yield "  ".join(cell.ljust(width) for cell, width in zip(cells, widths, strict=True)).rstrip()


def points_text(summary: dict[str, Any]) -> Iterator[str]:
    points = summary["points"]
    keys = sorted({key for point in points for key, value in point["metadata"].items() if value != ""})
    counted = ["shots", "errors", *(["discards"] if any(point["discards"] for point in points) else [])]
    rows: list[list[object]] = [[*keys, "code d", "decoder", *counted, "per shot", "per round", ""]]
    for point in points:
        rates = [_with_interval(point[key], ".2e") for key in ("per_shot", "per_round")]
        settings = [*(point["metadata"].get(key, "-") for key in keys), point["code_distance"] or "-"]
        counts = [point[key] for key in counted]
        if point["estimator"] == "splitting":
            counts, rates = ["-"] * len(counted), [rate if rate == "-" else f"~{rate}" for rate in rates]
        rows.append([*settings, point["decoder"], *counts, *rates, point["flag"]])
    yield from _table(rows)
    if any(point["estimator"] == "splitting" for point in points):
        yield "~ Estimated by splitting, and not counted."
    if any(point["per_round"] and point["per_round"]["value"] is None for point in points):
        yield "* Its row doesn't show which observables failed. If it has one, say so in `observables`."
    if UNCHECKED_ROUNDS in keys:
        yield (
            f"Nothing confirms the {UNCHECKED_ROUNDS}, so they give no rate per round. If they are right, "
            "add --trust_rounds."
        )


def _cut_text(cuts: Sequence[dict[str, Any]], share: float) -> str:
    """The rate that is left by the cut that discards the most within this share, or else the least."""
    cut = [cut for cut in cuts if cut["discarded"] <= max(share, cuts[0]["discarded"])][-1]
    rate = f"{cut['per_shot']['value']:.2e}" if cut["errors"] else f"< {cut['per_shot']['high']:.2e}"
    return f"{rate} at {cut['discarded']:.1%}" if share or cut["discarded"] else rate


def fits_text(summary: dict[str, Any], most: int | None = None) -> Iterator[str]:
    def mark(fit: dict[str, Any]) -> str:
        marks = {"poor_fit": " [poor fit]", "uses_estimates": " [with estimates]"}
        return str(fit["of"]) + "".join(text for key, text in marks.items() if fit[key])

    def needed(fit: dict[str, Any]) -> str:
        for distance in fit["needed_distances"]:
            if distance["rate"] == TARGET_RATES[-1]:
                is_measured = distance["measured"]
                return (
                    _with_interval(distance, ".1f") + ", measured"
                    if is_measured
                    else _with_interval(distance, ".0f") + f", {IF_NO_FLOOR}"
                )
        return str(fit["why_no_projection"])

    thresholds = [[f"{fit['x']} = {_with_interval(fit, '.4g')}", mark(fit)] for fit in summary["thresholds"]]
    factors = [
        [
            f"{_with_interval(fit, '.3g')} per {fit['per']}",
            needed(fit),
            mark(fit),
        ]
        for fit in summary["suppression"]
    ]
    discards = [
        [*(_cut_text(each["cuts"], share) for share in _DISCARDED_SHARES), each["of"]]
        for each in summary["discards"]
    ]
    headings = (
        ["threshold (95% interval)", "of"],
        ["Λ (95% interval)", f"code distance for {TARGET_RATES[-1]}", "of"],
        ["errors per shot", *(f"discarding up to {share:.0%}" for share in _DISCARDED_SHARES[1:]), "of"],
    )
    for heading, rows in zip(headings, (thresholds, factors, discards), strict=True):
        if rows:
            yield from ("", *_table([heading, *rows[:most]]))
        if most is not None and len(rows) > most:
            yield f"and {len(rows) - most} more, which `seamgrid analyze` prints"
    if any(fit["poor_fit"] for fit in summary["thresholds"] + summary["suppression"]):
        yield "A poor fit's interval is widened, but may still be off: the distances follow no one law."
    if any(fit["value"] > 1 and not fit["below_threshold"] for fit in summary["suppression"]):
        yield "A Λ over 1 doesn't prove a noise to be below the threshold: longer shots alone can give that."
    reasons = [f"No {each['fit']} for {each['of']}: {each['reason']}." for each in summary["unsupported"]]
    if most is not None and len(reasons) > most / 4:
        reasons = [f"The data doesn't support {len(reasons)} other fits. `seamgrid analyze` says why."]
    if reasons:
        yield from ("", *reasons)
