"""An error model's correlations and rivals, carried over to its graph after that was edited."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

Ends = tuple[int, int]  # The boundary is -1, and comes second.
JointError = tuple[tuple[Ends, ...], float]  # The edges of its several pieces, and its `rate`.

_FAIR = 20  # The rate of a chance that rounds to a half.
_ROUNDING = 1e-9  # Of an edge's rate.
_LEAD = 1e-6  # Of an edge's own observables over any rival's, so that the compiler keeps those.


def rate(chance: float) -> float:
    """The rates of independent errors add up. One that is likelier than not counts as its own absence."""
    least = min(chance, 1 - chance)
    return -math.log1p(-2 * least) / 2 if least < 0.5 else _FAIR


def _chance(rate: float) -> float:
    return -math.expm1(-2 * rate) / 2


def errors_for(
    chances: Mapping[Ends, float], joint_errors: Sequence[JointError]
) -> Iterator[tuple[float, tuple[Ends, ...]]]:
    """Errors that give each edge its chance. The joint ones are kept, as far as all their edges have room."""
    wanted = defaultdict[Ends, float](float)
    for pieces, joint in joint_errors:
        for piece in pieces:
            wanted[piece] += joint
    room = {piece: min(rate(chances.get(piece, 0)) / total, 1) for piece, total in wanted.items()}
    taken = defaultdict[Ends, float](float)
    for pieces, joint in joint_errors:
        if kept := joint * min(room[piece] for piece in pieces):
            yield _chance(kept), pieces
            for piece in pieces:
                taken[piece] += kept
    for edge, chance in chances.items():
        if edge not in taken:
            yield chance, (edge,)
            continue
        left = rate(chance) - taken[edge]
        lone = _chance(left) if left > _ROUNDING * taken[edge] else 0
        yield lone if chance <= 0.5 else 1 - lone, (edge,)


def shares_of(chance: float, rivals: Sequence[float]) -> list[float]:
    """Of an edge's rate: its own, and each rival's. Those shrink where its own wouldn't be the most."""
    total = rate(chance)
    shares = [rate(rival) / total if total else 0 for rival in rivals]
    excess = max((sum(shares) + max(shares, default=0)) * (1 + _LEAD), 1)
    return [1 - sum(shares) / excess, *(share / excess for share in shares)]


def split_error(
    chance: float, pieces: Sequence[Sequence[tuple[str, float]]]
) -> Iterator[tuple[float, tuple[str, ...]]]:
    """Errors that add up to it, for each choice among its pieces' targets, which come with their shares."""
    for place, choice in enumerate(itertools.product(*pieces)):
        targets, shares = zip(*choice, strict=True)
        if (share := math.prod(shares)) == 1:
            yield chance, targets
        else:
            part = _chance(share * rate(chance))
            yield 1 - part if place == 0 and chance > 0.5 else part, targets
