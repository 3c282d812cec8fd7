"""An error model's correlations, carried over to its graph after that was edited."""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

Ends = tuple[int, int]  # The boundary is -1, and comes second.
JointError = tuple[tuple[Ends, ...], float]  # The edges of its several pieces, and its `rate`.

_FAIR = 20  # The rate of a chance that rounds to a half.
_ROUNDING = 1e-9  # Of an edge's rate.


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
