"""Judges a record against each promise. It needs no cluster."""

from collections.abc import Iterable, Iterator
from itertools import pairwise
from pathlib import Path

from faults.check_corrections import Violation, check_corrections, check_tallies
from faults.check_devices import check_devices
from faults.client import SEALED_BY_NODES
from faults.history import logged_shots, reference_answers, sessions
from faults.record import Event, group_by, of_kind
from faults.streams import STREAMS, Stream


def _last_round(session: list[Event], *kinds: str) -> int:
    return max(int(event["round"]) for event in of_kind(session, "opened", *kinds))


def _offered_end(session: list[Event], before: float = float("inf")) -> int:
    """The end of what the session had begun to send, or to confirm, by then."""
    sent = [event for event in of_kind(session, "offered", "confirmed") if event["time"] < before]
    return max(int(event["round"] + event.get("rounds", 0)) for event in [session[0], *sent])


def _check_handovers(events: list[Event], role: str) -> Iterator[Violation]:
    """Whoever opens finds all that was saved, and fences those before."""
    for old, new in pairwise(sessions(events, role)):
        opened = new[0]
        saved = _last_round(old, "acknowledged", "saved")
        if saved > _offered_end(old, before=opened["time"]):
            yield Violation("fenced", old[0], f"it got to round {saved} after {opened['session']} opened")
        elif saved > opened["round"]:
            promise = "saved" if role == "producer" else "once"
            yield Violation(promise, opened, f"it opened at round {opened['round']}, but {saved} were saved")
        if role == "producer" and opened["round"] > _offered_end(old, before=opened["time"]):
            yield Violation(
                "fenced", opened, f"it opened at round {opened['round']}, past all offered before"
            )


def _check_outages(events: list[Event], outages: list[tuple[float, float]]) -> Iterator[Violation]:
    for session in sessions(events, "producer") + sessions(events, "consumer"):
        for start, end in outages:
            if session[0]["time"] < end and session[-1]["time"] > start:
                sent_before = _offered_end(session, before=start)
                for event in of_kind(session, "acknowledged", "saved"):
                    if event["time"] < end and event["round"] > sent_before:
                        yield Violation("majority", event, f"round {event['round']} was saved without one")


def _check_early_corrections(events: list[Event], outages: list[tuple[float, float]]) -> Iterator[Violation]:
    """A node decodes rounds as they come, but must hold their corrections until a majority has them."""
    for start, end in outages:
        offers = [event for event in of_kind(events, "offered") if event["time"] < start]
        sent_before = max((offer["round"] + offer["rounds"] for offer in offers), default=0)
        for event in of_kind(events, "corrected"):
            if start < event["time"] < end and event["round"] + event["rounds"] > sent_before:
                yield Violation("majority", event, f"round {event['round']} was corrected without one")


def _check_order(events: list[Event]) -> Iterator[Violation]:
    for session in sessions(events, "consumer"):
        expected = session[0]["round"]
        for event in of_kind(session, "corrected"):
            if event["round"] != expected:
                yield Violation("order", event, f"round {event['round']} came in place of {expected}")
            expected = event["round"] + event["rounds"]


def _check_refusals(events: list[Event]) -> Iterator[Violation]:
    for session in sessions(events, "producer"):
        acknowledged = offered = session[0]["round"]
        for event in session:
            if event["kind"] == "offered":
                offered = event["round"] + event["rounds"]
            elif event["kind"] == "acknowledged":
                if not acknowledged <= event["round"] <= offered:
                    yield Violation(
                        "saved", event, f"{event['round']} isn't from {acknowledged} to {offered}"
                    )
                acknowledged = event["round"]
            elif event["kind"] == "refused":
                is_explicit = event["bound"] and event["retry_after"] > 0
                if not (is_explicit and acknowledged <= event["round"] < offered):
                    yield Violation("refusal", event, f"{event}, with {acknowledged} of {offered} saved")


def _check_ending(events: list[Event]) -> Iterator[Violation]:
    """All that the last producer gave is acknowledged, and the last consumer has read to there."""
    producer, consumer = sessions(events, "producer")[-1], sessions(events, "consumer")[-1]
    offered = _offered_end(producer)
    if _last_round(producer, "closed") != offered or not of_kind(producer, "closed"):
        yield Violation("saved", producer[-1], f"the stream wasn't closed at round {offered}")
    read = consumer[0]["round"] + sum(event["rounds"] for event in of_kind(consumer, "corrected"))
    if read != offered or not of_kind(consumer, "finished"):
        yield Violation("delivered", consumer[-1], f"{read} of {offered} rounds were read to the end")


def _check_errors(events: list[Event]) -> Iterator[Violation]:
    """Failover is unnoticed: only a client that was replaced, or was silent for long, gets an error."""
    for error in of_kind(events, "error"):
        own = sessions(events, error["role"])
        was_replaced = any(session[0]["session"] == error["session"] for session in own[:-1])
        if not (was_replaced and "newer" in error["message"]) and SEALED_BY_NODES not in error["message"]:
            yield Violation("service", error, error["message"])


def _check_jobs(record: list[Event]) -> Iterator[Violation]:
    """A job finishes with each shot counted once. A sealed shot would show in its rounds."""
    for job in of_kind(record, "job"):
        if job["state"] != "done":
            yield Violation("job", job, f"it ended as {job['state']}: {job['failure']}")
        for key in ("counts", "rounds"):
            if job[key] != job[f"undisturbed_{key}"]:
                yield Violation("job", job, f"its {key} are {job[key]}, not {job[f'undisturbed_{key}']}")


def check(folder: Path, record: list[Event], streams: Iterable[Stream] = STREAMS) -> list[Violation]:
    found = [Violation(event["promise"], event, event["message"]) for event in of_kind(record, "problem")]
    found += _check_jobs(record)
    if of_kind(record, "jobs_alone"):
        return found
    edges = [event["time"] for event in of_kind(record, "majority_lost", "majority_back")]
    outages = list(zip(edges[::2], [*edges[1::2], float("inf")], strict=False))
    found += check_devices(folder, record, outages)
    by_stream = group_by(record, "stream")
    for stream in streams:
        events = by_stream.get(stream.name, [])
        if not of_kind(events, "corrected"):
            found.append(Violation("delivered", {"stream": stream.name}, "it got no correction"))
            continue
        shots = logged_shots(events)
        answers = reference_answers(folder, stream, shots)
        found += [
            *_check_handovers(events, "producer"),
            *_check_handovers(events, "consumer"),
            *_check_outages(events, outages),
            *_check_early_corrections(events, outages),
            *_check_order(events),
            *_check_refusals(events),
            *_check_ending(events),
            *_check_errors(events),
            *check_corrections(folder, stream, events, shots, answers),
            *check_tallies(stream, events, shots, answers),
        ]
    return found
