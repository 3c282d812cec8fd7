"""What a record holds, and how long each fault was felt."""

import bisect
from collections import Counter
from itertools import pairwise

from faults.record import Event, group_by, of_kind
from faults.streams import HOG, STREAMS


def _longest_gap(times: list[float], start: float, end: float) -> float:
    """Of those that end in the interval."""
    around = times[max(bisect.bisect(times, start) - 1, 0) : bisect.bisect(times, end)]
    return max((later - earlier for earlier, later in pairwise(around)), default=end - start)


def print_summary(record: list[Event]) -> None:
    corrections = of_kind(record, "corrected")
    by_stream = group_by(corrections, "stream")
    clocks = [[event["time"] for event in by_stream.get(s.name, [])] for s in STREAMS if s.user != HOG]
    print(
        f"{'Longest wait for a correction, and to be whole, in s':60}{'fault':>8}{'mending':>8}{'whole':>8}"
    )
    steps = of_kind(record, "fault", "mended", "whole")
    for fault, mended, whole in zip(steps[::3], steps[1::3], steps[2::3], strict=False):
        spans = pairwise(step["time"] for step in (fault, mended, whole))
        gaps = [max(_longest_gap(times, *span) for times in clocks) for span in spans]
        print(f"{fault['name']:60}{gaps[0]:8.2f}{gaps[1]:8.2f}{whole['time'] - mended['time']:8.1f}")
    kinds = Counter(event["kind"] for event in record)
    print(
        f"{kinds['fault']} faults, {kinds['opened']} openings, {kinds['refused']} refusals, "
        f"{kinds['saved']} saved cursors, {kinds['error']} errors to clients, "
        f"{sum(event['round'] for event in of_kind(record, 'closed'))} rounds sent, "
        f"{sum(event['rounds'] for event in corrections)} read"
    )
    jobs = of_kind(record, "job")
    print(
        f"{sum(event['position'][0] for event in of_kind(record, 'ended'))} shots of devices, "
        f"in {kinds['resumed']} openings; {len(jobs)} jobs, with {sum(job['changes'] for job in jobs)} "
        f"changes of generator and {sum(job['moves'] for job in jobs)} moves"
    )
