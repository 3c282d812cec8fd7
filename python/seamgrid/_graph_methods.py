"""PyMatching's methods for building and reading a decoder's graph."""

from collections.abc import Iterable
from typing import Any

import stim

from seamgrid._core import Error
from seamgrid._graph import BOUNDARY, DecodableGraph, Edge, Graph, ends, indices
from seamgrid.model import Model


def _data(edge: Edge) -> dict[str, Any]:
    return {
        "fault_ids": set(edge.fault_ids),
        "weight": edge.weight,
        "error_probability": edge.error_probability,
    }


class GraphMethods:
    """A compiled model, or a graph, and the other made from it when it is first needed."""

    def __init__(self, start: Model | Graph, source: str | None = None) -> None:
        self._model = start if isinstance(start, Model) else None
        self._source = source  # The model's text.
        self._loaded_graph = start if isinstance(start, Graph) else None
        self._is_from_graph = self._model is None  # Otherwise the graph only describes the model.
        self._decodable_graph: DecodableGraph | None = None

    @property
    def model(self) -> Model:
        if self._model is None:
            self._model = self._decodable.compile()
        return self._model

    @property
    def num_nodes(self) -> int:
        """The detectors, and the nodes that stand for the boundary."""
        return self._graph.num_nodes if self._is_from_graph else self.model.num_detectors

    @property
    def num_detectors(self) -> int:
        return self.num_nodes - len(self.boundary)

    @property
    def num_fault_ids(self) -> int:
        """PyMatching's name for the number of observables."""
        return self._graph.num_fault_ids if self._is_from_graph else self.model.num_observables

    @property
    def num_edges(self) -> int:
        return len(self._graph.edges)

    @property
    def boundary(self) -> set[int]:
        return set(self._graph.boundary) if self._is_from_graph else set()

    def edges(self) -> list[tuple[int, int | None, dict[str, Any]]]:
        return [(u, None if v == BOUNDARY else v, _data(edge)) for (u, v), edge in self._graph.edges.items()]

    def has_edge(self, node1: int, node2: int) -> bool:
        return ends(node1, node2) in self._graph.edges

    def has_boundary_edge(self, node: int) -> bool:
        return self.has_edge(node, BOUNDARY)

    def get_edge_data(self, node1: int, node2: int) -> dict[str, Any]:
        if not self.has_edge(node1, node2):
            raise Error(f"the graph has no edge {(node1, node2)}")
        return _data(self._graph.edges[ends(node1, node2)])

    def get_boundary_edge_data(self, node: int) -> dict[str, Any]:
        return self.get_edge_data(node, BOUNDARY)

    def add_edge(
        self,
        node1: int,
        node2: int,
        fault_ids: int | Iterable[int] | None = None,
        weight: float = 1.0,
        error_probability: float | None = None,
        *,
        merge_strategy: str = "disallow",
    ) -> None:
        """A decoder that was made from an error model keeps its correlations (docs/python.md)."""
        self._add([node1, node2], fault_ids, weight, error_probability, merge_strategy)

    def add_boundary_edge(
        self,
        node: int,
        fault_ids: int | Iterable[int] | None = None,
        weight: float = 1.0,
        error_probability: float | None = None,
        *,
        merge_strategy: str = "disallow",
    ) -> None:
        self._add([node], fault_ids, weight, error_probability, merge_strategy)

    def set_boundary_nodes(self, nodes: Iterable[int]) -> None:
        graph = self._graph
        graph.boundary = set(indices(nodes, "nodes"))
        graph.num_nodes = max(graph.num_nodes, max(graph.boundary, default=-1) + 1)
        self._on_graph_changed()

    def ensure_num_fault_ids(self, min_num_fault_ids: int) -> None:
        if min_num_fault_ids > self.num_fault_ids:
            self._graph.num_fault_ids = min_num_fault_ids
            self._on_graph_changed()

    def _add(
        self,
        nodes: list[int],
        fault_ids: int | Iterable[int] | None,
        weight: float,
        error_probability: float | None,
        merge_strategy: str,
    ) -> None:
        faults = (
            () if not isinstance(fault_ids, Iterable) and fault_ids == -1 else fault_ids
        )  # PyMatching's other "none".
        chance = -1 if error_probability is None else error_probability
        edge = Edge(frozenset(indices(faults, "fault ids")), float(weight), chance)
        self._graph.add(indices(nodes, "nodes"), edge, merge_strategy, is_edit=True)
        self._on_graph_changed()

    def _on_graph_changed(self) -> None:
        self._is_from_graph = True
        self._model = self._source = self._decodable_graph = None

    @property
    def _graph(self) -> Graph:
        if self._loaded_graph is None:
            self._loaded_graph = Graph.from_detector_error_model(stim.DetectorErrorModel(self._source_text()))
        return self._loaded_graph

    @property
    def _decodable(self) -> DecodableGraph:
        if self._decodable_graph is None:
            self._decodable_graph = self._graph.decodable()
        return self._decodable_graph

    def _source_text(self) -> str:
        if self._source is None:
            raise Error(
                "a compiled Model keeps no weights; make the decoder from its error model or its circuit"
            )
        return self._source
