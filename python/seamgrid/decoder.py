"""Decoding whole shots, with PyMatching's methods."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Literal, Self, overload

import numpy as np
import stim
from numpy.typing import ArrayLike, NDArray

from seamgrid import _core
from seamgrid._arrays import as_bytes, as_chances, packing
from seamgrid._exact_text import exact_text
from seamgrid._graph import Graph
from seamgrid._graph_methods import GraphMethods
from seamgrid.circuits import error_model
from seamgrid.model import Model


def _choose_rule(rule: str | None, enable_correlations: bool | None) -> str:
    if enable_correlations is None:
        return _core.DEFAULT_RULE if rule is None else rule.lower()
    if rule is None:
        return "correlated" if enable_correlations else "plain"
    if enable_correlations == (rule.lower() == "plain"):
        raise _core.Error(
            f"rule={rule!r} contradicts enable_correlations={enable_correlations}; give only one"
        )
    return rule.lower()


class Decoder(GraphMethods):
    """Decodes whole shots in this process, or on a cluster.

    It is made from a `Model`, a Stim circuit or error model, or a check matrix with the further arguments of
    `from_check_matrix`. Or it starts empty, for `add_edge`.

    `rule` is "plain", "correlated" (the default), "accurate", "ensemble" or "matching".
    `enable_correlations=False` picks "plain".

    Any number of threads may share one. They run in parallel, since decoding releases the GIL. Each method
    raises `seamgrid.Error`, a `ValueError`, for a shot that no errors of the model explain, and takes
    `enable_correlations` to override the rule that the decoder was made with.
    """

    _circuit: stim.Circuit | None = None
    _sums: _core.EdgeSums | None = None

    def __init__(
        self,
        model: Any = None,
        *of_matrix: Any,
        rule: str | None = None,
        enable_correlations: bool | None = None,
        cluster_file: str | os.PathLike[str] | None = None,
        **named_of_matrix: Any,
    ) -> None:
        if isinstance(model, stim.Circuit):
            self._circuit, model = model.copy(), error_model(model)
        if model is not None and not isinstance(model, Model | stim.DetectorErrorModel | str):
            super().__init__(Graph.from_check_matrix(model, *of_matrix, **named_of_matrix))
        elif of_matrix or named_of_matrix:
            raise TypeError(
                f"unexpected arguments {[*of_matrix, *named_of_matrix]}: only a check matrix has more"
            )
        elif model is None or isinstance(model, Model):
            super().__init__(model or Graph())
        else:
            text = str(model)
            super().__init__(Model.from_detector_error_model(text), text)
        self.rule = _choose_rule(rule, enable_correlations)
        self._cluster_file = None if cluster_file is None else Path(cluster_file).absolute()
        self._idle_engines: dict[tuple[str, bool], list[_core.Engine]] = {}
        self._idle_soft_decoders: dict[str, list[_core.SoftDecoder]] = {}
        if not self._is_from_graph:  # The first call to decode shouldn't pay for the tables.
            idle, engine = self._take_engine(None)
            idle.append(engine)

    @classmethod
    def from_detector_error_model(
        cls,
        model: stim.DetectorErrorModel | str,
        *,
        rule: str | None = None,
        enable_correlations: bool | None = None,
    ) -> Self:
        if not isinstance(model, stim.DetectorErrorModel | str):
            raise TypeError(f"expected a stim.DetectorErrorModel or its text, but got {type(model).__name__}")
        return cls(model, rule=rule, enable_correlations=enable_correlations)

    @classmethod
    def from_detector_error_model_file(
        cls,
        dem_path: str | os.PathLike[str],
        *,
        rule: str | None = None,
        enable_correlations: bool | None = None,
    ) -> Self:
        compiled, text = _core.compile_file_and_keep_text(dem_path)
        decoder = cls(Model(compiled), rule=rule, enable_correlations=enable_correlations)
        decoder._source = text.decode("utf-8-sig", errors="replace").replace("\r", "\n")
        return decoder

    @classmethod
    def from_stim_circuit(
        cls, circuit: stim.Circuit, *, rule: str | None = None, enable_correlations: bool | None = None
    ) -> Self:
        if not isinstance(circuit, stim.Circuit):
            raise TypeError(f"expected a stim.Circuit, but got {type(circuit).__name__}")
        return cls(circuit, rule=rule, enable_correlations=enable_correlations)

    @classmethod
    def from_stim_circuit_file(
        cls,
        stim_circuit_path: str | os.PathLike[str],
        *,
        rule: str | None = None,
        enable_correlations: bool | None = None,
    ) -> Self:
        try:
            circuit = stim.Circuit(Path(stim_circuit_path).read_text(encoding="utf-8-sig"))
        except ValueError as error:
            raise _core.Error(f"{stim_circuit_path}: {error}") from None
        return cls.from_stim_circuit(circuit, rule=rule, enable_correlations=enable_correlations)

    @classmethod
    def from_check_matrix(cls, check_matrix: Any, *arguments: Any, **options: Any) -> Self:
        """As in PyMatching: each column is an edge. The matrix may be dense or sparse.

        The arguments are `weights`, `error_probabilities`, `repetitions`, `timelike_weights` and
        `measurement_error_probabilities`. The options are those, the decoder's own, `faults_matrix`,
        `merge_strategy` and `use_virtual_boundary_node`.
        """
        return cls(check_matrix, *arguments, **options)

    @overload
    def decode(
        self,
        syndrome: ArrayLike,
        *,
        return_weight: Literal[False] = ...,
        enable_correlations: bool | None = ...,
    ) -> NDArray[np.uint8]: ...
    @overload
    def decode(
        self, syndrome: ArrayLike, *, return_weight: Literal[True], enable_correlations: bool | None = ...
    ) -> tuple[NDArray[np.uint8], float]: ...
    def decode(
        self, syndrome: ArrayLike, *, return_weight: bool = False, enable_correlations: bool | None = None
    ) -> Any:
        """The predicted observables of one shot, given a bit for each detector.

        The weight is the sum over the correction's edges, as they weigh before any correlations.
        """
        if return_weight or self._is_from_graph:
            rows = self._one_row(syndrome)
            predictions, weights, _ = self._decode_rows(
                rows, False, False, return_weight, False, enable_correlations
            )
            return (predictions[0], float(weights[0])) if return_weight else predictions[0]
        events = as_bytes(syndrome, dimensions=1)
        idle, engine = self._take_engine(enable_correlations)
        prediction = engine.predict_one(events)
        idle.append(engine)
        return prediction

    @overload
    def decode_batch(
        self,
        shots: ArrayLike,
        *,
        return_weights: Literal[False] = ...,
        return_gaps: Literal[False] = ...,
        bit_packed_shots: bool = ...,
        bit_packed_predictions: bool = ...,
        enable_correlations: bool | None = ...,
        measurement_flip_probabilities: ArrayLike | None = ...,
    ) -> NDArray[np.uint8]: ...
    @overload
    def decode_batch(
        self,
        shots: ArrayLike,
        *,
        return_weights: Literal[True],
        return_gaps: Literal[False] = ...,
        bit_packed_shots: bool = ...,
        bit_packed_predictions: bool = ...,
        enable_correlations: bool | None = ...,
    ) -> tuple[NDArray[np.uint8], NDArray[np.float64]]: ...
    @overload
    def decode_batch(
        self,
        shots: ArrayLike,
        *,
        return_weights: Literal[False] = ...,
        return_gaps: Literal[True],
        bit_packed_shots: bool = ...,
        bit_packed_predictions: bool = ...,
        enable_correlations: bool | None = ...,
    ) -> tuple[NDArray[np.uint8], NDArray[np.float64]]: ...
    @overload
    def decode_batch(
        self,
        shots: ArrayLike,
        *,
        return_weights: Literal[True],
        return_gaps: Literal[True],
        bit_packed_shots: bool = ...,
        bit_packed_predictions: bool = ...,
        enable_correlations: bool | None = ...,
    ) -> tuple[NDArray[np.uint8], NDArray[np.float64], NDArray[np.float64]]: ...
    def decode_batch(
        self,
        shots: ArrayLike,
        *,
        return_weights: bool = False,
        return_gaps: bool = False,
        bit_packed_shots: bool = False,
        bit_packed_predictions: bool = False,
        enable_correlations: bool | None = None,
        measurement_flip_probabilities: ArrayLike | None = None,
    ) -> Any:
        """A row of predicted observables for each row of detection events. Packed bits are little-endian.

        The weights and then the gaps follow, if they are asked for. The gaps have a row for each shot, with
        the confidence in each observable: higher is surer (docs/gap.md).

        `measurement_flip_probabilities` has a row for each shot, with the chance that each measurement of the
        decoder's circuit was read wrongly (docs/soft-input.md).
        """
        rows = as_bytes(shots, dimensions=2)
        if measurement_flip_probabilities is not None:
            if return_weights or return_gaps:
                raise _core.Error("soft readout gives neither weights nor gaps")
            chances = as_chances(measurement_flip_probabilities, dimensions=2)
            with self._soft_decoder(enable_correlations) as soft:
                predictions = soft.predict(rows, packing(bit_packed=bit_packed_shots), chances)
            return (
                np.packbits(predictions, axis=1, bitorder="little") if bit_packed_predictions else predictions
            )
        if self._is_from_graph:
            rows, bit_packed_shots = (
                self._graph.events_of(rows, bit_packed=bit_packed_shots),
                False,
            )
        predictions, weights, gaps = self._decode_rows(
            rows, bit_packed_shots, bit_packed_predictions, return_weights, return_gaps, enable_correlations
        )
        extras = [weights] * return_weights + [gaps] * return_gaps
        return (predictions, *extras) if extras else predictions

    def decode_to_edges_array(
        self,
        syndrome: ArrayLike,
        *,
        enable_correlations: bool | None = None,
        measurement_flip_probabilities: ArrayLike | None = None,
    ) -> NDArray[np.int64]:
        """One shot's correction, as sorted rows of two detectors. The second is -1 for the boundary."""
        row = self._one_row(syndrome)
        if measurement_flip_probabilities is not None:
            chances = as_chances(measurement_flip_probabilities, dimensions=1).astype(np.float32)
            with self._soft_decoder(enable_correlations) as soft:
                return soft.edges(row, chances[np.newaxis])
        idle, engine = self._take_engine(enable_correlations)
        (edges,) = engine.edges(row, packing(bit_packed=False))
        idle.append(engine)
        return edges

    def _one_row(self, syndrome: ArrayLike) -> NDArray[np.uint8]:
        if not self._is_from_graph:
            return as_bytes(syndrome, dimensions=1)[np.newaxis]
        events = as_bytes(syndrome)
        if events.shape[1:] == (
            self._graph.repetitions,
        ):  # A row for each check, and a column for each time.
            events = events.T.reshape(-1)
        return self._graph.events_of(as_bytes(events, dimensions=1)[np.newaxis], bit_packed=False)

    def _decode_rows(
        self,
        rows: NDArray[np.uint8],
        packed_rows: bool,
        packs: bool,
        weighs: bool,
        finds_gaps: bool,
        enable_correlations: bool | None,
    ) -> tuple[NDArray[np.uint8], NDArray[np.float64], NDArray[np.float64]]:
        """The predictions, the weights if it `weighs`, and the gaps if it finds them."""
        predicts = not self._is_from_graph or self._decodable.has_observables
        if finds_gaps and not predicts:
            raise _core.Error("this graph has too many fault ids for gaps; give only the observables ids")
        sums = None
        if weighs or not predicts:
            sums = self._sums = self._sums or self._decodable.sums()
        idle, engine = self._take_engine(enable_correlations, finds_gaps)
        predictions, gaps, weights = engine.predict(
            rows, packing(bit_packed=packed_rows), packing(bit_packed=packs), sums
        )
        idle.append(engine)
        return predictions, weights, gaps.reshape(len(rows), self.num_fault_ids) if finds_gaps else gaps

    def _take_engine(
        self, enable_correlations: bool | None, finds_gaps: bool = False
    ) -> tuple[list[_core.Engine], _core.Engine]:
        """An engine that no other thread is using, and the list to put it back in.

        After an exception it must not go back, since a stream may have been left in mid-batch.
        """
        rule = self._rule_with(enable_correlations)
        idle = self._idle_engines.setdefault((rule, finds_gaps), [])
        try:
            return idle, idle.pop()
        except IndexError:
            return idle, _core.Engine(self.model._compiled, rule, self._cluster_file, finds_gaps)

    @contextmanager
    def _soft_decoder(self, enable_correlations: bool | None) -> Iterator[_core.SoftDecoder]:
        """Likewise for soft readout."""
        if self._circuit is None or self._source is None or self._is_from_graph:
            raise _core.Error(
                "soft readout needs a decoder that was made from a stim.Circuit, and not edited since"
            )
        if self._cluster_file is not None:
            raise _core.Error("on a cluster, soft readout needs a stream: use open_device(soft_readout=True)")
        rule = self._rule_with(enable_correlations)
        idle = self._idle_soft_decoders.setdefault(rule, [])
        try:
            soft = idle.pop()
        except IndexError:
            soft = _core.SoftDecoder(exact_text(self._circuit), self._source, self.model._compiled, rule)
        yield soft
        idle.append(soft)

    def _rule_with(self, enable_correlations: bool | None) -> str:
        differs = enable_correlations is not None and enable_correlations == (self.rule == "plain")
        return _choose_rule(None, enable_correlations) if differs else self.rule

    def _on_graph_changed(self) -> None:
        super()._on_graph_changed()
        self._idle_engines = {}
        self._sums = None

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_idle_engines": {}, "_idle_soft_decoders": {}, "_sums": None}


#: PyMatching's name for it, so that `import seamgrid as pymatching` works.
Matching = Decoder
