"""A matching graph as PyMatching's users build one: edge by edge, or from a check matrix."""

import functools
import gc
import math
import operator
import statistics
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from typing import Any, Self

import numpy as np
import stim
from numpy.typing import ArrayLike, NDArray

from seamgrid._arrays import unpack
from seamgrid._core import EdgeSums, Error, compile_ratios, group_errors
from seamgrid._correlations import Ends, JointError, errors_for, rate, shares_of, split_error
from seamgrid._padded_model import PaddedModel
from seamgrid.model import Model

#: The second end of an edge to the boundary.
BOUNDARY = -1
#: A model takes no more observables. Further fault ids are found from each correction's edges.
MAX_OBSERVABLES = 4096

# A model is compiled from probabilities, and no weight is so heavy that its own would round to 0 or 1.
_WEIGHT_RANGE = (-30, 600)
_CLEARLY_LIKELY = 0.5 + 1e-9  # As in the compiler.
_MEDIAN_LOG_ODDS = math.log(99)  # That of a 1% error. Stored models depend on it.
_CLOSE = 3  # The kernel blurs weights that lie further apart (journal/decisions/true-ratios.md).


@dataclass(frozen=True)
class Edge:
    fault_ids: frozenset[int]
    weight: float
    error_probability: float = -1  #: As in PyMatching, -1 if none was given. Decoding uses only the weight.
    #: The other fault ids of parallel edges that were merged into it, each with its weight. Gaps need them.
    rivals: tuple[tuple[frozenset[int], float], ...] = ()

    def with_rivals(self, parallel: Iterable[tuple[frozenset[int], float]]) -> Self:
        lightest = dict(sorted(parallel, key=lambda rival: -rival[1]))
        rivals = tuple(
            rival for rival in lightest.items() if rival[0] != self.fault_ids and rival[1] < math.inf
        )
        return self if rivals == self.rivals else replace(self, rivals=rivals)


@dataclass(frozen=True)
class Origin:
    """What an error model says beside its edges. The weights of a graph from one are log-odds."""

    constant_faults: frozenset[int]  #: Flipped in every shot, by likely errors without detectors.
    coordinates: dict[int, list[float]]
    joint_errors: tuple[JointError, ...] = ()


def _weight(probability: float) -> float:
    return math.log((1 - probability) / probability) if probability < 1 else -math.inf


def _probability(weight: float) -> float:
    return 1 / (1 + math.exp(min(weight, 700)))


def _either(p: float, q: float) -> float:
    """The chance that just one of two independent errors happens."""
    return p + q - 2 * p * q


def _either_weight(a: float, b: float) -> float:
    """The weight of `_either`, which large weights' probabilities would round away."""
    lighter = math.copysign(min(abs(a), abs(b)), a) * math.copysign(1, b)
    if math.isinf(a) or math.isinf(b):
        return lighter
    return lighter + math.log1p(math.exp(-abs(a + b))) - math.log1p(math.exp(-abs(a - b)))


def _scale_to_log_odds(weights: Iterable[float]) -> float | None:
    """None if they lie too far apart for the kernel."""
    sizes = [abs(weight) for weight in weights if abs(weight) < math.inf] or [1]
    if not 0 < max(sizes) <= _CLOSE * min(sizes):
        return None
    scale = _MEDIAN_LOG_ODDS / statistics.median(sizes)
    return scale if 0 < scale < math.inf else None


def _merge_independent(old: Edge, new: Edge) -> Edge:
    chances = (old.error_probability, new.error_probability)
    weight = _either_weight(old.weight, new.weight)
    return replace(old, weight=weight, error_probability=_either(*chances) if min(chances) >= 0 else -1)


_MERGES: dict[str, Callable[[Edge, Edge], Edge]] = {
    "independent": _merge_independent,
    "smallest-weight": lambda old, new: new if new.weight < old.weight else old,
    "keep-original": lambda old, _new: old,
    "replace": lambda _old, new: new,
}


@contextmanager
def _collector_paused() -> Iterator[None]:
    """A large graph is a million containers. Searching them for cycles would double its time."""
    was_on = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_on:
            gc.enable()


def ends(node1: int, node2: int) -> tuple[int, int]:
    """An edge's key: its lower node first, but the boundary last."""
    return (node1, node2) if node2 == BOUNDARY or 0 <= node1 < node2 else (node2, node1)


def _ends_of(nodes: Iterable[int]) -> Ends:
    """One node makes an edge to the boundary."""
    return ends(*[*nodes, BOUNDARY][:2])


def indices(values: int | Iterable[int] | None, what: str) -> list[int]:
    listed = [] if values is None else list(values) if isinstance(values, Iterable) else [values]
    numbers = [operator.index(value) for value in listed]
    if min(numbers, default=0) < 0:
        raise Error(f"{what} can't be negative, but one is {min(numbers)}")
    return numbers


def _columns(matrix: Any, name: str) -> tuple[int, list[list[int]]]:
    """A binary matrix's number of rows, and the rows of each column's ones. It may be sparse."""
    if hasattr(matrix, "tocsc"):
        sparse = matrix.tocsc().tocoo()
        sparse.sum_duplicates()
        shape, rows, columns, values = sparse.shape, sparse.row, sparse.col, sparse.data
    else:
        dense = np.asarray(matrix)
        if dense.ndim != 2:
            raise Error(f"the {name} has shape {dense.shape}, but should have 2 dimensions")
        shape, (rows, columns) = dense.shape, np.nonzero(dense)
        values = dense[rows, columns]
    if not np.isin(values, (0, 1)).all():
        raise Error(f"the {name} has values other than 0 and 1")
    ones: list[list[int]] = [[] for _ in range(shape[1])]
    for row, column in zip(rows[values == 1].tolist(), columns[values == 1].tolist(), strict=True):
        ones[column].append(row)
    return shape[0], ones


def _for_each(values: ArrayLike | None, default: float, count: int, name: str) -> list[float]:
    array = np.asarray(default if values is None else values, float)
    if array.shape not in ((), (count,)):
        raise Error(f"{name} has shape {array.shape}, but should be one number or {count}")
    return list(map(float, np.broadcast_to(array, count)))


@dataclass
class Graph:
    edges: dict[tuple[int, int], Edge] = field(default_factory=dict)  #: By `ends`.
    boundary: set[int] = field(default_factory=set)  #: Nodes that stand for the boundary.
    num_nodes: int = 0
    num_fault_ids: int = 0
    repetitions: int = 1  #: Of a check matrix.
    origin: Origin | None = None

    @classmethod
    @_collector_paused()
    def from_detector_error_model(cls, model: stim.DetectorErrorModel) -> Self:
        """With the edges that the compiler finds (docs/models.md, "Edges")."""
        sets, edges, joint_errors, unseen = group_errors(str(model))
        faults_of = list(map(frozenset, sets))
        likely = [faults_of[faults] for faults, chance in unseen.items() if chance > _CLEARLY_LIKELY]
        rate_of = functools.cache(rate)
        origin = Origin(
            functools.reduce(operator.xor, likely, frozenset()),
            model.get_detector_coordinates(),
            tuple(
                (tuple([edges[i][0] for i in pieces]), functools.reduce(operator.add, map(rate_of, chances)))
                for pieces, chances in joint_errors
            ),
        )
        graph = cls(num_nodes=model.num_detectors, num_fault_ids=model.num_observables, origin=origin)

        @functools.cache  # Rounds repeat.
        def edge_of(by_faults: tuple[tuple[int, float], ...]) -> Edge:
            parallel = {faults_of[faults]: chance for faults, chance in by_faults}
            faults = max(sorted(parallel, key=sorted), key=parallel.__getitem__)
            chance = functools.reduce(_either, parallel.values())
            rivals = [(ids, _weight(each)) for ids, each in parallel.items() if 0 < each < 1]
            return Edge(faults, _weight(chance) if chance else math.inf, chance).with_rivals(rivals)

        for key, errors in edges:
            edge = edge_of(tuple([(faults, functools.reduce(_either, each)) for faults, each in errors]))
            if edge.error_probability:
                graph.edges[key] = edge
        return graph

    @classmethod
    def from_check_matrix(
        cls,
        check_matrix: Any,
        weights: ArrayLike | None = None,
        error_probabilities: ArrayLike | None = None,
        repetitions: int | None = None,
        timelike_weights: ArrayLike | None = None,
        measurement_error_probabilities: ArrayLike | None = None,
        *,
        faults_matrix: Any = None,
        merge_strategy: str = "smallest-weight",
        use_virtual_boundary_node: bool = False,
    ) -> Self:
        checks, columns = _columns(check_matrix, "check matrix")
        count = len(columns)
        num_fault_ids, faults = (
            (count, [[column] for column in range(count)])
            if faults_matrix is None
            else _columns(faults_matrix, "faults matrix")
        )
        if len(faults) != count:
            raise Error(f"the faults matrix has {len(faults)} columns, but the check matrix has {count}")
        if repetitions is not None and repetitions < 1:
            raise Error(f"repetitions is {repetitions}, but must be 1 or more")
        nodes = checks * (repetitions or 1)
        graph = cls(num_nodes=nodes, num_fault_ids=num_fault_ids, repetitions=repetitions or 1)
        spacelike = map(
            Edge,
            map(frozenset, faults),
            _for_each(weights, 1, count, "weights"),
            _for_each(error_probabilities, -1, count, "error_probabilities"),
        )
        for column, (rows, edge) in enumerate(zip(columns, spacelike, strict=True)):
            if len(rows) > 2:
                raise Error(
                    f"column {column} of the check matrix has {len(rows)} ones, but may have at most 2"
                )
            to_boundary = [nodes] if len(rows) == 1 and not use_virtual_boundary_node else []
            graph.boundary.update(to_boundary)
            for first in range(0, nodes, checks) if rows else ():
                graph.add([first + row for row in rows] + to_boundary, edge, merge_strategy)
        weights_in_time = _for_each(timelike_weights, 1, checks, "timelike_weights")
        chances = _for_each(measurement_error_probabilities, -1, checks, "measurement_error_probabilities")
        for node in range(nodes - checks):
            edge = Edge(frozenset(), weights_in_time[node % checks], chances[node % checks])
            graph.add([node, node + checks], edge, merge_strategy)
        return graph

    def add(self, nodes: list[int], edge: Edge, merge_strategy: str, *, is_edit: bool = False) -> None:
        """A parallel edge that loses the merge stays as a rival, unless an edit replaces it."""
        key = _ends_of(nodes)
        if merge_strategy not in (*_MERGES, "disallow"):
            raise Error(
                f"merge_strategy is {merge_strategy!r}; expected 'disallow' or one of {list(_MERGES)}"
            )
        if math.isnan(edge.weight):
            raise Error(f"the weight of edge {key} is not a number")
        if old := self.edges.get(key):
            if merge_strategy == "disallow":
                raise Error(f"edge {key} already exists; give another merge_strategy to merge parallel edges")
            kept = [edge] if is_edit and merge_strategy == "replace" else [old, edge]
            parallel = [*old.rivals, *edge.rivals, *((each.fault_ids, each.weight) for each in kept)]
            edge = _MERGES[merge_strategy](old, edge).with_rivals(parallel)
        self.edges[key] = edge
        self.num_nodes = max(self.num_nodes, max(nodes) + 1)
        self.num_fault_ids = max(self.num_fault_ids, max(edge.fault_ids, default=-1) + 1)

    def events_of(self, shots: NDArray[np.uint8], *, bit_packed: bool) -> NDArray[np.uint8]:
        """A column for each node. Shots may leave out the last boundary nodes, and the others are ignored."""
        least, most = self.num_nodes - len(self.boundary), self.num_nodes
        given = shots.shape[1]
        if not ((least + 7) // 8 <= given <= (most + 7) // 8 if bit_packed else least <= given <= most):
            raise Error(
                f"a shot has {given} {'bytes' if bit_packed else 'bits'}, but the graph has {least} detectors"
            )
        if bit_packed:
            events = unpack(shots, most)
        else:
            events = np.zeros((len(shots), most), np.uint8)
            events[:, :given] = shots
        events[:, list(self.boundary)] = 0
        return events

    def decodable(self) -> "DecodableGraph":
        """With its boundary nodes made one. Of the edges that this makes parallel, the lightest stays."""
        merged = Graph()
        for key, edge in self.edges.items():
            if key[0] == key[1] or edge.weight == math.inf:
                continue
            if not self.boundary:
                merged.edges[key] = edge
            elif nodes := self._detectors(key):
                merged.add(nodes, edge, "smallest-weight")
        origin = self.origin and replace(self.origin, joint_errors=tuple(self._merged_errors(self.origin)))
        width = next((node + 1 for node in reversed(range(self.num_nodes)) if node not in self.boundary), 0)
        return DecodableGraph(
            merged.edges, self.num_nodes, self.num_fault_ids, origin, self.num_nodes - width
        )

    def _detectors(self, key: Ends) -> list[int]:
        return [node for node in key if node != BOUNDARY and node not in self.boundary]

    def _merged_errors(self, origin: Origin) -> Iterator[JointError]:
        for pieces, joint in origin.joint_errors:
            left = pieces
            if self.boundary:
                merged = [_ends_of(nodes) for piece in pieces if (nodes := self._detectors(piece))]
                left = tuple(piece for piece in dict.fromkeys(merged) if merged.count(piece) % 2)
            if len(left) > 1 and joint:
                yield left, joint


@dataclass(frozen=True)
class DecodableGraph:
    """Each node is a detector. Those that stood for the boundary have no edges."""

    edges: dict[tuple[int, int], Edge]
    num_nodes: int
    num_fault_ids: int
    origin: Origin | None
    last_boundary_nodes: int = 0  #: So many of its last nodes stood for the boundary.

    @property
    def has_observables(self) -> bool:
        """Whether its model's observables are its fault ids. Otherwise the model has none."""
        return self.num_fault_ids <= MAX_OBSERVABLES

    @functools.cached_property
    def has_rivals(self) -> bool:
        return self.has_observables and any(edge.rivals for edge in self.edges.values())

    @functools.cached_property
    def scale(self) -> float | None:
        """From its weights to log-odds. None if it is decoded by their ratios."""
        return 1 if self.origin else _scale_to_log_odds(edge.weight for edge in self.edges.values())

    def compile(self) -> Model:
        model = self._compile()
        if self.has_rivals:  # Streams of 0.3.0 and before have the model without them.
            edges = {key: edge.with_rivals(()) for key, edge in self.edges.items()}
            model = Model(model._compiled.with_former(replace(self, edges=edges)._compile()._compiled))
        return PaddedModel(model._compiled, self.last_boundary_nodes) if self.last_boundary_nodes else model

    def _compile(self) -> Model:
        if self.scale is not None:
            return Model.from_detector_error_model("\n".join(self._error_model_lines(self.scale)))
        edges = [
            (*key, edge.weight, self._observables(edge), self._rivals(edge))
            for key, edge in self.edges.items()
        ]
        return Model(compile_ratios(self.num_nodes, self.num_fault_ids * self.has_observables, edges))

    def sums(self) -> EdgeSums:
        """They have the faults only if its model doesn't."""
        if self.has_observables:
            return EdgeSums([(*key, edge.weight, []) for key, edge in self.edges.items()], 0, [])
        edges = [(*key, edge.weight, list(edge.fault_ids)) for key, edge in self.edges.items()]
        return EdgeSums(edges, self.num_fault_ids, list(self.origin.constant_faults) if self.origin else [])

    def _observables(self, edge: Edge) -> list[int]:
        return list(edge.fault_ids) if self.has_observables else []

    def _rivals(self, edge: Edge) -> list[tuple[list[int], float]]:
        return sorted((sorted(ids), weight) for ids, weight in edge.rivals) if self.has_observables else []

    def _error_model_lines(self, scale: float) -> Iterator[str]:
        for node, place in self.origin.coordinates.items() if self.origin else ():
            if place and node < self.num_nodes:
                yield f"detector({', '.join(map(repr, place))}) D{node}"
        if self.origin and self.origin.constant_faults and self.has_observables:
            yield "error(1) " + " ".join(f"L{fault}" for fault in self.origin.constant_faults)
        chances, variants = {}, {}
        for key, edge in self.edges.items():
            chance = _probability(min(max(scale * edge.weight, _WEIGHT_RANGE[0]), _WEIGHT_RANGE[1]))
            chances[key] = 1 if edge.error_probability == 1 and edge.weight == -math.inf else chance
            rivals = dict(edge.rivals) if self.has_observables else {}
            heaviest = (
                _WEIGHT_RANGE[1] if self.origin else _CLOSE * _MEDIAN_LOG_ODDS
            )  # Or it might count as rare.
            weights = [min(abs(scale * weight), heaviest) for weight in rivals.values()]
            shares = shares_of(chances[key], [*map(_probability, weights)])
            detectors = [f"D{node}" for node in key if node != BOUNDARY]
            variants[key] = [
                (" ".join(detectors + [f"L{fault}" for fault in faults]), share)
                for faults, share in zip([self._observables(edge), *rivals], shares, strict=True)
            ]
        for chance, pieces in errors_for(chances, self.origin.joint_errors if self.origin else ()):
            for part, targets in split_error(chance, [variants[piece] for piece in pieces]):
                yield f"error({part!r}) {' ^ '.join(targets)}"
        if self.num_nodes:
            yield f"detector D{self.num_nodes - 1}"
        if self.num_fault_ids and self.has_observables:
            yield f"logical_observable L{self.num_fault_ids - 1}"
